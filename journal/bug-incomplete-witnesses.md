# Every roster version inherited a witness's old loss

- **Found by** models that tested the core, the rosters and the storage.
- **Symptom.** After three restores or early key rotations, each amendment made intact nodes report lost state. With one late installer, it stopped the chain for good.
- **Cause.** A node began a version as a complete witness only if it was one in the previous version, and if that version's check ended within 20 s. A restore also dropped the records that had just arrived.
- **Fix.** Every version starts at once with genesis records, unless the disk is empty. A restored disk may hide a use of the version, but the check in that version exposes it like any old disk. It now drops its records on the first such answer, and keeps those that it has received since the start.
- **Cost.** Until that answer, such a disk counts as one of the 2 faulty witnesses, even if the previous version's check could have exposed it.
- **Test.** `tests/alliance/test_changes_after_restores.py`. All seven cases on node processes now pass.
