"""Options, output and exit codes that the commands share."""

import json
import sys
from collections.abc import Iterable, Sequence
from enum import IntEnum
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from peermean.api.config import CONFIG_FILE_NAME
from peermean.errors import InvalidInputError

DEFAULT_CONFIG_FILE = Path(CONFIG_FILE_NAME)

ConfigOption = Annotated[
    Path, typer.Option("--config", "-c", envvar="PEERMEAN_CONFIG", help="The node's configuration file.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON instead of text.")]


class ExitCode(IntEnum):
    """The process exit codes, as listed in docs/cli.md."""

    SUCCESS = 0
    FAILURE = 1
    USAGE = 2
    INVALID_INPUT = 3
    NOT_FOUND = 4
    FORBIDDEN = 5
    CONFLICT = 6
    LIMIT_EXCEEDED = 7
    UNAVAILABLE = 8
    REFUSED = 9
    TIMEOUT = 10


def print_json(document: object) -> None:
    """Print `document`, which may contain Structs, dataclasses and paths, as JSON."""
    print(json.dumps(msgspec.to_builtins(document, enc_hook=str), indent=2))


def print_table(columns: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns, with numbers to the right. It stays fast for 20,000 rows."""
    rows = list(rows)
    texts = [list(columns), *([_format_cell(value) for value in row] for row in rows)]
    indexes = range(len(columns))
    widths = [max(len(row[index]) for row in texts) for index in indexes]
    alignments = [
        ">" if any(isinstance(row[index], int | float) for row in rows) else "<" for index in indexes
    ]
    row_format = "  ".join(f"{{:{alignments[index]}{widths[index]}}}" for index in indexes)
    print("\n".join(row_format.format(*row).rstrip() for row in texts))


def escape_text(text: str) -> str:
    """Replace control characters, so that text from another member cannot drive the terminal."""
    if text.isprintable():
        return text
    return "".join(character if character.isprintable() or character == "\n" else "?" for character in text)


def write_output(data: bytes, path: Path | None) -> None:
    """Write `data` to `path`, or to stdout if that is None."""
    if path is None:
        sys.stdout.buffer.write(data)
        return
    try:
        path.write_bytes(data)
    except OSError as error:
        raise InvalidInputError(f"cannot write {path}: {error.strerror}") from error


def _format_cell(value: object) -> str:
    if isinstance(value, float):
        return f"{value:,.2f}" if abs(value) >= 10 else f"{value:.4f}"
    return "-" if value is None else escape_text(str(value))
