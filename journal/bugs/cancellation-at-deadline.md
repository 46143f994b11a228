# A cancellation at `closes_at` delayed another organizer's session

- **Found by** a model that reviewed the chain.
- **Symptom.** The other session of the batch ended 2 s late.
- **Cause.** A cancelled session never became due. If the proposer lacked the cancellation, those that had it could not deal on the composition, and the slot timed out.
- **Fix.** It becomes due like any other, as after a signed close. The manifest then refuses it and opens the rest.
- **Cost.** Such a session can take part in one dealing.
- **Test.** `tests/protocol/test_cancellation_at_deadline.py`.
