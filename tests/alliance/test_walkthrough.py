"""Runs the commands of docs/alliance-walkthrough.md, with installations outside the checkout.

Members with an even number use an installed wheel, and everyone else an installation from a git URL. Both
take their dependencies and compiled kernels from the test environment, unless PEERMEAN_TEST_FULL_INSTALL
is set.
"""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import sysconfig
import venv
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from peermean.cluster.plan import allocate_ports
from peermean.membership.roster_directory import load_roster_directory

REPOSITORY = Path(__file__).parents[2]
IS_FULL_INSTALL = "PEERMEAN_TEST_FULL_INSTALL" in os.environ
PIP_OPTIONS = [] if IS_FULL_INSTALL else ["--no-deps", "--no-index", "--no-build-isolation"]


def run_program(*arguments, cwd=None):
    process = subprocess.run(list(map(str, arguments)), cwd=cwd, capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
    return process.stdout


def commit_sources(directory):
    """Copy the working tree's package into a new repository, so that uncommitted changes are tested."""
    shutil.copytree(REPOSITORY / "src", directory / "src", ignore=shutil.ignore_patterns("__pycache__"))
    for name in ("pyproject.toml", "README.md", ".gitignore"):
        shutil.copy(REPOSITORY / name, directory)
    run_program("git", "init", cwd=directory)
    run_program("git", "add", ".", cwd=directory)
    author = ["-c", "user.name=test", "-c", "user.email=test@example.invalid"]
    run_program("git", *author, "commit", "--no-gpg-sign", "--message", "Sources", cwd=directory)


def install_package(directory, requirement):
    venv.create(directory, symlinks=True, with_pip=IS_FULL_INSTALL)
    python = directory / "bin" / "python"
    if not IS_FULL_INSTALL:
        site_directory = next(directory.glob("lib/python*/site-packages"))
        (site_directory / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
    run_program(
        python, "-m", "pip", "install", "--ignore-installed", *PIP_OPTIONS, requirement, cwd=directory
    )
    return next(directory.glob("lib/python*/site-packages/peermean"))


def import_runtime(directory):
    """Compile the kernels that are not cached, once instead of once in each node."""
    code = "import peermean.node.process as module; print(module.__file__)"
    assert run_program(directory / "bin" / "python", "-c", code, cwd=directory).startswith(str(directory))


def copy_kernel_cache(source_package, target_package):
    """numba accepts a cached kernel if its sources are unchanged."""
    for source_file in source_package.rglob("*.py"):
        target_file = target_package / source_file.relative_to(source_package)
        assert target_file.read_bytes() == source_file.read_bytes()
    for cache_file in source_package.rglob("*.nb[ci]"):
        target_file = target_package / cache_file.relative_to(source_package)
        target_file.parent.mkdir(exist_ok=True, parents=True)
        shutil.copy(cache_file, target_file)


@pytest.fixture
def search_path(tmp_path, monkeypatch):
    monkeypatch.delenv("PYTHONPATH", raising=False)  # It would shadow both installations.
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)  # Every command would compile the sources.
    source, launcher = tmp_path / "source", tmp_path / "bin" / "peermean"
    commit_sources(source)
    run_program(sys.executable, "-m", "hatchling", "build", "--target", "wheel", cwd=source)
    requirements = [next(source.glob("dist/*.whl")), f"git+{source.as_uri()}"]
    with ThreadPoolExecutor() as pool:
        packages = list(pool.map(install_package, [tmp_path / "wheel", tmp_path / "git"], requirements))
    shutil.rmtree(source)
    for origin, package in zip(("wheel", "git"), packages, strict=True):
        if not IS_FULL_INSTALL:
            copy_kernel_cache(REPOSITORY / "src" / "peermean", package)
        import_runtime(tmp_path / origin)
    launcher.parent.mkdir()
    launcher.write_text(
        '#!/bin/sh\ncase "$PWD" in *[02468]) origin=wheel ;; *) origin=git ;; esac\n'
        f'exec "{tmp_path}/$origin/bin/peermean" "$@"\n'
    )
    launcher.chmod(0o755)
    return os.pathsep.join([str(launcher.parent), str(tmp_path / "wheel" / "bin"), os.environ["PATH"]])


def run_walkthrough(directory, search_path):
    document = (REPOSITORY / "docs" / "alliance-walkthrough.md").read_text()
    script = "".join(re.findall(r"```bash\n(.*?)```", document, flags=re.DOTALL))
    environment = os.environ | {"PATH": search_path, "FIRST_PORT": str(allocate_ports(28))}
    log_file = directory / "walkthrough.log"
    with log_file.open("w") as log:
        shell = subprocess.Popen(
            ["bash", "-euc", script],
            cwd=directory,
            env=environment,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
        try:
            assert shell.wait() == 0, log_file.read_text()[-4000:]
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
    return log_file.read_text()


def load_shared_result(directory, month, names):
    """Return the result that all members in `names` exported, which must count exactly those."""
    result, *others = (json.loads((directory / name / f"result-{month}.json").read_text()) for name in names)
    assert others == [result] * 11
    assert (result["counted"], result["excluded"]) == (names, {})
    return result


def load_contributed_lane(directory, name):
    return json.loads((directory / name / "contribution-02.json").read_text())["lanes"][0]


def test_twelve_members_form_an_alliance_and_replace_one(tmp_path, search_path):
    directory = tmp_path / "alliance"
    directory.mkdir()
    output = run_walkthrough(directory, search_path)
    assert "Valid: certified under roster version 1" in output
    assert output.count("About 12 of 12 members have submitted") == 2
    assert "Fetched and verified: 1." in output
    first_result = load_shared_result(directory, "01", [f"carrier-{number:02}" for number in range(1, 13)])
    assert [lane["mean"] for lane in first_result["lanes"]] == [pytest.approx(1065, rel=0.1), None]

    costs = {f"carrier-{number:02}": 1100 + 10 * number for number in range(1, 14) if number != 7}
    second_result = load_shared_result(directory, "02", list(costs))
    lanes = [load_contributed_lane(directory, name) for name in costs]
    assert [lane["submitted_cost"] for lane in lanes] == list(costs.values())
    expected_mean = sum(lane["count"] * lane["cost"] for lane in lanes) / sum(lane["count"] for lane in lanes)
    assert [lane["mean"] for lane in second_result["lanes"]] == [
        pytest.approx(expected_mean, rel=1e-12),
        None,
    ]
    assert expected_mean == pytest.approx(1170, abs=80)

    assert "Vetoes: carrier-04, carrier-05, carrier-06." in output
    assert {path.name for path in (directory / "exchange").glob("roster-*")} == {"roster-000001.json"}
    (latest,) = {load_roster_directory(directory / name / "rosters")[-1].document.draft for name in costs}
    assert (latest.version, latest.extension.key_generations) == (4, (("carrier-05", 1),))
    assert len(json.loads((directory / "carrier-05" / "member.key").read_text())["retired_seeds"]) == 1

    exchanged = b"".join(path.read_bytes() for path in (directory / "exchange").iterdir())
    for key_file in directory.glob("carrier-*/member.key"):
        assert json.loads(key_file.read_text())["seed"].encode() not in exchanged
