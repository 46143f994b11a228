# A standing submission took a half-written file

**Found by** a model that tested the clients.

**Symptom.** With the file server's clock 5 s ahead, 9 of 60 lanes were stored while the writer still appended.

**Cause.** The file's age was the absolute difference of two clocks.

**Fix.** A file whose modification time is in the future or in the last hour must keep that time and its size for 2 s on the node's own clock.

**Cost.** Such a file is submitted one pass later.

**Test.** `tests/node/test_standing_passes.py`.
