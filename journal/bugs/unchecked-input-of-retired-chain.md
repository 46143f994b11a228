# A returning member never got its contribution after its neighbors had left

- **Found by** a model that tested the nodes (WA7), without any fault.
- **Cause.** The input stayed unchecked until its version's disk check ended. With 3 witnesses gone it never did, and the chain then retired.
- **Fix.** Before it retires, the member asks the holders whether the result counts its stored version, as it does after a pending correction.
- **Cost.** Without their answer it has no contribution report, and is charged for two inputs.
- **Test.** `test_member_whose_neighbors_have_left_learns_whether_its_stored_input_was_counted`. The finder's script passes.
