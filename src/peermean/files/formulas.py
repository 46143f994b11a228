"""Recalculates arithmetic over a row's own cells, to detect a stale result after a program edits them."""

import ast
import operator
from collections.abc import Callable, Sequence

from openpyxl.utils.cell import coordinate_to_tuple

from peermean.files.cells import Cell, Number

_MAX_FORMULA_LENGTH = 200
_OPERATORS: dict[type[ast.operator], Callable[[float, float], float]] = {
    ast.Add: operator.add,
    ast.Sub: operator.sub,
    ast.Mult: operator.mul,
    ast.Div: operator.truediv,
}


def is_result_stale(formula: str, result: Number, row_number: int, cells: Sequence[Cell]) -> bool:
    """Return False for a formula with other rows, text or functions besides SUM and an outer ROUND."""

    def find_column(reference: str) -> int:
        row, column = coordinate_to_tuple(reference)
        if row != row_number:
            raise ValueError(f"{reference} is not in row {row_number}")
        return column

    def sum_range(first: str, last: str) -> float:
        operands = [cell for cell in cells[find_column(first) - 1 : find_column(last)] if cell != ""]
        numbers = [float(cell.value) for cell in operands if isinstance(cell, Number)]
        if len(numbers) < len(operands):
            raise ValueError(f"{first}:{last} has text")
        return sum(numbers)

    def evaluate_node(node: ast.expr) -> float:
        match node:
            case ast.Constant(int() | float() as value):
                return float(value)
            case ast.Name(reference):
                return sum_range(reference, reference)
            case ast.BinOp(ast.Name(first), ast.BitOr(), ast.Name(last)):
                return sum_range(first, last)
            case ast.BinOp(left, operation, right) if type(operation) in _OPERATORS:
                return _OPERATORS[type(operation)](evaluate_node(left), evaluate_node(right))
            case ast.Call(ast.Name("SUM"), arguments):
                return sum(map(evaluate_node, arguments))
        raise ValueError("unsupported expression")

    if len(formula) > _MAX_FORMULA_LENGTH:
        return False
    tolerance = 0.0
    try:
        match root := ast.parse(formula.replace("$", "").replace(":", "|"), mode="eval").body:
            case ast.Call(ast.Name("ROUND"), [argument, ast.Constant(int() as decimals)]):
                root, tolerance = argument, 10.0**-decimals
        difference = abs(evaluate_node(root) - float(result.value))
    except (SyntaxError, ValueError, ArithmeticError):
        return False
    # An export library may store the result in cents, or a large one as a whole number.
    is_large_integer = result.value == int(result.value) and abs(result.value) >= 100
    return difference > max(tolerance, 0.5 if is_large_integer else 0.01)
