# Another topic's ranges decided how a file's rows were read

**Found by** a model that tested the clients.

**Symptom.** After an export's column of margins had gone to a range of -1,000 to 2,000, its linehaul of 2,400 and credit note of -150 were stored as 1,125. After the linehaul, a valid column of tolls was rejected.

**Cause.** A file's rows are interpreted under its first ranges, and the file was identified by its bytes alone.

**Fix.** Each choice of cost columns, sheets and filters has its own first ranges. The topic is no part of that choice, because the organizer names it. For the same column, another topic's range can still be too low. So if any minimum exceeds that topic's, a row below a third of its lane's highest needs `outliers=keep`, whatever the new minimum is. Comparing the row with it would let an organizer bisect the row.

**Cost.** A file with such rows that is sent again to another topic with a higher minimum is rejected even if they are in range. That can tell an organizer that the file has such a lane.

**Tests.** `tests/node/test_standing_rules.py`.
