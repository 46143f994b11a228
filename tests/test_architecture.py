"""The imports of the source follow the tables of docs/contributing.md. Each check is also shown to fail."""

import ast
import re
import sys
import tomllib
from collections import defaultdict
from graphlib import CycleError, TopologicalSorter
from importlib.metadata import packages_distributions
from importlib.util import resolve_name
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parent.parent
SOURCE = REPOSITORY / "src"
PACKAGES = sorted(".".join(path.parent.relative_to(SOURCE).parts) for path in SOURCE.glob("**/__init__.py"))
TABLE_HEADINGS = {
    "peermean": "Packages",
    "peermean.protocol": "Protocol layers",
}
PURE_STANDARD_MODULES = {
    *(
        "abc",
        "bisect",
        "collections",
        "contextlib",
        "dataclasses",
        "decimal",
        "enum",
        "fractions",
        "functools",
    ),
    *("__future__", "copy", "graphlib"),
    *("heapq", "hmac", "itertools", "math", "operator", "re", "struct", "types", "typing", "unicodedata"),
}
PURE_LIBRARIES = {"blake3", "clarabel", "cryptography", "msgspec", "numba", "numpy", "scipy", "zstandard"}
PURE_PACKAGES = {
    "crypto",
    "decoding",
    "recent_usage",
    "errors",
    "frozen",
    "membership",
    "protocol",
    "statistics",
    "store_keys",
}


def parse_imports(module, source):
    """Return (module, imported name) for each import in `source`, relative and nested ones too."""
    names = []
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            base = resolve_name("." * node.level + (node.module or ""), module.rpartition(".")[0])
            names += [f"{base}.{alias.name}" for alias in node.names]
    return [(module, name) for name in names]


@pytest.fixture(scope="module")
def imports():
    return [
        pair
        for path in SOURCE.glob("peermean/**/*.py")
        for pair in parse_imports(".".join(path.relative_to(SOURCE).with_suffix("").parts), path.read_text())
    ]


def build_import_graph(imports, package):
    """Map each module or subpackage of `package` to the other ones that it imports."""
    pattern = re.compile(rf"{re.escape(package)}\.([a-z]\w*)")
    graph = defaultdict(set)
    for module, name in imports:
        if (importer := pattern.match(module)) and (imported := pattern.match(name)):
            graph[importer[1]] |= {imported[1]} - {importer[1]}
    return graph


def read_layers(package):
    """Map each name in the table of `package` to its row."""
    document = (REPOSITORY / "docs/contributing.md").read_text()
    section = document.split(f"## {TABLE_HEADINGS[package]}\n")[1].split("\n## ")[0]
    cells = re.findall(r"^\| (`.*?) \|", section, re.M)
    return {name: row for row, cell in enumerate(cells) for name in re.findall(r"\w+", cell)}


def find_upward_imports(imports, package):
    """Raise KeyError for a name that the table lacks."""
    layers = read_layers(package)
    graph = build_import_graph(imports, package)
    return [
        (importer, name) for importer in graph for name in graph[importer] if layers[name] < layers[importer]
    ]


def find_impure_imports(imports):
    """Return the imports of `protocol` and `frozen` that could reach a socket, clock, disk or randomness."""
    allowed = PURE_STANDARD_MODULES | PURE_LIBRARIES | {f"peermean.{name}" for name in PURE_PACKAGES}
    return [
        (module, name)
        for module, name in imports
        if module.startswith(("peermean.protocol.", "peermean.frozen."))
        and allowed.isdisjoint((name.split(".")[0], ".".join(name.split(".")[:2])))
    ]


def find_live_imports(imports):
    """Return the imports through which a change of the live formulas or engine could alter an old result."""
    return [
        (module, name)
        for module, name in imports
        if module.startswith("peermean.frozen.")
        and name.startswith(("peermean.statistics", "peermean.protocol"))
        # Format 5 shares the vector; tests/upgrade/test_version5_derivations.py checks which modules it runs.
        and not (module.startswith("peermean.frozen.version5.") and name.startswith("peermean.statistics"))
    ]


def find_client_dependencies(imports):
    graph, dependencies = build_import_graph(imports, "peermean"), {"client"}
    while added := set().union(*(graph[name] for name in dependencies)) - dependencies:
        dependencies |= added
    return dependencies


@pytest.mark.parametrize("package", TABLE_HEADINGS)
def test_imports_follow_the_table(imports, package):
    assert find_upward_imports(imports, package) == []


@pytest.mark.parametrize(
    ("package", "importer", "imported"),
    [
        ("peermean", "crypto", "protocol"),
        ("peermean.protocol", "core", "liveness"),
        ("peermean.protocol", "instance", "engine"),
    ],
)
@pytest.mark.parametrize(
    "statement", ["import {package}.{name}.other", "def load():\n from .. import {name}"]
)
def test_upward_import_is_found(package, importer, imported, statement):
    planted = parse_imports(f"{package}.{importer}.module", statement.format(package=package, name=imported))
    assert find_upward_imports(planted, package) == [(importer, imported)]


@pytest.mark.parametrize("package", PACKAGES)
def test_package_has_no_import_cycle(imports, package):
    TopologicalSorter(build_import_graph(imports, package)).prepare()


def test_import_cycle_is_found(imports):
    planted = parse_imports("peermean.protocol.core.step", "from . import job_queue")
    with pytest.raises(CycleError):
        TopologicalSorter(build_import_graph(imports + planted, "peermean.protocol.core")).prepare()


def test_protocol_and_frozen_import_no_socket_clock_or_disk(imports):
    assert find_impure_imports(imports) == []


@pytest.mark.parametrize(
    "name",
    ["socket", "time", "os.path", "asyncio", "secrets", "peermean.network.transport", "peermean.storage"],
)
@pytest.mark.parametrize("module", ["peermean.protocol.instance.price_agreement", "peermean.frozen.results"])
def test_impure_import_is_found(module, name):
    assert find_impure_imports(parse_imports(module, f"import {name}")) == [(module, name)]


def test_frozen_imports_neither_statistics_nor_protocol(imports):
    assert find_live_imports(imports) == []


@pytest.mark.parametrize("statement", ["from .. import statistics", "import peermean.protocol.core.quorum"])
def test_live_import_of_frozen_is_found(statement):
    planted = parse_imports("peermean.frozen.results", statement)
    assert find_live_imports(planted) == planted


def test_reading_an_outcome_needs_nothing_of_interrupted_sessions(imports):
    graph = build_import_graph(imports, "peermean.frozen")
    assert "peermean.frozen.interrupted" in PACKAGES
    assert [importer for importer, names in graph.items() if "interrupted" in names] == []


def test_client_does_not_import_the_node(imports):
    assert "node" not in find_client_dependencies(imports)


def test_storage_does_not_import_the_protocol(imports):
    assert "protocol" not in build_import_graph(imports, "peermean")["storage"]


def test_indirect_import_of_the_node_is_found(imports):
    planted = parse_imports("peermean.api.config", "from peermean import node")
    assert "node" in find_client_dependencies(imports + planted)


def test_every_imported_library_is_a_declared_dependency(imports):
    project = tomllib.loads((REPOSITORY / "pyproject.toml").read_text())["project"]
    requirements = project["dependencies"] + project["optional-dependencies"]["pandas"]
    declared = {re.match(r"[\w-]+", requirement)[0] for requirement in requirements}
    modules = {name.partition(".")[0] for _, name in imports} - sys.stdlib_module_names - {"peermean"}
    distributions = packages_distributions()
    assert {distributions[module][0].lower().replace("_", "-") for module in modules} - declared == set()
