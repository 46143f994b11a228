# A blocked read of a standing file stopped the node

**Found by:** a model that tested 0.5.0 (X4).

**Symptom:** while a write lease or a stalled mount blocked `open`, the node answered nothing.

**Cause:** the standing file and a recurring session's document were read on the event loop.

**Fix:** `FileAccess` reads each path in a daemon thread, one read at a time, and fails after 2 s. An executor's thread would block the exit, and take a worker that uploads need.

**Test:** `tests/node/test_file_access.py`.

**Cost:** a thread per check of a file, every 2 s.
