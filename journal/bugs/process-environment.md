# The environment stopped a node, or received its memory

| Trigger | Fault | Fix |
|---|---|---|
| A damaged numba cache file, as after a power loss | Every start failed. Zeros inside the machine code still unpickle, so catching exceptions is not enough | Data files end with a CRC-32, and any damage is a cache miss. A failed write is ignored |
| A full pipe or socket as standard error | The event loop blocked in `write`, and ignored SIGTERM | The handler polls before each write, with a bounded backlog |
| `TCP_INFO` of 4 bytes, under QEMU | Submissions answered 500 | The arrival time is the current time, which the contract allows. Requests that queued during a pause are then ordered as they are read |
| A worker killed for lack of memory | systemd stopped the whole unit | `OOMPolicy=continue` |
| A crash outside systemd | The core dump held keys and costs | `RLIMIT_CORE` and `coredump_filter` are 0 in every command |

A logging thread was rejected because it loses the last records of a killed process, and `O_NONBLOCK` because the parent shares that flag. A second writer can still fill the pipe between the poll and the write.
`PR_SET_DUMPABLE` was rejected because it also hides the process's `/proc` files from its owner's monitoring.
