# An announcement above 16 MiB blocked its organizer

**Found by** four models, which tested the core, the request record, the statistics and storage.

**Symptom.** 50,000 lanes with long names got 200, and no peer received that session or a later one.

**Cause.** A reply was one frame, and a frame has at most 16 MiB.

**Fix.** Replies travel in chunks (`delivery/uploader.py`, `downloader.py`). The new limit of 128 MiB admits 50,000 lanes, 100,000 constraint terms
and the attributes, with 200 four-byte characters in every name. Only couplings with such names can exceed it, with a raised `max_upload_bytes`.

A scan of the longest vectors found one more overflow: with 16,384 members, a protected curve session of 30,000 lanes or more has a dealing above a
frame. Up to 8,000 members it is at most 15.7 MB. Above that, validation now admits 20,000 such lanes.

**Cost.** New frames. The two limits above.

**Tests.** `test_announcement_spreads_and_ends[size]`, `tests/protocol/test_largest_sessions.py`.
