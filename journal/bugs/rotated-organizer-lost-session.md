# An organizer with a new key and a lost disk did not announce a lost session again

- **Found by** a model that tested the record of clients' requests (WA9).
- **Symptom.** The refusal said that the organizer's node announces another session, and none came.
- **Cause.** An empty disk cannot tell its own announcement under a previous key from a thief's, so it repeated none.
- **Fix.** It repeats those that the chain had admitted. They stay open after a change of the key anyway.
- **Test.** `test_organizer_without_its_disk_announces_a_lost_session_again` in `tests/protocol/amendments/test_replaced_disks.py`.
- **Cost.** A thief's session from before the new key returns once if it is lost, and its organizer must cancel it as it had to before. A lost session without an admission is still not repeated by such a disk.
