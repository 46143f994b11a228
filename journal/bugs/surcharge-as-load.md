# Surcharges and positive credits counted as loads

**Found by** a model that tested files.

**Symptom.** A detention line without its linehaul counted as a load, as did fuel rows beside a tax code, and a positive `Credit`.

**Cause.** The check was off with `load_column` and on lanes without an unmarked row. All words shared one majority, and only a row's first word
counted.

**Fix.** Each set of words is compared with the lane's rows that have fewer, or else with the file's, also after loads are added up. `Credit` outside
a remark or payment column is a credit note.

A marked row with over half of a load's cost has the same cells as a load with a remark, and counts. A first attempt gave the whole file the weight of a lane, and refused
remarks on short lanes, so that evidence counts half.

**Cost.** Cheap loads with such remarks need `outliers=keep` more often: 2 of 40 generated exports, both with costs that vary by 50%.

**Tests.** `tests/files/test_units_and_totals.py`.
