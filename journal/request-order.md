# Ordering a member's requests

**Problem.** A paused node, a TLS handshake, a full socket buffer and SQLite's lock each let an earlier submission apply after a later, acknowledged withdrawal. 0.5.0 dated a request by its socket's last data when the handler started, which is after the pause for any client that had to wait.

| Option | Why not |
|---|---|
| A revision number in `If-Match` | Both clients fetch it after the pause, in any order. curl would be unsafe by default |
| The client's clock in a header | Clocks of two hosts differ, and curl sends none |
| Detect pauses with a timer, and refuse requests that span one | An idle node would have to wake many times a second |
| Sample the kernel's time at the first read | Too late: the read itself opens the window |
| **Sample it at the accept, and otherwise use an interval** | Chosen |

A request has an earliest and a latest start. It applies only if its earliest start is not before the latest start of the applied one, so an unknown order gives 409 and never a wrong input. Both are equal for a request without a body. The first request of a waiting connection began after its TCP handshake.
Otherwise the earliest start is the connection's last response, or the latest request after which the sockets have been polled. Without the latter, uploads that alternate between two connections would refuse each other.

A command with a session's prefix first waits in a `GET`, so its write really is sent late. It therefore sends its age, which needs no common clock. A light member stores the start of the latest command per session, and compares that under the lock.

**Costs.** Each API connection is duplicated and handed back to the event loop once. A TLS connection that a browser opened in advance dates its first request early, which can give a needless 409. `submit_files` opens its own connections.
