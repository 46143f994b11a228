"""Imports point downward in the package table of docs/contributing.md, and form no cycle in any package."""

import ast
import re
from collections import defaultdict
from graphlib import TopologicalSorter
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parent.parent
PACKAGES = sorted(
    ".".join(path.parent.relative_to(REPOSITORY / "src").parts)
    for path in REPOSITORY.glob("src/**/__init__.py")
)


def collect_imports(package):
    """Map each module or subpackage of `package` to the other ones that it imports."""
    directory = REPOSITORY.joinpath("src", *package.split("."))
    imports = defaultdict(set)
    for path in directory.rglob("*.py"):
        importer = path.relative_to(directory).parts[0].removesuffix(".py")
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import | ast.ImportFrom):
                prefix = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
                for alias in node.names:
                    if match := re.match(rf"{re.escape(package)}\.([a-z]\w*)", prefix + alias.name):
                        imports[importer] |= {match[1]} - {importer}
    return imports


def test_imports_point_downward_in_the_package_table():
    table_cells = re.findall(r"^\| (`.*?) \|", (REPOSITORY / "docs/contributing.md").read_text(), re.M)
    order = ["__main__", *re.findall(r"\w+", " ".join(table_cells))]
    upward_imports = [
        (importer, name)
        for importer, names in collect_imports("peermean").items()
        for name in names
        if order.index(name) < order.index(importer)
    ]
    assert upward_imports == []


@pytest.mark.parametrize("package", PACKAGES)
def test_package_has_no_import_cycle(package):
    TopologicalSorter(collect_imports(package)).prepare()


def test_protocol_steps_lie_between_the_manifest_and_the_engine():
    order = list(TopologicalSorter(collect_imports("peermean.protocol")).static_order())
    assert order.index("manifest") < order.index("phases") < order.index("engine")
