PYTHON ?= python3
BIN := .venv/bin

# One more than the processors, because tests of node processes spend part of their time waiting.
WORKER_COUNT ?= $(shell count=$$(nproc); echo $$((count < 8 ? count + 1 : 8)))

.PHONY: demo test lint kernels

demo: .venv/installed
	$(BIN)/peermean demo

# The tests start hundreds of processes, and each would compile the sources again without cached bytecode.
test: lint kernels
	OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE= $(BIN)/pytest --numprocesses $(WORKER_COUNT) --dist loadfile

lint: .venv/installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

# Fills numba's cache once. Otherwise every pytest worker compiles the same kernels.
kernels: .venv/installed
	$(BIN)/python -c "from peermean.kernel_cache import import_kernels; import_kernels('peermean.node.runtime')"

.venv/installed: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --editable '.[dev]'
	touch $@
