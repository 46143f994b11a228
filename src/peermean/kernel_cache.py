"""Locates numba's cache, and fills it on several processors at a first start (journal/speed-startup.md).

Kernels compile when their module is imported, one at a time per process. At the first cache
miss, worker processes import the same modules, and each compiles its share of the kernels into the cache.
The importing process then loads those, and compiles any that a failed worker has left.
"""

import atexit
import contextlib
import hashlib
import importlib
import itertools
import logging
import os
import pickle
import subprocess
import sys
import tempfile
import zlib
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any

import numba
from numba.core import caching, event

MAX_WORKER_COUNT = 6
"""Each worker repeats the imports and the compilation of inlined functions, so more gain little."""
_CHECKSUM_SIZE = 4
_PACKAGE_DIRECTORY = Path(__file__).parent
_get_numba_source_stamp = caching._SourceFileBackedLocatorMixin.get_source_stamp
_logger = logging.getLogger(__name__)


class _CheckedCacheFile(caching.IndexDataCacheFile):  # type: ignore[misc]
    """Treats a damaged cache file as a miss. numba neither syncs its files nor checks their content.

    The checksum follows the pickled data, where a process without this class ignores it. It covers the
    source stamp, because an interrupted save leaves a new index with the previous source's data.
    """

    def save(self, key: object, data: object) -> None:
        with contextlib.suppress(OSError):  # On a full disk, the compiled kernel still runs.
            super().save(key, data)

    def _dump(self, value: object) -> bytes:
        data: bytes = super()._dump(value)
        return data + self._compute_checksum(data)

    def _load_index(self) -> Any:
        try:
            return super()._load_index()
        except Exception:  # Unpickling damaged data can raise any exception.
            return {}

    def _load_data(self, name: str) -> Any:
        content = Path(self._data_path(name)).read_bytes()
        data, checksum = content[:-_CHECKSUM_SIZE], content[-_CHECKSUM_SIZE:]
        return pickle.loads(data) if self._compute_checksum(data) == checksum else None

    def _compute_checksum(self, data: bytes) -> bytes:
        return zlib.crc32(data, zlib.crc32(repr(self._source_stamp).encode())).to_bytes(_CHECKSUM_SIZE)


def _compute_source_stamp(locator: Any) -> object:
    """A kernel contains functions and constants of other files, which numba's own stamp ignores.

    They are in `crypto` or in the kernel's own package. `__init__.py` has the release, which covers the rest.
    """
    source_file = Path(locator._py_file)
    if not source_file.is_relative_to(_PACKAGE_DIRECTORY):  # The importing program may edit and reload it.
        return _get_numba_source_stamp(locator)
    packages = [path for path in source_file.parents if path.parent == _PACKAGE_DIRECTORY]
    files = source_file, _PACKAGE_DIRECTORY / "__init__.py"
    return b"".join(map(_hash_sources, (*files, _PACKAGE_DIRECTORY / "crypto", *packages)))


@cache
def _hash_sources(path: Path) -> bytes:
    files = [path] if path.is_file() else sorted(path.rglob("*.py"))
    return hashlib.sha256(b"".join(map(Path.read_bytes, files))).digest()


caching.IndexDataCacheFile = _CheckedCacheFile
caching._SourceFileBackedLocatorMixin.get_source_stamp = _compute_source_stamp


def ensure_cache_directory() -> None:
    """Use a private temporary directory if numba finds no writable one. Each start then compiles."""
    try:
        numba.njit(cache=True)(_count_processors)
    except RuntimeError:
        directory = tempfile.TemporaryDirectory(prefix="peermean-kernels-")
        atexit.register(directory.cleanup)
        os.environ["NUMBA_CACHE_DIR"] = directory.name
        numba.config.reload_config()


def import_kernels(module_name: str) -> None:
    """Import `module_name`, and compile in parallel those of its kernels that are not cached."""
    with event.install_listener("numba:compile", _CacheMissListener(module_name)):
        importlib.import_module(module_name)


class _CacheMissListener(event.Listener):  # type: ignore[misc]
    """Runs the workers during the first compilation of this process."""

    def __init__(self, module_name: str) -> None:
        self._module_name = module_name
        self._first_dispatcher: object = None
        self._workers: list[subprocess.Popen[bytes]] = []

    def on_start(self, compilation: Any) -> None:
        if self._first_dispatcher is not None:
            return
        self._first_dispatcher = compilation.data["dispatcher"]
        _logger.warning("Compiling the kernels. That takes up to half a minute, once per installation.")
        worker_count = min(_count_processors() - 1, MAX_WORKER_COUNT)
        with contextlib.suppress(OSError):
            for index in range(worker_count if worker_count > 1 else 0):
                arguments = ("-P", "-m", __name__, self._module_name, str(index), str(worker_count))
                self._workers.append(
                    subprocess.Popen((sys.executable, *arguments), stdout=subprocess.DEVNULL)
                )

    def on_end(self, compilation: Any) -> None:
        while self._workers and compilation.data["dispatcher"] is self._first_dispatcher:
            self._workers.pop().wait()


def _count_processors() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def _compile_on_first_use(dispatcher: Any, signatures: list[object]) -> Any:
    """Whatever types a caller has, it gets `signatures`, so that it compiles as it does without workers."""

    def compile_signatures(_: object) -> object:
        del dispatcher.compile
        entry_points = [dispatcher.compile(signature) for signature in signatures]
        dispatcher.disable_compile()
        return entry_points[0]

    dispatcher.compile = compile_signatures
    return dispatcher


def _run_worker(module_name: str, worker_index: int, worker_count: int) -> None:
    """Import `module_name`, and compile the kernels of other workers only where they are called."""
    # The importing process compiles the first kernel of an empty cache.
    create_decorator, kernel_numbers = numba.njit, itertools.count(-1)

    def create_selective_decorator(signatures: Any = None, **options: Any) -> Callable[[Any], Any]:
        is_kernel = signatures is not None and options.get("cache")
        if not is_kernel or ((number := next(kernel_numbers)) >= 0 and number % worker_count == worker_index):
            return create_decorator(signatures, **options)  # type: ignore[no-any-return]
        declared = signatures if isinstance(signatures, list) else [signatures]
        return lambda function: _compile_on_first_use(create_decorator(**options)(function), declared)

    numba.njit = create_selective_decorator
    importlib.import_module(module_name)


if __name__ == "__main__":
    _run_worker(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
