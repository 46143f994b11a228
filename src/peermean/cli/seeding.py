"""`peermean roster seed` and `finish`: the second round of a founding with `--allow-absent`."""

from pathlib import Path
from typing import Annotated

import typer

from peermean.alliance.approvals import Approval
from peermean.alliance.member_directory import MemberDirectory
from peermean.alliance.seeding import SeedRequest, finish_roster
from peermean.cli.common import DEFAULT_CONFIG_FILE, ConfigOption
from peermean.cli.roster import write_roster
from peermean.documents import load_document, save_document
from peermean.membership.roster_directory import get_roster_path

RequestArgument = Annotated[Path, typer.Argument(metavar="REQUEST", help="From `roster assemble`.")]


def sign_graph_seed(
    request_file: RequestArgument,
    replaces_earlier: Annotated[
        bool, typer.Option("--replace", help="The request that you signed before was abandoned.")
    ] = False,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
) -> None:
    """As a seed signer, check that the draft has its approvals, and sign the seed of its graph."""
    member = MemberDirectory(config_file)
    seed = member.sign_seed(load_document(request_file, SeedRequest, "seed request"), replaces_earlier)
    path = request_file.with_name(f"{member.identity.name}.seed.json")
    save_document(seed, path)
    print(f"Send {path} to whoever assembles the roster.")


def finish_first_roster(
    request_file: RequestArgument,
    seed_files: Annotated[list[Path], typer.Argument(metavar="SEED...", help="From `roster seed`.")],
    output_file: Annotated[
        Path | None, typer.Option("--output", "-o", help="Default: roster-000001.json beside the request.")
    ] = None,
) -> None:
    """Combine a seed request and its signatures into roster version 1."""
    request = load_document(request_file, SeedRequest, "seed request")
    roster = finish_roster(request, [load_document(path, Approval, "seed signature") for path in seed_files])
    write_roster(roster, output_file or get_roster_path(request_file.parent, roster.version))
