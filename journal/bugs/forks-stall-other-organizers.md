# Forks stalled the sessions of other organizers

- **Found by** a model that examined the limit of 64 forks. That limit alone stopped only the forking organizer's sessions.
- **Symptom.** In the simulator:
  1. With one fork and 256 open sessions, an organizer kept chosen members from ever being ready after a restart.
  2. Two organizers stopped every session for good. Each half of the members held a closed session that the other half never fetched, and every proposal named one of them.
  3. Past the limit of forks, members fetched and discarded the same announcements after every inventory, and exceeded each other's request limits.
  4. The sessions of an organizer at that limit were `running` for good, without a reason.
- **Cause.** The limit of 256 unfinished sessions counted whichever session of a fork had arrived first. If the other one was cancelled, members had different limits, and some lagged for good. A member fetched no fork from a neighbor that was ahead.
- **Fix.** Both sessions of a known fork are exempt from that limit, and listed forks are fetched from any neighbor. Lagging on an organizer at its limit of forks delays neither readiness nor other forks.
  A rejected announcement is not requested again, unless a decision or most neighbors name it. Such an organizer's closed sessions are `delayed`, with the reason.
- **Open.** They stay so until an amendment. Past the limit, an organizer can give each member another announcement for every number, and a member with bounded memory cannot keep all. A proposer cannot tell which of them the others hold,
  and naming one would fail the slot for everybody. Forgetting finished forks would let the checkpoint, which lists each, grow without bound. An honest organizer forks only when it loses its disk with unacknowledged announcements.
- **Cost.** An organizer can have 64 more unfinished sessions.
- **Tests.** `tests/protocol/test_fork_limits.py`.
