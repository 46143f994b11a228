# A standing rule counted the wrong export

**Found by:** models that tested 0.5.0 (DU1, CL2, CL9, CL15, K40 to K42), and a model that tested the clients (TB1 to TB5, TB7).

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| DU1, TB1, TB2 | An undated file of an earlier period counted: after an absence, two periods later, or 8 sessions later | The period was inferred from the node's own session times | An undated file serves only a topic's sole period, unless `reuse_file` is set |
| K41 | The next period's early export replaced the input | The same | A change counts only within an hour, and later ones raise an alert |
| K42, TB3, TB4, TB7, CL15 | Deleted loads counted, a late charge replaced its load, separate loads were dropped, and a replacing session lost the stored ones | Exports were combined by their overlaps | They are not combined. An input that is known to be partial loses its lanes, with an alert |
| K40 | An export without up to 3 final rows counted | Thresholds | It needs the submitted export's last row. A first export that is cut at a line break still counts |
| CL2 | A file that was moved back was ignored | `applied_version` outlived the next submission | It is cleared when another version is read |
| TB5 | A replacing session got the export that the member had overridden | A refusal releases the lock that records an input's origin | The export's record stays, and any other input of the period stops the rule |
| CL9 | Pacing did not protect a finished period | The budget of versions, which is gone | Pacing is deleted |

**Tests:** `tests/node/test_standing_provenance.py`, `test_rolling_exports.py`, `test_standing_limits.py`, `test_standing_replacements.py`, `test_standing_month.py`, `test_lost_standing_session.py`.

**Cost:** ambiguous rules submit nothing until they are changed. [standing-provenance.md](../standing-provenance.md) has the options.
