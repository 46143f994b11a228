# Every roster version inherited a witness's old loss

- **Found by** models that tested the core, the rosters and the storage.
- **Symptom.** After three restores or early key rotations, each amendment made intact nodes report lost state. With one late installer, it stopped the chain for good.
- **Cause.** A node began a version as a complete witness only if it was one in the previous version, and if that version's check ended within 20 s. A restore also dropped the records that had just arrived.
- **Fix.** Every version starts at once with genesis records, unless the disk is known to be replaced and has had no entry in the previous version since. An unrecognized old disk may hide a use of the version, but the check in that version exposes it. It now drops its records on the first such answer, and keeps those that it has received since the start.
- **Failed attempt.** Genesis records for every disk that had started any version. A model that reviewed the argument emptied a witness and installed the versions one by one; with two cheaters, a restored member then dealt twice.
- **Follow-up.** A model that retested it found that only a second batch in one process ended the replacement. Any entry after the slots that the disk had joined or lost now does.
- **First run.** Three replaced neighbors cannot confirm a version that the member has only just started. It now reports no loss then, and writes a record in the previous version, whose check exposes an older disk. That check must have passed: a model that retested it hid a restore behind one that never ended.
- **Open.** With one neighbor replaced and two absent, sessions wait until one returns, where 0.3.0 went on. The five answers are the same for a disk that lacks a vote which those three and two cheaters have witnessed, so going on can mean a second vote.
  Genesis records for a backup that the previous version confirms would help after a move. They were rejected: the record that exposes such a backup is not awaited, so the network can drop it, and the failed attempt above applies again.
- **Cost.** Until that answer, such a disk counts as one of the 2 faulty witnesses, even if the previous version's check could have exposed it.
- **Test.** `tests/alliance/test_changes_after_restores.py`. All seven cases on node processes now pass.
