# Wrong clocks closed a session for good

- **Found by** a model that tested clock faults, and two that read and tested the first fix.
- **Symptom.** A node whose clock was briefly an hour fast rejected a withdrawal long after the correction, and its input was counted. A fast coordinator ended the grace period early.
  After the first fix, four fast clocks in a neighborhood still closed a session early. So did three with the organizer's, three beside three absent neighbors, and two that were cut off together.
  That fix also excluded a member if it and 4 neighbors had slow clocks.
- **Cause.** A node proposed, dealt and started the grace period by its own clock alone, and an organizer signed the close. The first fix asked for 3 neighbors, or all live ones, and for 2 with the organizer. Most live neighbors closed a session at once.
- **Fix.** The own clock alone only rejects inputs, while it is past `closes_at`. A proposal, the grace period and the organizer's signature need a majority of the neighborhood's live clocks, at least 4. With under 5 live neighbors they need 5 of 9, and the status says so.
  Always requiring 5 stalled a quorum of 6 with two slow clocks, as a model that retested it found.
  Once a session is proposed, 4 clocks or most live ones let a member deal, and a neighbor that has dealt counts as one. So members with slow or absent neighbors are counted.
- **Clocks that are set back.** Release 0.3.0 closed on time if most clocks were set back while the session was open. Neighbors report that by their monotonic clocks, and an organizer with 3 clocks past `closes_at` counts them toward its majority.
- **What remains.** Four fast clocks beside two absent neighbors close a session, because they look like four correct ones beside slow ones. Five fast clocks in the neighborhood of the organizer or a proposer close a session early, and a cheating proposer can do so with the weaker rule: 2 cheating neighbors and 2 fast clocks. That is the price of counting a member with 4 slow neighbors, which hears the same from them.
  With 9 members the five are the roster's majority, which looks like correct clocks beside four slow ones.
  A larger roster could tell, with a certificate of most members' clocks. That needs a collector with its own failover, and was not built.
- **Cost.** A scheduled close takes one further commit and hop. If most clocks near the organizer and the proposers were slow from the start, the session closes when they reach `closes_at`, or on the organizer's `close`.
  With the organizer and 25 to 30% of 12, 40 and 100 simulated members absent, 18 closes took as long as before, except for one with 0.4 s more and one with 0.4 s less.
- **Test.** `tests/protocol/test_clock_skew.py`, and three in `tests/open_bugs/test_live_members.py` that are expected to fail.
