# A joint restore revived withdrawn inputs

- **Found by** a model that checked the clients' record against the documented limits.
- **Symptom.** All nodes were restored from backups that preceded a withdrawal, and the input was counted without a warning.
- **Cause.** The witnesses' records were as old as the member's disk.
- **Fix.** `node backup` marks its copy. A restored witness says so until the member sends a new record, and a restored member discards its inputs if over 2 witnesses cannot confirm them. A single current backup keeps its inputs.
- **Rejected.** Abstaining too: a joint restore during a slot would stop the chain.
- **Open.** File copies, snapshots and the backups of 0.3.0 have no mark, and a joint restore of them is the same state as a joint restart. Inode numbers would expose a file copy, but not its age, so moving intact stores together would then discard acknowledged inputs. [Running copies](running-copies.md) have their own entry.
  No rule can do better: copy all stopped nodes and start the copies, or first run the originals and withdraw. The copies are identical, and only the first run may count the input. A backup of 0.3.0 could be marked when it is unpacked, but an alliance that upgrades from current backups would then lose all its inputs.
- **Cost.** A joint restore discards current inputs too, and their sessions are [refused and announced again](../lost-sessions.md). The first script for this bug expected a result without the member, and now finds the session refused, because nobody submits again.
- **Test.** `tests/faults/test_marked_backups.py`, and `tests/alliance/test_changes_after_restores.py` on node processes. `tests/limits/test_copies.py` has the file copies.
