# Parallel large announcements excluded their organizer

- **Found by** a model that retested the operator's tools.
- **Symptom.** With four parallel documents of 25 MiB, the organizer's node took 1.4 GB and did not report in time for another session.
- **Cause.** A request released the upload limit before its validation. All four then ran on threads, which competed with the event loop for the GIL.
- **Fix.** One thread at a time decodes or validates a document, also a copied or scheduled one. An announcement above 2 MiB waits unread until the previous one is answered.
  Holding the inputs' upload limit instead would make a submission wait for an announcement's solver and replication.
  At first, small chunked or compressed ones also waited for each other's replication. They now release the limit once read.
- **Result.** On 14 nodes, 50 concurrent sessions excluded nobody. The organizer took 0.7 GB, and its longest `/health` 1.0 s.
  With 3 to 5 runnable processes per core, the old code excluded it again. The new code did not, but its first announcement got 503, and that run ended before the other three.
- **Cost.** Such documents are answered 7 to 8 s apart. A stalled upload delays other large, compressed or chunked announcements by up to 300 s.
- **Test.** `tests/node/test_announcement_validation.py`.
