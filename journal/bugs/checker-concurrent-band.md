# The checker ignored concurrent histories as the origin of a band

- **Found by** the fault sweep: seeds 4300413 and 4300779, `--members 40 --absent 0.25`.
- **Symptom.** `lane 'ATL-CHI' has center 448.38 after a mean of 450.547`.
- **Cause.** The checker. The `history_session` counted 5 of 40 members, so it only aged its bands. The merge correctly took the newer band of a concurrent result (23 members, mean 448.3795), but the checker followed only `history_session` links.
- **Fix.** The checker also follows `concurrent_ids`, ordered by age and then by the composition's order. It still expects exactly one origin, with the same tolerance, so it would now report the older band.
- **Cost.** None for the product.
- **Test.** `tests/faults/test_band_origins.py` has both seeds and the order.
