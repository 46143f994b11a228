# 18 KB of requests retained 337 MB

**Found by** a model that reviewed the source.

**Symptom.** Any member could make a node hold 512 copies of an announcement per round.

**Cause.** Each reply was encoded at once and held until the next commit, where no rate limit saw it. Closes sent for an inventory had the same
defect.

**Fix.** A request is queued once, and its reply is built when the previous one has left. Equal replies share their bytes, those to non-neighbors have
a common limit, and each peer gets 16 MiB built per second. A close awaits a commit once per neighbor.

**Cost.** Replies of one kind to one peer are sequential.

**Tests.** `test_flood_of_requests_holds_and_queues_little`, `test_peer_that_declines_each_reply_is_throttled` and
`test_repeated_inventories_queue_each_close_once` in `tests/protocol/test_transfers.py`.
