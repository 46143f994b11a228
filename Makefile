PYTHON ?= python3
BIN := .venv/bin

# Tests of node processes spend part of their time waiting, so a small machine gets one more worker than
# processors. A large one keeps a quarter of its processors for those node processes.
WORKER_COUNT ?= $(shell count=$$(nproc); echo $$((count < 8 ? count + 1 : count * 3 / 4 + 2)))

.PHONY: demo test test-lowest lint kernels

demo: .venv/installed
	$(BIN)/peermean demo

# The tests start hundreds of processes, and each would compile the sources again without cached bytecode.
test: lint kernels
	OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE= $(BIN)/pytest --numprocesses $(WORKER_COUNT) --dist loadgroup

# The cryptography on the lowest allowed version of each dependency. That numba gets a cache of its own.
test-lowest: .venv/installed
	$(BIN)/uv venv --quiet --clear --python $(BIN)/python .venv/lowest
	$(BIN)/uv pip install --quiet --python .venv/lowest --resolution lowest-direct --editable . -r pyproject.toml
	$(BIN)/uv pip install --quiet --python .venv/lowest hypothesis pytest pytest-timeout
	OPENBLAS_NUM_THREADS=1 NUMBA_CACHE_DIR=.venv/lowest/kernels .venv/lowest/bin/pytest --quiet tests/crypto

lint: .venv/installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

# Fills numba's cache once. Otherwise every pytest worker compiles the same kernels. Unlike a regular
# installation, an editable one has no bytecode either.
kernels: .venv/installed
	$(BIN)/python -m compileall -q src
	$(BIN)/python -c "from peermean.kernel_cache import import_kernels; import_kernels('peermean.node.process')"

.venv/installed: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --editable '.[dev]'
	touch $@
