# Fresh noise was below its minimum on a grid

**Found by** a model that tested the statistics.

**Symptom.** Without history, a cost on a knot got no fresh noise at all.

**Cause.** The amplitude was reduced by the average variance of the rounding, which is 0 on a knot, and assumed 16 carriers.

**Fix.** In outcome format 4 the amplitude depends on the cost, and gives every cost the minimum. A grid assumes a lone carrier.

**Cost.** The median error of a first period rose from 1.7% to 1.75%.

**Tests.** `tests/statistics/test_fresh_noise.py`.

**First test.** The reviewer's test reads the fields of format 3, so its control now fails too. The script on node processes passes.
