# The sharded engine on many machines

One 32-core machine holds about 150 nodes at the target's 4 nodes per core. Each question below is one that such a run left open. The machines have 8 virtual cores and 32 nodes each.

## Question 1: what bounds a burst once most members hold no share?

At 150 nodes nearly everybody is a holder, with 75 sharings per session, and all have links to each other. At 1,000, a holder has 333 sharings, and an owner dials 128 members that it has no link to.
640 nodes on 20 machines are the smallest alliance with that structure: 4 shards of 160 members, and 320 sharings per holder. One run with a sampling profiler on every tenth node shows whether the engine finishes there, and where its time goes.
