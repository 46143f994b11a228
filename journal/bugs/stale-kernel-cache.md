# An upgraded node could run the previous release's kernels

- **Found by** a model that checked the dependencies of 0.5.0 (X6; X9 by reading).
- **Symptom.** A change of an inlined function or a constant in another file did not reach a cached kernel. An interrupted save could also leave a new index with old machine code.
- **Cause.** numba identifies a kernel by its own source file, and writes the index before the data.
- **Fix.** The source stamp also covers the release, `crypto`, and the kernel's own package. Each data file's checksum includes that stamp.
  A digest of all sources would be simpler, but would recompile every kernel after any edit.
- **Test.** `tests/test_kernel_cache.py`.
- **Cost.** A start reads those packages' sources once.
