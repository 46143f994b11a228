# The largest session document blocked its organizer for 5 s

- **Found by** a model that tested the limits under load.
- **Symptom.** With 50,000 lanes, 8 attributes and 100,000 constraints (22 MiB), the organizer's `/health` took 5.0 s. A coordinator's deadline can be 4 s.
- **Cause.** The event loop decoded the document, and then validated and encoded it twice.
- **Fix.** A thread does each once. The longest `/health` was then 1.2 s, on a machine with more runnable processes than cores.
- **Left.** A peer still verifies the announcement on its event loop, which took 1.4 s of processor time for this document.
- **Later.** [Parallel documents](parallel-announcements.md) still excluded their organizer.
- **Cost.** Two thread switches per announcement.
- **Test.** `tests/node/test_announcement_validation.py`.
