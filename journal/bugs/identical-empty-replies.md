# Three empty replies let a member be counted twice

- **Found by** a model that retested the fixes of the operator's tools.
- **Symptom.** A member was counted for January and replaced its key. Five neighbors paused, and the other three had lost their disks. It was counted for January again.
- **Cause.** An [unreleased rule](new-member-needs-five-neighbors.md) accepted three identical replies, because one is honest. But an honest neighbor also lists nothing for a version that it lacks.
- **Fix.** The rule is removed, so five replies are needed again.
- **Rejected.** Replies that name the versions which they know completely. A neighbor with an old disk can wrongly believe that.
- **Cost.** Such a member answers 503 with four neighbors down; see `tests/open_bugs/test_nodes.py` (in commit `a2646b78`).
- **Test.** `test_three_replies_of_every_version_do_not_suffice` in `tests/node/test_period_lookup.py`.
