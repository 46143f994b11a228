# A truncated gzip body was acknowledged

**Found by** a model that tested the clients.

**Symptom.** `PUT .../input` with an incomplete gzip stream got 200, and stored 197 of 400 lanes, or 543 for 5432.

**Cause.** aiohttp checks the end of the stream only for `deflate`.

**Fix.** The node decompresses bodies itself, up to the upload limit, and checks the end and the checksum.

**Cost.** Only `gzip` and zlib's `deflate` are accepted. aiohttp also took raw deflate, and other encodings if their libraries happened to be installed.

**Test.** `tests/node/test_request_order.py`.
