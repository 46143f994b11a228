# A malformed announcement took 30 times its size in memory

**Found by** a model that tested the core.

**Symptom.** A session document of 32 MiB with millions of empty objects took 950 MB before it was rejected.

**Cause.** The JSON was decoded into Python objects before any limit applied.

**Fix.** A document with more strings, containers and commas than the limits on lanes and terms allow is rejected before it is decoded.

**Cost.** One more pass over each document. A malformed one just below the bound still takes about as much memory as the largest valid one.

**Tests.** `test_malformed_document_of_32_mib_is_rejected_before_it_is_decoded` and `test_document_at_every_limit_is_decoded` in `tests/statistics/test_spec.py`.
