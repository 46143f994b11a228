# A typo in a file's second cost column is limited, not rejected

- **Found by** a model that tested the clients.
- **Symptom.** One export goes to a van and a reefer topic with different ranges. A reefer cost of 21000 counts as 7000, which the receipt's `limits` shows.
- **Cause.** A range rejects a file only the first time that the node sees it, whatever the options select.
- **Not changed.** The member guide promises that rule. A check per selection would break it: two filters, or a column and its sum with another, can select the same cost,
  and each check shows an organizer whether that cost is in a range of its choice.
  Checking only columns that were never read has the same flaw: `Linehaul` and `Total` are separate columns, so each would give the organizer another query about nearly the same cost.
- **Cost.** None, because the product is unchanged.
- **Test.** `tests/open_bugs/test_unchecked_columns.py`.
