"""Recalculates arithmetic over a sheet's cells, to detect a stale result after a program edits them."""

import ast
import math
import operator
from collections.abc import Callable, Mapping, Sequence
from statistics import fmean

from openpyxl.utils.cell import coordinate_to_tuple

from peermean.files.readers.cells import Cell, Number

_MAX_FORMULA_LENGTH = 200
_OPERATORS: dict[type[ast.operator], Callable[[float, float], float]] = {
    ast.Add: operator.add,
    ast.Sub: operator.sub,
    ast.Mult: operator.mul,
    ast.Div: operator.truediv,
}
_FUNCTIONS: dict[str, Callable[[list[float]], float]] = {
    "SUM": sum,
    "MIN": min,
    "MAX": max,
    "PRODUCT": math.prod,
    "AVERAGE": fmean,
    "ABS": lambda values: abs(sum(values)),
}
_COMPARISONS = {ast.Lt: operator.lt, ast.LtE: operator.le, ast.Gt: operator.gt, ast.GtE: operator.ge}


def is_result_stale(formula: str, result: Number, rows: Mapping[int, Sequence[Cell]]) -> bool:
    """Return True unless `formula`, evaluated over the cells in `rows`, confirms `result`."""

    def list_operands(first: str, last: str) -> list[float]:
        (row_number, start), (last_row_number, end) = coordinate_to_tuple(first), coordinate_to_tuple(last)
        if row_number != last_row_number or row_number not in rows:
            raise ValueError(f"{first}:{last} is not within one known row")
        operands = [cell for cell in rows[row_number][start - 1 : end] if cell != ""]
        numbers = [float(cell.value) for cell in operands if isinstance(cell, Number)]
        if len(numbers) < len(operands):
            raise ValueError(f"{first}:{last} has text")
        return numbers

    def evaluate_argument(node: ast.expr) -> list[float]:
        match node:
            case ast.Name(reference):
                return list_operands(reference, reference)
            case ast.BinOp(ast.Name(first), ast.BitOr(), ast.Name(last)):
                return list_operands(first, last)
        return [evaluate_node(node)]

    def evaluate_node(node: ast.expr) -> float:
        match node:
            case ast.Constant(int() | float() as value):
                return float(value)
            case ast.Name():
                return sum(evaluate_argument(node))
            case ast.BinOp(left, operation, right) if type(operation) in _OPERATORS:
                return _OPERATORS[type(operation)](evaluate_node(left), evaluate_node(right))
            case ast.UnaryOp(ast.USub() | ast.UAdd() as sign, operand):
                return evaluate_node(operand) * (-1 if isinstance(sign, ast.USub) else 1)
            case ast.Call(ast.Name("IFERROR"), [argument, _]):
                return evaluate_node(argument)
            case ast.Call(ast.Name("IF"), [ast.Compare(left, [comparison], [right]), if_true, if_false]) if (
                type(comparison) in _COMPARISONS
            ):
                is_true = _COMPARISONS[type(comparison)](evaluate_node(left), evaluate_node(right))
                return evaluate_node(if_true if is_true else if_false)
            case ast.Call(ast.Name(name), arguments) if name in _FUNCTIONS:
                return _FUNCTIONS[name]([value for item in arguments for value in evaluate_argument(item)])
        raise ValueError("unsupported expression")

    if len(formula) > _MAX_FORMULA_LENGTH:
        return True
    tolerance = 0.0
    try:
        match root := ast.parse(
            formula.replace("$", "").replace("%", "/100").replace(":", "|"), mode="eval"
        ).body:
            case ast.Call(
                ast.Name("ROUND" | "ROUNDUP" | "ROUNDDOWN" | "TRUNC"),
                [argument, ast.Constant(int() as decimals)],
            ):
                root, tolerance = argument, 10.0**-decimals
        difference = abs(evaluate_node(root) - float(result.value))
    except (SyntaxError, ValueError, ArithmeticError):
        return True
    # An export library may store the result in cents, or a large one as a whole number.
    is_large_integer = result.value == int(result.value) and abs(result.value) >= 100
    return difference > max(tolerance, 0.5 if is_large_integer else 0.01)
