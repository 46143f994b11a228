"""The `peermean` command."""

import os

# Set before numpy loads. The matrices are small, and idle BLAS threads spin on every core.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
