# Repeated snapshot offers saturated the uplinks for good

- **Found by** a model that tested the limits of 0.5.0 (LI2).
- **Symptom.** 256 sessions closed together among 9 nodes on 20 Mbit/s. None finished, and the nodes queued 94 GB of offers.
- **Cause.** Each timeout resent or halved an offer, although its earlier copies were still queued. Each half repeats the reports and lane masks.
- **Fix.** [A repeat waits for a receipt](../repeated-frames.md), and a split needs signers that have the offer and do not sign.
- **Test.** `tests/faults/test_close_overload.py`, `tests/protocol/test_delivery_receipts.py`. The reported case passes on node processes.
- **Cost.** One round trip for a needed repeat.
