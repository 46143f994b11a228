# A holder's old copy passed the reduced check

- **Found by** the author of [wide witness groups](../wide-witness-groups.md), as a cost. A model that reviewed them showed it in the simulator (WJ2).
- **Symptom.** A holder acknowledged a request while 3 neighbors were absent. A copy of its disk from before that then acted, if 2 of the other neighbors cheated and 3 were absent.
  Beside 16 cheating indexes, such a holder can hide an acknowledged request from the close. No run went that far.
- **Cause.** The holder's record reached 5 neighbors, and the reduced check finds only records that have reached 6.
- **Fix.** Once fewer than 6 neighbors are live, the wide group gets the record too. *Wrong guess:* a higher counter alone exposed the disk, but it abstained in no slot. So the record also has the neighbors' slot number.
- **Test.** `test_holder_copy_is_detected_although_the_neighbors_with_its_record_are_absent` in `tests/faults/test_joint_starts.py`, which fails without the fix.
- **Cost.** While 3 neighbors are absent, a holder that writes sends up to 64 further frames per idle round. The record is still not awaited, and follows only once the absent neighbors are suspected.
