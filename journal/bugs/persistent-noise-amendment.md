# An amendment revealed the persistent factor

**Found by** a model that tested the dealing.

**Symptom.** After an amendment of `persistent_noise`, colluders removed a member's factor from its costs.

**Cause.** The factor is `1 + persistent_noise * deviation` with one secret deviation, so two values give two equations.

**Rejected.** A deviation for each value: the factor must never change, and independent factors average out.

**Fix.** A draft that changes a nonzero `persistent_noise` can be neither created nor approved.

**Cost.** An alliance keeps its first nonzero value.

**Tests.** `tests/alliance/test_persistent_noise.py`. The first reproduction computed both factors without an amendment, so it cannot show this fix.
