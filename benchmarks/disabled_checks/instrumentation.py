"""Finds the checks in a syntax tree, and wraps each in a switch that can disable it.

| Source | Checks | Disabled, the check |
|---|---|---|
| `if a or b: raise ProtocolViolationError` | each operand | is false |
| Any other such `raise` | the statement | is skipped, or in an `except` block raises the original exception |
| `if not (a and b): raise ...`, `require(a and b, ...)` | each operand | is true |
| `return a and b` in a `verify_*` function | each operand | is true |
| Any other call of a `verify_*` or `check_*` function that returns `bool` | the call | is true |
| A statement that calls a function which can raise the error | the call | never raises it |
"""

import ast
import re
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from benchmarks.disabled_checks.switches import MODULE_NAME

VERIFIER_NAME = re.compile(r"(_?verify|_?check|_?validate|require)_\w+")
ASSERTION_NAME = re.compile(r"_?require(_condition)?")


@dataclass(frozen=True)
class Check:
    path: str
    line: int
    function: str
    source: str

    def __str__(self) -> str:
        return f"{self.path}:{self.line} {self.function}: {self.source}"


def get_callee_name(node: ast.AST | None) -> str:
    if not isinstance(node, ast.Call):
        return ""
    return getattr(node.func, "attr", None) or getattr(node.func, "id", "")


def is_violation(node: ast.AST) -> bool:
    return isinstance(node, ast.Raise) and get_callee_name(node.exc) == "ProtocolViolationError"


def is_conjunction(node: ast.AST | None) -> bool:
    return isinstance(node, ast.BoolOp) and isinstance(node.op, ast.And)


def classify_verifiers(trees: Iterable[ast.AST]) -> tuple[set[str], set[str]]:
    """Return the names of the verifiers that return `bool`, and of those that can raise a violation."""
    functions = [
        node
        for tree in trees
        for node in ast.walk(tree)
        if isinstance(node, ast.FunctionDef) and VERIFIER_NAME.fullmatch(node.name)
    ]
    predicates = {node.name for node in functions if getattr(node.returns, "id", "") == "bool"}
    raising: set[str] = set()

    def can_raise(node: ast.AST) -> bool:
        name = get_callee_name(node)
        return is_violation(node) or name in raising or bool(ASSERTION_NAME.fullmatch(name))

    while added := {node.name for node in functions if any(map(can_raise, ast.walk(node)))} - raising:
        raising |= added
    return predicates, raising


class Instrumenter(ast.NodeTransformer):
    def __init__(self, predicates: set[str], raising: set[str]) -> None:
        self.checks: list[Check] = []
        self.path = ""
        self._predicates = predicates
        self._raising = raising
        self._function = ""

    def visit_FunctionDef(self, node: ast.FunctionDef) -> ast.AST:
        outer_function, self._function = self._function, node.name
        self.generic_visit(node)
        self._function = outer_function
        return node

    def visit_If(self, node: ast.If) -> ast.AST:
        if not is_violation(node.body[-1]):
            return self.generic_visit(node)
        node.test = self._wrap_operands(node.test, ast.Or, "filter_violation")
        node.orelse = [self.visit(statement) for statement in node.orelse]
        return node

    def visit_ExceptHandler(self, node: ast.ExceptHandler) -> ast.AST:
        is_conversion = is_violation(node.body[-1])
        self.generic_visit(node)
        node.body += [ast.Raise()] * is_conversion
        return node

    def visit_Raise(self, node: ast.Raise) -> ast.AST:
        return (
            ast.If(self._create_switch("record_rejection", node), [node], []) if is_violation(node) else node
        )

    def visit_Return(self, node: ast.Return) -> ast.AST:
        if self._function not in self._predicates or not is_conjunction(node.value):
            return self.generic_visit(node)
        assert node.value is not None
        return ast.Return(self._wrap_operands(node.value, ast.And, "filter_validity"))

    def visit_Expr(self, node: ast.Expr) -> ast.AST:
        if get_callee_name(node.value) not in self._raising:
            return self.generic_visit(node)
        return ast.With([ast.withitem(self._create_switch("filter_exception", node))], [node])

    def visit_Call(self, node: ast.Call) -> ast.AST:
        name = get_callee_name(node)
        if ASSERTION_NAME.fullmatch(name):
            node.args[0] = self._wrap_operands(node.args[0], ast.And, "filter_validity")
            return node
        if name in self._predicates:
            return self._create_switch("filter_validity", node, node)
        return self.generic_visit(node)

    def _wrap_operands(self, node: ast.expr, operator: type[ast.boolop], switch_name: str) -> ast.expr:
        if operator is ast.Or and isinstance(node, ast.UnaryOp) and is_conjunction(node.operand):
            return ast.UnaryOp(node.op, self._wrap_operands(node.operand, ast.And, "filter_validity"))
        if isinstance(node, ast.BoolOp) and isinstance(node.op, operator):
            return ast.BoolOp(
                node.op, [self._wrap_operands(item, operator, switch_name) for item in node.values]
            )
        return self._create_switch(switch_name, node, node)

    def _create_switch(self, name: str, node: ast.expr | ast.stmt, *arguments: ast.expr) -> ast.Call:
        self.checks.append(Check(self.path, node.lineno, self._function, ast.unparse(node)))
        function = ast.Attribute(ast.Name(MODULE_NAME), name)
        return ast.Call(function, [ast.Constant(len(self.checks) - 1), *arguments], [])


def instrument_package(package: Path, subpackage: str) -> list[Check]:
    """Rewrite the modules of `subpackage` in place. A check's index in the result selects its switch."""
    trees = {path: ast.parse(path.read_text()) for path in sorted(package.rglob("*.py"))}
    instrumenter = Instrumenter(*classify_verifiers(trees.values()))
    for path, tree in trees.items():
        if path.is_relative_to(package / subpackage):
            check_count = len(instrumenter.checks)
            instrumenter.path = str(path.relative_to(package / subpackage))
            instrumenter.visit(tree)
            if len(instrumenter.checks) > check_count:
                # The last position leaves the docstring and `__future__` imports first.
                tree.body.append(ast.Import([ast.alias(MODULE_NAME)]))
                path.write_text(ast.unparse(ast.fix_missing_locations(tree)))
    return instrumenter.checks
