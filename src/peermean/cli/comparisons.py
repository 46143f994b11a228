"""Commands that compare the member's own costs with the benchmarks of one session or a topic's periods."""

from decimal import Decimal
from pathlib import Path
from typing import Annotated, cast

import typer

from peermean.api.documents import DEFAULT_PERIOD_COUNT, ComparisonQuery
from peermean.cli.common import DEFAULT_CONFIG_FILE, ConfigOption, JsonOption, escape_text, print_table
from peermean.cli.sessions import OutputOption, SessionArgument, resolve_session_id
from peermean.client import Client, check_not_refused
from peermean.documents import write_file_atomically
from peermean.errors import InvalidInputError
from peermean.files.reports.comparisons import Comparison, export_comparison, list_notes, tabulate_comparison
from peermean.files.reports.export import MEDIA_TYPES
from peermean.statistics.results import WITHHELD_DESCRIPTIONS, WithheldReason

StatisticOption = Annotated[str | None, typer.Option(help="The benchmark; default: the session's first.")]
FilterOption = Annotated[
    list[str] | None,
    typer.Option("--filter", help="ATTRIBUTE=VALUE, ATTRIBUTE>=NUMBER or ATTRIBUTE<=NUMBER; repeatable."),
]
PerOption = Annotated[str | None, typer.Option(help="The attribute for rates; default: miles or km.")]
LaneOption = Annotated[str | None, typer.Option(help="Only this lane.")]
OwnLanesOption = Annotated[bool, typer.Option("--own-lanes", help="Only the lanes that you submitted.")]
ShareableOption = Annotated[bool, typer.Option("--shareable", help="Omit your own costs.")]

_OMITTED_COLUMNS = ("previous_benchmark", "difference")


def compare_session(
    session: SessionArgument,
    statistic: StatisticOption = None,
    filters: FilterOption = None,
    per: PerOption = None,
    lane: LaneOption = None,
    has_only_own_lanes: OwnLanesOption = False,
    is_shareable: ShareableOption = False,
    output_file: OutputOption = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Show your costs beside a session's benchmarks, and the change since the previous period."""
    query = ComparisonQuery(statistic, filters or [], per, lane, has_only_own_lanes, not is_shareable)
    with Client.from_config(config_file) as client:
        session_id = resolve_session_id(client, session)
        check_not_refused(client.get_session(session_id))
        _write_comparison(client.get_comparison(session_id, query), output_file, as_json)


def show_history(
    topic: Annotated[str, typer.Argument(help="The topic, as in `session list`.")],
    period_count: Annotated[
        int, typer.Option("--periods", min=1, help="Number of latest periods.")
    ] = DEFAULT_PERIOD_COUNT,
    statistic: StatisticOption = None,
    filters: FilterOption = None,
    per: PerOption = None,
    lane: LaneOption = None,
    has_only_own_lanes: OwnLanesOption = False,
    is_shareable: ShareableOption = False,
    output_file: OutputOption = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Like `compare`, with one row for each period and lane of a topic."""
    query = ComparisonQuery(statistic, filters or [], per, lane, has_only_own_lanes, not is_shareable)
    with Client.from_config(config_file) as client:
        _write_comparison(client.get_history(topic, period_count, query), output_file, as_json)


def _write_comparison(comparison: Comparison, output_file: Path | None, as_json: bool) -> None:
    if output_file is not None:
        _save_comparison(comparison, output_file, "json" if as_json else output_file.suffix[1:].lower())
    elif as_json:
        print(export_comparison(comparison, "json").decode(), end="")
    else:
        header, *rows = tabulate_comparison(comparison)
        indexes = [index for index, name in enumerate(header) if name not in _OMITTED_COLUMNS]
        titles = [str(header[index]).replace("_percent", "_%") for index in indexes]
        print_table(titles, ([_format_cell(row[index], header[index]) for index in indexes] for row in rows))
        print(escape_text("\n".join(["", *list_notes(comparison)])))


def _format_cell(value: object, column: object) -> object:
    if column == "withheld_reason":
        return WITHHELD_DESCRIPTIONS.get(cast(WithheldReason, value))
    is_percent = isinstance(value, float) and str(column).endswith("_percent")
    return Decimal(f"{value:.1f}") if is_percent else value


def _save_comparison(comparison: Comparison, path: Path, file_format: str) -> None:
    """Only the owner can read a file with own costs."""
    if file_format not in MEDIA_TYPES:
        raise InvalidInputError(f"--output {path} needs the extension csv, xlsx or json")
    try:
        mode = 0o600 if comparison.has_own_costs else 0o644
        write_file_atomically(path, export_comparison(comparison, file_format), mode)
    except OSError as error:
        raise InvalidInputError(f"cannot write {path}: {error.strerror}") from error
