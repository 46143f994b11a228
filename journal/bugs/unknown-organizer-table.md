# Unsigned announcements froze a cheater's neighbors

- **Found by** a model that ran cheating engines against 0.5.0 (CH2).
- **Symptom.** After 20,000 announcements with invented organizer indexes, each inventory took a neighbor seconds.
- **Cause.** The limit check preceded the check of the organizer, and read a `defaultdict`, which grew by one entry per index. Each unknown session ID of an inventory then scanned it.
- **Fix.** An unknown organizer is rejected first, and the table is a plain dictionary of the roster's organizers. An inventory collects the invalid IDs once, so a real organizer's 256 invalid announcements cost no scan per ID either.
- **Test.** `test_announcement_of_an_unknown_organizer_is_rejected_and_leaves_no_state` in `tests/protocol/test_invalid_frames.py`. The reported case passes on node processes.
- **Cost.** None.
