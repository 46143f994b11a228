# A full volume stayed full if its node was stopped while the sessions ended

- **Found by** a model that reviewed the [fix of full volumes](full-store-never-recovers.md).
- **Symptom.** The node stayed in `storage-failure`, with the shares of finished sessions.
- **Cause.** Neighbors report an outcome in answer to an inventory, and an inventory left only after a commit.
- **Fix.** If a commit keeps an inventory waiting for 15 s beyond its interval, the node repeats the last durable one. At the start, that is the one which the disk yields.
- **Cost.** None while commits succeed.
- **Test.** `tests/faults/test_full_volume.py`, on the simulator's disk. It has not run on a real full volume.
