# Where the time goes

## Question 1: what do 1,000 nodes spend their time on, before any speed work?

One machine holds 128 nodes at 4 per core. There, every member is a holder, floods have two hops, and no host is slower than another. So the phases, the tail and the profile of 6 separate shards need 1,000 nodes on 32 machines with 8 cores.
The blinding of shares and the store's second copy have not run at that size either. One series with a profiler on an eighth of the nodes: new topics, a burst, one session, and a burst with 20% paused.
