"""The workers of a first start leave kernels in the cache that equal those of a serial compilation."""

import os
import shutil
import subprocess
import sys

import pytest

from peermean import kernel_cache

KERNELS = """
import numba

@numba.njit("int64(int64)", cache=True)
def first(value):
    return value

@numba.njit("int64(uint8)", cache=True)
def truncate(value):
    return value

@numba.njit(["int64(int64)"], cache=True)
def call_truncate(value):
    return truncate(value)
"""
SCRIPT = """
from peermean import kernel_cache
kernel_cache._count_processors = lambda: 3
kernel_cache.import_kernels("kernels")
import kernels
dispatchers = kernels.first, kernels.truncate, kernels.call_truncate
print(*(len(item.stats.cache_hits) for item in dispatchers), kernels.call_truncate(257))
"""


def run_script(tmp_path):
    """Return each kernel's number of cache hits, and a result."""
    environment = os.environ | {"PYTHONPATH": os.pathsep.join((str(tmp_path), *sys.path))}
    environment["NUMBA_CACHE_DIR"] = str(tmp_path / "cache")
    return subprocess.check_output([sys.executable, "-c", SCRIPT], env=environment, text=True).split()


def test_workers_compile_the_later_kernels_with_their_declared_signatures(tmp_path):
    (tmp_path / "kernels.py").write_text(KERNELS)
    assert run_script(tmp_path) == ["0", "1", "1", "1"]


def erase_machine_code(content):
    """The file still unpickles."""
    offset = content.index(b"\x7fELF") + 64
    return content[:offset] + bytes(512) + content[offset + 512 :]


@pytest.mark.parametrize(
    ("suffix", "damage"),
    [
        ("nbi", lambda content: b""),
        ("nbi", lambda content: bytes(len(content))),
        ("nbc", lambda content: content[: len(content) // 2]),
        ("nbc", erase_machine_code),
    ],
    ids=["empty index", "zeroed index", "truncated data", "zeroed machine code"],
)
def test_damaged_cache_files_are_replaced(tmp_path, suffix, damage):
    (tmp_path / "kernels.py").write_text(KERNELS)
    run_script(tmp_path)
    for path in (tmp_path / "cache").rglob(f"*.{suffix}"):
        path.write_bytes(damage(path.read_bytes()))
    assert run_script(tmp_path) == ["0", "1", "1", "1"]
    assert run_script(tmp_path) == ["1", "1", "1", "1"]


def test_kernels_compile_without_a_writable_installation_or_home(tmp_path):
    """Files block the cache directories, because permissions do not stop root."""
    (tmp_path / "kernels.py").write_text(KERNELS)
    shutil.copy(kernel_cache.__file__, tmp_path)
    (tmp_path / "__pycache__").touch()
    (tmp_path / "home").touch()
    (tmp_path / "tmp").mkdir()
    script = "import kernel_cache; kernel_cache.ensure_cache_directory()"
    script += "; import kernels; print(kernels.first(7))"
    environment = {"HOME": str(tmp_path / "home"), "TMPDIR": str(tmp_path / "tmp")}
    output = subprocess.check_output([sys.executable, "-c", script], env=environment, cwd=tmp_path, text=True)
    assert output == "7\n"
    assert not any((tmp_path / "tmp").iterdir())


def install_package(tmp_path, offset, package):
    """The kernel's own file is the same for every `offset`."""
    root = tmp_path / "site" / "sample"
    for directory in (root, root / "crypto", root / "statistics"):
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "__init__.py").touch()
    shutil.copy(kernel_cache.__file__, root)
    (root / package / "constants.py").write_text(f"OFFSET = {offset}\n")
    (root / "statistics" / "kernels.py").write_text(
        f"import numba, sample.kernel_cache\nfrom sample.{package}.constants import OFFSET\n"
        "@numba.njit('int64(int64)', cache=True)\ndef add_offset(value):\n    return value + OFFSET\n"
    )


def call_installed_kernel(tmp_path):
    script = "from sample.statistics.kernels import add_offset; print(add_offset(0))"
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    command = [sys.executable, "-B", "-c", script]
    return int(subprocess.check_output(command, env=environment, cwd=tmp_path / "site"))


@pytest.mark.parametrize("package", ["crypto", "statistics"])
def test_upgrade_of_another_file_recompiles_a_kernel(tmp_path, package):
    for offset in (1, 2):
        install_package(tmp_path, offset, package)
        assert call_installed_kernel(tmp_path) == offset


def test_new_index_does_not_load_the_previous_machine_code(tmp_path):
    install_package(tmp_path, 1, "crypto")
    call_installed_kernel(tmp_path)
    (data_file,) = (tmp_path / "cache").rglob("*.nbc")
    previous_data = data_file.read_bytes()
    install_package(tmp_path, 2, "crypto")
    assert call_installed_kernel(tmp_path) == 2
    data_file.write_bytes(previous_data)
    assert call_installed_kernel(tmp_path) == 2


def test_edited_function_of_the_importing_program_is_recompiled(tmp_path):
    script = """
import importlib, pathlib, peermean.kernel_cache
source = "import numba\\n@numba.njit(cache=True)\\ndef add_fuel(cost):\\n    return cost * {}\\n"
pathlib.Path("model.py").write_text(source.format("1.25"))
module = importlib.import_module("model")
module.add_fuel(1000.0)
pathlib.Path("model.py").write_text(source.format("1.500"))
print(importlib.reload(module).add_fuel(1000.0))
"""
    assert float(subprocess.check_output([sys.executable, "-B", "-c", script], cwd=tmp_path)) == 1500
