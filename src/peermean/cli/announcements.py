"""`peermean session create`: announce a session from a document, a spreadsheet or an earlier session."""

import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from peermean.api.documents import AnnouncementQuery
from peermean.cli.common import DEFAULT_CONFIG_FILE, ConfigOption, JsonOption, escape_text, print_json
from peermean.cli.sessions import resolve_session_id
from peermean.client import Client
from peermean.errors import InvalidInputError
from peermean.files.options import ReadOptions

_SPREADSHEET = "Reading a spreadsheet"


def create_session(
    file: Annotated[
        Path | None,
        typer.Argument(help="A JSON session document, or CSV or xlsx with the columns lane, min and max."),
    ] = None,
    topic: Annotated[str | None, typer.Option(help="The same in every period.")] = None,
    period: Annotated[str | None, typer.Option(help="Such as 2027-01.")] = None,
    closes_at: Annotated[str | None, typer.Option(help="ISO 8601 time at which submissions end.")] = None,
    statistics: Annotated[str | None, typer.Option(help="Comma-separated; default: mean.")] = None,
    decimals: Annotated[int | None, typer.Option(help="Decimal places of a cost; default: 2.")] = None,
    max_volume: Annotated[int | None, typer.Option(help="The cap on a volume.")] = None,
    mode: Annotated[str | None, typer.Option(help="protected or exact.")] = None,
    grace_seconds: Annotated[
        float | None, typer.Option(help="Time for pending inputs at the close, up to 20; default: 0.")
    ] = None,
    attributes: Annotated[
        str | None,
        typer.Option(
            help="Comma-separated columns to publish. Default: a spreadsheet's miles, km and equipment; "
            "all attributes of a document or a copied session."
        ),
    ] = None,
    sheet: Annotated[str | None, typer.Option(help="The worksheet.", rich_help_panel=_SPREADSHEET)] = None,
    decimal_separator: Annotated[
        str | None, typer.Option(help="By default inferred.", rich_help_panel=_SPREADSHEET)
    ] = None,
    objective: Annotated[
        str | None, typer.Option(help="Joint prices: quadratic, curve, profit or none.")
    ] = None,
    below_cost_penalty: Annotated[float | None, typer.Option(help="For a quadratic objective.")] = None,
    max_slope: Annotated[float | None, typer.Option(help="For a curve objective.")] = None,
    pass_count: Annotated[int | None, typer.Option(help="For a profit objective: 1 to 30 passes.")] = None,
    pass_seconds: Annotated[float | None, typer.Option(help="How long a pass awaits absent members.")] = None,
    copy_from: Annotated[
        str | None, typer.Option(metavar="SESSION", help="Copy this session. FILE then replaces its lanes.")
    ] = None,
    currency: Annotated[str | None, typer.Option(help="The ISO 4217 code of all costs, such as USD.")] = None,
    cost_includes: Annotated[
        str | None, typer.Option(help="What a cost must contain, such as 'linehaul and fuel, no tolls'.")
    ] = None,
    allow_repeat: Annotated[
        bool, typer.Option("--allow-repeat", help="Announce it although the period has an open session.")
    ] = False,
    locations_file: Annotated[
        Path | None,
        typer.Option(
            "--locations",
            exists=True,
            dir_okay=False,
            help="CSV or xlsx with the columns location and market, so that ZIP codes and towns match lanes.",
        ),
    ] = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Announce a session and print its id. Only an organizer can. Options replace a document's fields."""
    if file is None and copy_from is None:
        raise typer.BadParameter("pass FILE or --copy-from")
    values = (
        topic,
        period,
        closes_at,
        statistics,
        decimals,
        max_volume,
        mode,
        grace_seconds,
        attributes,
        sheet,
        decimal_separator,
        objective,
        below_cost_penalty,
        max_slope,
        copy_from,
        currency,
        cost_includes,
        pass_count,
        pass_seconds,
        allow_repeat,
    )
    try:
        query = msgspec.convert(
            dict(zip(AnnouncementQuery.__struct_fields__, values, strict=True)), AnnouncementQuery
        )
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid option: {error}") from error
    with Client.from_config(config_file) as client:
        if copy_from is not None:
            query = msgspec.structs.replace(query, copy_from=resolve_session_id(client, copy_from))
        source: Path | bytes = file or b""
        if locations_file is not None:
            source, query = _add_markets(file, locations_file, query)
        session = client.get_session(client.create_session_from_file(source, query))
    if session.status != "open":
        note = f"{session.topic} {session.period} was already announced and is {session.status}"
        print(escape_text(f"note: {note}; for a new session, set --period"), file=sys.stderr)
    if as_json:
        print_json({"id": session.id})
    else:
        print(session.id)


def _add_markets(
    file: Path | None, locations_file: Path, query: AnnouncementQuery
) -> tuple[bytes, AnnouncementQuery]:
    """A request has one body, so return a JSON document with both files, and the remaining `query`."""
    from peermean.files.catalogs import is_session_document, read_catalog, split_names  # They load numpy.
    from peermean.files.markets import read_markets
    from peermean.statistics.spec import load_spec_document

    try:
        data, markets = file.read_bytes() if file else b"{}", read_markets(locations_file.read_bytes())
    except OSError as error:
        raise InvalidInputError(f"cannot read {error.filename}: {error.strerror}") from error
    if is_session_document(data):
        document = load_spec_document(data)
    else:
        names = None if query.attributes is None else split_names(query.attributes)
        options = ReadOptions(sheet=query.sheet, decimal_separator=query.decimal_separator)
        document = {"lanes": read_catalog(data, names, options, query.currency)}
        query = msgspec.structs.replace(query, attributes=None, sheet=None, decimal_separator=None)
    return msgspec.json.encode(document | {"markets": markets}), query
