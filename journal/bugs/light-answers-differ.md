# Answers about an input were false, or differed between a node and a light member

**Found by** models that tested 0.5.0 (CL10, CL11, RE9, CL16, CL17, CL19, X17).

**Symptom.** A restored light member reported `none` for a counted input, and a superseded contribution. Its repeat after the close got 409, and it accepted an invalid fleet. A node said that a repeat to a cancelled session counts. One missing file stopped `submit-many`.

**Cause.** The light member had its own copy of the rules, and trusted its store when no holder answered. A refused session passed as counted. Files were read outside the handling of their errors.

**Fix.** Both use `sessions/request_rules.py` and `find_repeat_error`. Without answers, a restored copy reports `pending`, and it asks the holders which version a result counts. A refused session acknowledges no submission.

**Test.** `tests/light/test_light_requests.py`, `tests/node/test_request_order.py`.

**Cost.** A light member polls its state tokens once more per outcome. A repeated submission to a refused session gets 409 instead of 200.
