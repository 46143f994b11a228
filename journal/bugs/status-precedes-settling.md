# A correction that followed a `pending` status got 409

- **Found by** CI, once in two runs: `test_large_upload_follows_a_request_without_an_answer`.
- **Symptom.** A client abandoned an upload, saw it as `pending`, and sent a correction on another connection. That got 409, as if their order were unknown. Nothing was lost.
- **Cause.** A request settles after 16 iterations of the event loop, and only its own response waited for that. On a busy node, a status and the next request can need fewer. That race is reproduced; that it caused the one failure is inferred.
- **Fix.** Every response waits until the submissions and withdrawals that the node has begun have settled.
- **Cost.** Up to 16 iterations of the loop for any response, `/health` included, just after a submission arrives. It was not measured.
- **Test.** `tests/node/test_arrivals.py`.
