# Repeats go unrecognized after a lost disk (open)

**Found by** a model that reviewed the archive.

**Symptom.** After a restore or a lost disk, an exact session accepts a file that an earlier one counted. The exposure budget is recovered only per topic, and up to 256 outcomes per organizer are uncharged until they are fetched.

**Cause.** The summaries of earlier inputs are only on the member's own disk.

**Failed attempt.** Treating every exact submission as a possible repeat once a contribution is lost. That rejects the repeat, but also every fresh file, for good: all four cases of `test_member_with_a_lost_disk_fetches_all_results_and_is_counted_again` failed.

**Why no local rule works.** Take two members with one key whose lost session counted file X in one case and file Y in the other, with the other members' inputs making up the difference. The results are equal, and messages reveal nothing else, so both recover the same disk. Now each submits X. The first must reject it and the second accept it. Rejecting both would leave only `allow_repeat`, which also lifts the lock on the period and the check against every later file, and which a standing submission cannot pass. The same pair shows that a lost protected contribution cannot be charged to its costs. After a restore, this concerns the submissions since the backup.

**Why peers cannot help.** After the loss, a node has only its key file and what peers give to that key. If those could tell a repeat from a file that differs by 0.1%, anyone with the key file could test guesses in the same way, and read past costs without any recorded traffic. Encrypted summaries at the neighbors were therefore not built.

**Cost.** None, because the product is unchanged.

**Test.** `tests/open_bugs/test_exposure.py`, expected to fail.
