"""Describes how a file is read: its columns' roles, the open questions, and the flags that answer them."""

import contextlib
import os
import shlex
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

from peermean.client import Client
from peermean.errors import InvalidInputError, PeermeanError
from peermean.files.layouts import LayoutPreview, OptionValues, apply_changes, is_template
from peermean.files.options import ReadOptions


@contextlib.contextmanager
def explain_rejection(client: Client, session_id: str, file: Path, options: ReadOptions) -> Iterator[None]:
    """Append the layout of `file` to an InvalidInputError."""
    try:
        yield
    except InvalidInputError as error:
        if lines := describe_layout(client, session_id, file, options):
            raise InvalidInputError("\n".join([str(error), "", *lines])) from error
        raise


def describe_layout(client: Client, session_id: str, file: Path, options: ReadOptions) -> list[str]:
    """Return no line for a template, or if the preview fails. A pipe cannot be read again."""
    try:
        preview = client.preview_layout(session_id, file, options) if file.is_file() else None
    except PeermeanError:
        return []
    return list(list_layout_lines(preview, options)) if preview else []


def list_layout_lines(preview: LayoutPreview, requested: ReadOptions) -> Iterator[str]:
    questions = [question for question in preview.questions if question.answers or question.is_optional]
    if not preview.columns or (
        is_template([column.name.lower() for column in preview.columns]) and not questions
    ):
        return
    yield "Proposed roles of the columns:" if preview.source == "proposal" else "Roles of the columns:"
    width = max(len(column.name) for column in preview.columns)
    for column in preview.columns:
        yield f"  {column.name:<{width}}  {next(item.label for item in column.choices if item.is_selected)}"
    for question in questions:
        yield f"{'Check' if question.is_optional else 'Question'}: {question.text}"
        for answer in question.answers:
            flags = _describe_changes(preview.options, apply_changes(preview.options, answer.changes))
            yield f"  {answer.label}: {flags or 'no further flag'}"
    approvals = {name: values for name, values in requested.explicit_lists.items() if name == "approve_terms"}
    if preview.confirmation is None:
        if questions:
            yield "Run it again with these flags, and those of your answers:"
            yield f"  {_format_flags(_list_flags(preview.options | approvals))} --dry-run"
    elif preview.confirmation != preview.options:
        yield "To confirm this layout, so that the next file needs no flags, submit with:"
        yield f"  {_format_flags(_list_flags(preview.confirmation | approvals))}"


def _list_flags(options: OptionValues) -> list[tuple[str, str]]:
    """Each filter's value follows its column."""
    filters = zip(options.get("filter_column", ()), options.get("filter_value", ()), strict=True)
    flags = [
        (name, value)
        for name, values in options.items()
        if not name.startswith("filter_")
        for value in values
    ]
    return flags + [
        flag for item in filters for flag in zip(("filter_column", "filter_value"), item, strict=True)
    ]


def _describe_changes(old: OptionValues, new: OptionValues) -> str:
    added, removed = _list_flags(new), []
    for flag in _list_flags(old):
        if flag in added:
            added.remove(flag)
        else:
            removed.append(flag)
    if not removed:
        return _format_flags(added)
    return f"{_format_flags(added)} {'in place of' if added else 'without'} {_format_flags(removed)}".lstrip()


def _format_flags(flags: Sequence[tuple[str, str]]) -> str:
    arguments = [text for name, value in flags for text in (f"--{name.replace('_', '-')}", value)]
    return subprocess.list2cmdline(arguments) if os.name == "nt" else shlex.join(arguments)
