# A stop logged writes to a closed transport

- **Found by** a model that saw it twice in the logs of a load run. Requests to a paused node that then gets SIGTERM repeat it.
- **Symptom.** `Unhandled exception` or `request failed` at the level `error`, without any effect on data.
- **Cause.** The stop cancelled `connect_accepted_socket`. uvloop then closes the transport, but `is_closing` stays false, and aiohttp may already have a request.
  Separately, aiohttp logs its failure to send `100 Continue` to a client that has left.
- **Fix.** The stop first waits for those tasks, and aiohttp's connection errors are not logged.
- **Cost.** An unfinished TLS handshake delays a stop by 0.2 s, and is then cancelled as before.
- **Tests.** `tests/node/test_listener.py`.
- **What remains.** On a busy machine the 0.2 s pass, and the task is cancelled as before: 1 of 48 stops did so on 1,000 nodes. Such a request is now a disconnection instead of a `request failed`, but aiohttp still logs its write. That has no test.
