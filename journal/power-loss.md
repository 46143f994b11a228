# A power loss of all nodes

## Question

Is every acknowledgement of the sharded engine preceded by a real `fsync` on 45 share indexes, with their prekeys and registers? A killed process keeps the page cache, so no run on one host can tell.
One virtual machine whose disk drops unsynced writes can, if it runs all nodes.

## Method

`benchmarks.fault_load start --nodes 16 --seed 71 --sessions 6 --lanes 200 --probe-lanes 20 --wave-seconds 40 --mass-faults none,none,none,none,none,none --cheating-waves 0 --leader-strategies ''`, at 6fbbf36d on 8 cores.
The machine lost power six times: four times between a wave's announcements and its close, and twice within about a second of a close. The load's own kills, pauses, old and empty disks and running copies came on top.

## Result

| | Sessions | Acknowledged submissions | Violations |
|---|---|---|---|
| The product | 103 done, 20 refused, none unfinished | 2,022 | No lost input or wrong result; one `schedule` |
| Control: `fdatasync` does nothing, one wave and one power loss | | | 69 `durability`, 18 `request`, 13 `progress`, 4 `grace` |

The `schedule` violation is a session whose `closes_at` fell into a power loss. It closed 1 s after the nodes were back, and the check does not allow for an outage of every node.
Sessions that a power loss interrupted finished 3 to 7 s after the restart. This is one run of a small alliance; [the run with 1,000 nodes](promise-check.md#release-050) followed.

## Store format 5

The store now has parity blocks, compacts while it runs, and lets a busy holder's writes wait for a shared commit. Does every acknowledgement still follow its `fsync`? The same load runs again, on one machine with 8 cores.

At 43886aa7, with `--seed 72 --lanes 2000`, the machine lost power four times before a wave's close, and twice about a second after one. 104 sessions were done, 16 refused and none unfinished. Of 1,986 acknowledged submissions, none was lost, and no result was wrong.
The check reported one `error`: a 400 that asked for [approved terms](approved-terms.md), which the load's client does not expect. Probably two small files were similar by chance; that was not traced. No compaction was due during the run, and the control was not repeated.
