# A load counted although a footer or another sheet cancelled it

**Found by** a model that tested the changes to the file reader (VD5). Release 0.5.0 has it too.

**Symptom.** `Note: load 48301 was not hauled`, a footnote on `48301*`, or a sheet `Voided` with that number left the load in its lane's mean.

**Cause.** A remark was questioned only if it had a known word, whatever it referred to.

**Fix.** A footer that cites a counted load, by its number or footnote mark, needs a meaning for that load, in any wording. So does a sheet whose name marks voided loads. Headings and totals are exempt, because reports grouped by load cite every number there.

**Cost.** A harmless footer about a load needs one option. A remark between rows, or a number below 5 characters, is still recognized only by its words.

**Left open.** [The other files of VD5](totals-of-several-rows.md) are fixed too. [Four of VD6](../second-meanings.md) stay refused.

**Test.** `tests/files/test_cited_loads.py`.
