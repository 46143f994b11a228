# A returning node accused honest members after a key rotation

- **Found by** a model that tested the nodes after 0.5.0 (TA3).
- **Cause.** Entries under the new key arrived before the roster version that lists it, and counted as false signatures.
- **Fix.** A key generation beyond the newest version raises `UnknownKeyError`, which drops the frame without an observation. So does a false signature in a flood, whose frame names no generation.
- **Cost.** A cheater can send such frames unnamed. They have no effect.
- **Test.** `test_returning_holder_accuses_nobody_before_it_has_the_newest_roster`.
