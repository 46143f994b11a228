"""The options with which `roster draft`, `amend` and `propose` describe members and policy."""

from pathlib import Path
from typing import Annotated, Any

import typer

from peermean.documents import load_document
from peermean.errors import InvalidInputError
from peermean.membership.member import Record, convert_record
from peermean.membership.policy import ASSIGNABLE_SETTINGS, parse_assignments
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION

AddedOption = Annotated[list[Path] | None, typer.Option("--add", metavar="REQUEST", help="Add a member.")]
UpdatedOption = Annotated[
    list[Path] | None, typer.Option("--update", metavar="REQUEST", help="Accept a new key or address.")
]
SuspendedOption = Annotated[
    list[str] | None, typer.Option("--suspend", metavar="NAME", help="Remove a member until reinstated.")
]
ReinstatedOption = Annotated[
    list[str] | None, typer.Option("--reinstate", metavar="NAME", help="End a suspension.")
]
ExpelledOption = Annotated[list[str] | None, typer.Option("--expel", metavar="NAME", help="Remove a member.")]
OrganizersOption = Annotated[
    list[str] | None,
    typer.Option("--organizer", metavar="NAME", help="A member that may announce sessions. Repeatable."),
]
DegreeOption = Annotated[int | None, typer.Option(help="Neighbors per member; initially 8.")]
ThresholdOption = Annotated[
    int | None, typer.Option(help="Fewest contributors of a published lane; initially 5.")
]
MinimumInputsOption = Annotated[int | None, typer.Option(help="Fewest inputs of a session; initially 5.")]
ProtocolOption = Annotated[
    int | None,
    typer.Option(help=f"The protocol version to run; initially the newest, {NEWEST_PROTOCOL_VERSION}."),
]
BoardOption = Annotated[
    list[str] | None,
    typer.Option("--board", metavar="NAME", help="A member of the board, or '' for no board. Repeatable."),
]
RenewBoardOption = Annotated[
    bool, typer.Option("--renew-board", help="Start the board's allowance of changes again.")
]
PolicyOption = Annotated[
    list[str] | None,
    typer.Option(
        "--policy", metavar="NAME=VALUE", help=f"A setting: {', '.join(ASSIGNABLE_SETTINGS)}. Repeatable."
    ),
]


def collect_settings(
    organizers: list[str] | None,
    board: list[str] | None,
    degree: int | None,
    contributor_threshold: int | None,
    minimum_inputs: int | None,
    protocol_version: int | None,
    assignments: list[str] | None,
) -> dict[str, Any]:
    """Return the given options as the settings of `update_policy`."""
    settings = {
        "organizers": sorted(set(organizers)) if organizers else None,
        "board": sorted(set(board) - {""}) if board else None,
        "degree": degree,
        "contributor_threshold": contributor_threshold,
        "minimum_inputs": minimum_inputs,
        "protocol_version": protocol_version,
    }
    return {name: value for name, value in settings.items() if value is not None} | parse_assignments(
        assignments or []
    )


def load_requests(paths: list[Path] | None) -> list[Record]:
    records = []
    for path in paths or ():
        request = load_document(path, dict[str, Any], "join request")
        try:
            records.append(convert_record(request))
        except InvalidInputError as error:
            raise InvalidInputError(f"{path} is {error}") from error
    return records
