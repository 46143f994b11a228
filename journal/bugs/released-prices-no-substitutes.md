# A price of 0.2.0 was no substitute

- **Found by** a model that fixed [substitutes](substitute-prices.md).
- **Symptom.** After an upgrade, a constraint over a withheld lane went unapplied, although 0.2.0 had published that lane's price.
- **Cause.** A history of outcome format 2 has no prices.
- **Fix.** Certified outcomes refer to the stored summary, so it stays. A member derives a second summary with the prices of the stored outcome, and proposes its digest. Voters derive it too, or fetch it like any history. `peermean verify --previous` accepts both.
- **Follow-up.** A model that tested the operator's tools found no substitute after the amendment that the upgrade prescribes, because each roster version read only its own outcomes. It now asks the member's previous version too, at one more read per version (`tests/upgrade/test_prices_across_versions.py`).
- **Cost.** One more decoding of that outcome per start, and the topic's next outcome is stored with its history.
- **Open.** Only that one outcome supplies prices, so that it alone verifies the next history. A proposer without it, such as a member that joined later, proposes the stored summary. A session of 0.3.0 in between has dropped the prices, and 0.1.0 has no history. The result then lists the constraint as unapplied, or uses `default_price`.
- **Tests.** `tests/upgrade/test_version2_outcomes.py`; `tests/open_bugs/test_statistics.py` has an earlier price.
