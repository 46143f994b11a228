# An organizer's replaced key could still close or cancel its sessions

- **Found by** a model that reviewed the roster code (K79). A cheating member took the thief's close and flooded it.
- **Cause.** `verify_close` accepted every key that the organizer has had since the session's version.
- **Fix.** A close or cancellation under a key that is not the newest needs 3 neighbors, so an honest one has taken it before the replacement. A voter confirms such a cancellation only if it has it.
  An organizer signs with its newest key, and signs its stored closes again after a change. That version replaces the stored one, so it spreads.
- **Rejected.** Refusing old signatures outright: a node that was off through the close and the replacement would keep the session open, and [a split on a cancellation stalls it](replaced-organizer-key.md).
- **Cost.** One more signature check per close, if the organizer has changed its key. A node that lacks the replacement still takes the close, and passes it only to a neighbor of two cheaters.
- **Tests.** `tests/protocol/amendments/test_replaced_closes.py`.
