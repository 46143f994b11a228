# Sessions with a quarter to half of the members never updated the history

**Found by** a model that tested clients.

**Symptom.** After one period with all 16 members, 7 took part and costs rose by a factor of 2.4. In all 14 later periods about 95% of 600 lanes were withheld, and the others were 10% low. A withheld lane entered a constraint at 1,007 although its last published price was 1,503.

**Cause.** A result below `min_history_share` left no history at all. Its lost bands, its age and its prices were dropped with its centers.

**Fix.** Below that share, a result of format 4 leaves a restricted history. It places and renews no band, so only a result with the full share centers one. It ages the bands, removes those that it lost or whose mean moved by over 15%, and records its prices.

**Failed attempts.** A model that tested the fix found two gaps. A removed band had the age of a concurrent session's copy, which restored it; a removal now counts as new. A lower bound of half the share dropped the prices of small exact sessions.

**Cost.** Such a lane uses a grid until turnout returns. An organizer that closes early can remove bands through liars, as it already can by changing a range. `history_session` can name a result with a low turnout.

**Tests.** `tests/protocol/test_low_turnout_history.py`.
