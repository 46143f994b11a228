# Lane-mask dealers were replaced because they were uploading

Found by a model, when three more bytes per share made an existing test fail.

- **Symptom.** Nine members with uplinks of 20 Mbit/s dealt 13 to 19 lane masks of 50,000 lanes in 6 seeds, where 12 suffice.
- **Causes.** An upload delays a dealer's answers to probes. When all three first dealers seemed down, every other holder dealt at once. The upload also lengthens the round trip, which shrank the allowance for it, although the wait had been counted in short round trips.
- **Fix.** A dealer with a certified mask for the session counts as present. The allowance uses the shortest round trip since the latest admission. 16 seeds then dealt 12 to 16 masks; the first part alone gave 13 to 18.
- **Test.** `test_long_lane_masks_on_slow_uplinks_get_few_further_dealers` in `tests/protocol/entry/test_bursts.py`.
- **Cost.** If all three first dealers stop after one shard's mask, a further dealer of another shard also waits for their upload's time.
- **Remains.** Before their first mask, three uploading dealers can still seem down.
