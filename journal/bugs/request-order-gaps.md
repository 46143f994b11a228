# Five gaps in the new order of requests

- **Found by** a model that tested [that change](../request-order.md) (VB1 to VB5). The first three are in 0.5.0 too.
- **Symptoms and causes.**
  1. A slow upload to a paused node undid a withdrawal. Its last data before the accept was taken for its start.
  2. So did a command that waited in a full accept queue. Its age omitted the time to connect.
  3. So did a command that waited for its file across a restart. The applied times are in memory.
  4. A command with a prefix and a large file got a needless 409, because its age was subtracted from an already early bound.
  5. So did a large upload on an old connection after another request's 503. Only a success raised that bound.
- **Fix.** The earliest start is the TCP handshake. A command measures its age after connecting, and uses one connection per request. A request from before the node's start gets 503.
  The bound rises once the sockets have been polled after any request. The accept queue has the system's maximum size.
  A later model repeated the first fault with 10 KB on a reused connection (VF3). A third did so with a small body that stalled after its headers (VG1).
  So no request with a body is dated by its last data. A response also waits for the polls that raise the bound, so that a client's next request is never taken to overlap it.
- **Test.** `tests/node/test_request_order.py`. The reported cases pass on node processes.
- **Cost.** A command's requests each open a connection. Of two submissions to one session that wait for a paused node on reused connections, the later one can get 409.
