# A false inventory got honest holders accused

- **Found by** a model that tested 0.5.0 (CH3).
- **Symptom.** A cheater listed real lane masks under another shard. A restarted holder requested them, and named up to all honest members in `observations`.
- **Cause.** A holder served a stored lane mask by its digest alone, and the requester blamed it for the shard in the cheater's key.
- **Fix.** A holder serves a lane mask only under its own shard, so the request is abandoned like any invented one.
- **Test.** `tests/protocol/closing/test_misplaced_lane_masks.py`.
- **Cost.** One comparison per served lane mask. No format changes.
