# A temporary clock error blocked inputs for good

- **Found by** a model that tested the core.
- **Symptom.** After a removal, an earlier open session answered 409 on a node that had started once with a slow clock, or whose clock was fast at the announcement. A slow clock at a late announcement let standing submissions through.
- **Cause.** Lateness compared two stored clock readings, and each start could lower that of the installation.
- **Fix.** The installation stores the IDs of the unfinished sessions; every other one is late. Only a store on which 0.3.0 has run the successor compares times, once.
  A reading before the stored start of the 7 days is stored beside it, and the latest start that has passed applies.
- **Rejected.** Announcement counts: a stolen key can sign a fork below them. Never lowering the start: a clock that was years fast would admit an expelled organizer for years.
- **Cost.** After an installation with a fast clock, the 7 days run a second time from that reading. One with a slow clock shortens them, which looks the same as elapsed time; a late session must then be announced again.
- **Tests.** The four tests with `clock` in their name in `tests/node/test_roster_transition.py`. Three fail without the fix; `test_transition_ends_on_time_after_an_installation_with_a_fast_clock` keeps earlier behavior.
