"""Changes one constant or operator of the package `frozen` at a time, and lists the undetected changes.

    python -m benchmarks.frozen_mutations [--seed N] [--count MUTANTS_PER_MODULE] [PATH...]

Each mutant is imported from a temporary file in a process of its own, so the source tree stays unchanged.
"""

import argparse
import ast
import importlib.util
import multiprocessing
import multiprocessing.connection
import os
import random
import signal
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

import pytest

import peermean.testing.topic  # noqa: F401 (the forked processes share its kernels)
from tests.upgrade.derivation_cases import get_fixture_path, read_cases

REPOSITORY = Path(__file__).parent.parent
SOURCE = REPOSITORY / "src"
TIMEOUT_SECONDS = 120
TEST_NAMES = (
    *("frozen_rules", "version1_secret_sharing", "version1_outcomes", "version2_outcomes"),
    *("version2_requests", "version3_outcomes", "version4_outcomes", "certified_outcomes"),
)
_OPERATOR_PAIRS = [
    *((ast.Add, ast.Sub), (ast.Mult, ast.Div), (ast.BitAnd, ast.BitOr), (ast.LShift, ast.RShift)),
    *((ast.FloorDiv, ast.Mod), (ast.And, ast.Or), (ast.Eq, ast.NotEq), (ast.Lt, ast.LtE), (ast.Gt, ast.GtE)),
]
REPLACED_OPERATORS = dict(_OPERATOR_PAIRS) | {second: first for first, second in _OPERATOR_PAIRS}


@dataclass(frozen=True)
class Mutant:
    path: Path
    description: str
    source: str


def mutate_node(node):
    """Change `node` in place. Return False if it is neither a number nor a replaceable operator."""
    if isinstance(node, ast.Constant) and type(node.value) in (int, float):
        node.value = node.value * 1.1 if isinstance(node.value, float) and node.value else node.value + 1
    elif isinstance(node, ast.BinOp | ast.AugAssign | ast.BoolOp) and type(node.op) in REPLACED_OPERATORS:
        node.op = REPLACED_OPERATORS[type(node.op)]()
    elif isinstance(node, ast.Compare) and type(node.ops[0]) in REPLACED_OPERATORS:
        node.ops[0] = REPLACED_OPERATORS[type(node.ops[0])]()
    else:
        return False
    return True


def sample_mutants(path, count, seed):
    source, name = path.read_text(), path.relative_to(SOURCE / "peermean/frozen")
    indexes = [index for index, node in enumerate(list(ast.walk(ast.parse(source)))) if mutate_node(node)]
    for index in random.Random(f"{seed} {name}").sample(indexes, min(count, len(indexes))):
        tree = ast.parse(source)
        node = list(ast.walk(tree))[index]
        original = ast.unparse(node)
        mutate_node(node)
        yield Mutant(path, f"{name}:{node.lineno}: {original} -> {ast.unparse(node)}", ast.unparse(tree))


class MutantFinder:
    """An entry of `sys.meta_path` that replaces the module of `mutant`."""

    def __init__(self, mutant, directory):
        self._module_name = ".".join(mutant.path.relative_to(SOURCE).with_suffix("").parts)
        self._path = Path(directory, f"mutant_{os.getpid()}.py")
        self._path.write_text(mutant.source)

    def find_spec(self, name, *_):
        return importlib.util.spec_from_file_location(name, self._path) if name == self._module_name else None


def run_tests(mutant, directory, cases):
    """Exit with 0 if every test passes. To save time, a mutant of `statistics` meets only the `cases`."""
    signal.alarm(TIMEOUT_SECONDS)
    for stream in (sys.stdout, sys.stderr):
        os.dup2(os.open(os.devnull, os.O_WRONLY), stream.fileno())
    sys.meta_path.insert(0, MutantFinder(mutant, directory))
    packages = mutant.path.relative_to(SOURCE).parts
    paths = [str(REPOSITORY / f"tests/upgrade/test_{name}.py") for name in TEST_NAMES]
    if "version1" in packages:
        sys.exit(int(pytest.main(["-x", "--timeout=0", "-k", "test_version1", *paths])))
    from tests.upgrade.test_derivations import check_derivations

    for case in cases:
        is_version2 = not case.submission
        if ("protected" if is_version2 else "version2") not in packages:
            check_derivations(case)
    if "statistics" not in packages:
        sys.exit(int(pytest.main(["-x", "--timeout=0", *paths])))


def find_survivors(mutants, cases, process_count, target=run_tests):
    """Yield each of `mutants` with which `target` exits with 0."""
    pending, running = list(mutants), {}
    with tempfile.TemporaryDirectory() as directory:
        while pending or running:
            while pending and len(running) < process_count:
                mutant = pending.pop()
                process = multiprocessing.get_context("fork").Process(
                    target=target, args=(mutant, directory, cases)
                )
                process.start()
                running[process.sentinel] = process, mutant
            for sentinel in multiprocessing.connection.wait(running):
                process, mutant = running.pop(sentinel)
                process.join()
                if process.exitcode == -signal.SIGALRM:
                    print(f"timeout: {mutant.description}", flush=True)
                if process.exitcode == 0:
                    yield mutant


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "paths", nargs="*", type=Path, default=sorted(SOURCE.glob("peermean/frozen/**/[a-z]*.py"))
    )
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=4, help="mutants per module")
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    cases = [case for format_version in (4, 3, 2) for case in read_cases(get_fixture_path(format_version))]
    cases.sort(key=lambda case: (len(case.outcome) // 15_000, case.seed % 1000))  # The small ones go first.
    paths = [path.resolve() for path in options.paths]
    if not list(find_survivors([Mutant(paths[0], "unchanged", paths[0].read_text())], cases, 1)):
        sys.exit("the tests fail without any mutation")
    mutants = [mutant for path in paths for mutant in sample_mutants(path, options.count, options.seed)]
    survivor_count = 0
    for mutant in find_survivors(mutants, cases, options.processes):
        survivor_count += 1
        print(f"survived: {mutant.description}", flush=True)
    print(f"{len(mutants) - survivor_count} of {len(mutants)} mutants detected")


if __name__ == "__main__":
    main()
