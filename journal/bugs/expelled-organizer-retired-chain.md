# An expelled organizer could still add sessions to a retired chain

- **Found by** a model that reviewed the roster code (K89). Every node stored them, and a slot refused them.
- **Cause.** Catch-up fetched every announcement that one neighbor reported.
- **Fix.** A retired chain takes those of an expelled organizer only if 3 neighbors have them, a slot has consumed them, or the chain has a gap.
- **Cost.** Until its chain retires, a node still takes them. If under 3 nodes of each neighborhood have, no slot refuses them, and those nodes keep that chain running.
- **Later.** That cost left a session open for good, so [one member's copy suffices now](expelled-organizer-open-session.md).
- **Test.** `test_expelled_organizer_adds_nothing_to_a_retired_chain`.
