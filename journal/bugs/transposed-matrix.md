# A pivot table or a grouped header selected the wrong cost

**Found by** a model that tested files.

**Symptom.** A pandas pivot table, or a corner with `To` over `From`, gave every lane the opposite direction's cost. A group's name typed over its
middle column selected the next group's cost, and a subdivided volume its first subcolumn.

**Cause.** The first word of the corner cell named the rows' axis. A group's name covered the columns to its right, and only the first requested
column was checked for subcolumns.

**Fix.** The label directly above the row names decides. A corner with both axes only confirms origins in rows; otherwise the catalog must decide, or
the file is an error. A column whose name also occurs before any group is an error, and every requested column may be subdivided.

**Cost.** `To/From` is refused if the catalog fits both orientations.

**Tests.** `tests/files/test_unread_rows.py`.
