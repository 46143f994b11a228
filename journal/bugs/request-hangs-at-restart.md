# A request that arrived at a restart got no answer

- **Found by** a failure of `test_absent_members_return_after_all_others_have_rotated_their_keys`. A node that had restarted for its new key left one request waiting for the client's whole timeout of 150 s.
- **Cause.** The listener cancelled the task that would have served the socket. A task that has not started runs no code, and the connection limiter's reference kept the socket open.
  That follows from the failure's times and a reproduction on the listener alone; the node's log does not name the request.
- **Fix.** The listener closes those sockets.
- **Test.** `tests/node/test_listener.py` passed only because the garbage collector closed the socket. It now keeps a reference, and fails without the fix.
- **Cost.** None.
