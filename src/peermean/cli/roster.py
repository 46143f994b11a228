"""`peermean roster`: draft, approve, assemble and install roster versions as files.

Only `approve`, `seed` and `install` need a member's keys. Anyone can run the others.
"""

import re
import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from peermean.alliance.approvals import Approval, assemble_roster, count_required_approvals
from peermean.alliance.drafts import (
    RosterChanges,
    create_first_draft,
    create_next_draft,
    describe_changes,
    review_draft,
)
from peermean.alliance.member_directory import MemberDirectory
from peermean.alliance.seeding import create_seed_request
from peermean.api.config import load_config
from peermean.cli.common import DEFAULT_CONFIG_FILE, ConfigOption, JsonOption, print_json, print_table
from peermean.cli.proposals import approve_proposal
from peermean.cli.roster_options import (
    AddedOption,
    BoardOption,
    DegreeOption,
    ExpelledOption,
    MinimumInputsOption,
    OrganizersOption,
    PolicyOption,
    ProtocolOption,
    ReinstatedOption,
    RenewBoardOption,
    SuspendedOption,
    ThresholdOption,
    UpdatedOption,
    collect_settings,
    load_requests,
)
from peermean.documents import load_document, save_document
from peermean.errors import NotFoundError
from peermean.membership.founding import get_approval_threshold
from peermean.membership.policy import create_alliance_policy
from peermean.membership.proposals import get_board_allowance
from peermean.membership.roster import Roster, RosterDraft, load_roster, save_roster
from peermean.membership.roster_directory import (
    get_roster_path,
    load_latest_roster,
    load_roster_directory,
    repair_roster,
)

app = typer.Typer(no_args_is_help=True, help="Form the alliance and change its roster.")

DEFAULT_DRAFT_FILE = Path("draft.json")

DraftArgument = Annotated[
    Path, typer.Argument(metavar="DRAFT", help="From `roster draft` or `roster amend`.")
]
DraftFileOption = Annotated[Path, typer.Option("--output", "-o", help="The draft file to write.")]
PreviousOption = Annotated[
    Path | None,
    typer.Option("--previous", help="The current roster file; default: your newest installed one."),
]


@app.command("draft")
def draft_first_roster(
    request_files: Annotated[list[Path], typer.Argument(metavar="REQUEST...", help="All join requests.")],
    alliance: Annotated[str, typer.Option(help="The alliance's name: letters, digits, . _ -")],
    organizers: OrganizersOption = None,
    degree: DegreeOption = None,
    contributor_threshold: ThresholdOption = None,
    minimum_inputs: MinimumInputsOption = None,
    board: BoardOption = None,
    protocol_version: ProtocolOption = None,
    assignments: PolicyOption = None,
    # Off, because it adds a round and admits members that may never run a node. Use it if a large alliance
    # cannot collect every approval (journal/roster.md).
    allows_absent: Annotated[
        bool, typer.Option("--allow-absent", help="Need only 75% of the approvals, and a second round.")
    ] = False,
    output_file: DraftFileOption = DEFAULT_DRAFT_FILE,
) -> None:
    """Draft roster version 1. Without --allow-absent, every member must approve it."""
    settings = collect_settings(
        organizers, board, degree, contributor_threshold, minimum_inputs, protocol_version, assignments
    )
    policy = create_alliance_policy(settings)
    draft = create_first_draft(alliance, load_requests(request_files), policy, allows_absent)
    save_document(draft, output_file)
    _print_draft(draft, None)
    print(f"Send {output_file} to every member for `peermean roster approve`.")


@app.command("amend")
def draft_next_roster(
    added: AddedOption = None,
    updated: UpdatedOption = None,
    suspended: SuspendedOption = None,
    reinstated: ReinstatedOption = None,
    expelled: ExpelledOption = None,
    organizers: OrganizersOption = None,
    degree: DegreeOption = None,
    contributor_threshold: ThresholdOption = None,
    minimum_inputs: MinimumInputsOption = None,
    board: BoardOption = None,
    renews_board: RenewBoardOption = False,
    protocol_version: ProtocolOption = None,
    assignments: PolicyOption = None,
    seed_signers: Annotated[
        list[str] | None,
        typer.Option(
            "--seed-signer", metavar="NAME", help="One of 3 members whose approvals seed the graph."
        ),
    ] = None,
    previous_file: PreviousOption = None,
    output_file: DraftFileOption = DEFAULT_DRAFT_FILE,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
) -> None:
    """Draft the next version as a file, for when `propose` cannot be used. It has the same options."""
    previous = _load_current_roster(previous_file, config_file)
    changes = RosterChanges(
        added=load_requests(added),
        updated=load_requests(updated),
        suspended=suspended or (),
        reinstated=reinstated or (),
        expelled=expelled or (),
        policy=collect_settings(
            organizers, board, degree, contributor_threshold, minimum_inputs, protocol_version, assignments
        ),
        renews_board=renews_board,
    )
    draft = create_next_draft(previous, changes, seed_signers or ())
    save_document(draft, output_file)
    _print_draft(draft, previous)
    print(f"Send {output_file} to the members of version {previous.version} for `peermean roster approve`.")


@app.command("approve")
def approve_draft(
    subject: Annotated[
        str,
        typer.Argument(metavar="ID|DRAFT", help="From `roster pending`, or a file from `draft` or `amend`."),
    ],
    is_confirmed: Annotated[bool, typer.Option("--yes", "-y", help="Do not ask for confirmation.")] = False,
    replaces_earlier: Annotated[
        bool, typer.Option("--replace", help="The draft that you approved for this version was abandoned.")
    ] = False,
    output_file: Annotated[
        Path | None, typer.Option("--output", "-o", help="Default: NAME.approval.json beside the draft.")
    ] = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
) -> None:
    """Show what a proposal or a draft changes, and sign it."""
    draft_file = Path(subject)
    if re.fullmatch("[0-9a-f]+", subject) and not draft_file.exists():
        approve_proposal(subject, is_confirmed, config_file)
        return
    member = MemberDirectory(config_file)
    draft, previous = load_document(draft_file, RosterDraft, "roster draft"), member.load_latest_roster()
    review_draft(draft, previous)
    _print_draft(draft, previous)
    if not is_confirmed:
        typer.confirm(f"Approve this draft as {member.identity.name}?", abort=True)
    path = output_file or draft_file.with_name(f"{member.identity.name}.approval.json")
    save_document(member.approve_draft(draft, replaces_earlier), path)
    print(f"Send {path} to whoever assembles the roster.")


@app.command("assemble")
def assemble_approved_roster(
    draft_file: DraftArgument,
    approval_files: Annotated[list[Path], typer.Argument(metavar="APPROVAL...", help="The approvals.")],
    previous_file: PreviousOption = None,
    output_file: Annotated[
        Path | None, typer.Option("--output", "-o", help="Default: roster-VERSION.json beside the draft.")
    ] = None,
    skipped_names: Annotated[
        list[str] | None,
        typer.Option(
            "--skip-signer", metavar="NAME", help="With --allow-absent: not a seed signer. Repeatable."
        ),
    ] = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
) -> None:
    """Combine a draft and its approvals into a roster, and derive the graph from them."""
    draft = load_document(draft_file, RosterDraft, "roster draft")
    previous = None if draft.version == 1 else _load_current_roster(previous_file, config_file)
    approvals = [load_document(path, Approval, "approval") for path in approval_files]
    if draft.has_seed_committee:
        request = create_seed_request(draft, approvals, skipped_names or ())
        path = output_file or draft_file.with_name("seed-request.json")
        save_document(request, path)
        print(f"{len(request.approvers)} of {len(draft.members)} members have approved.")
        print(f"Send {path} for `peermean roster seed` to: {' '.join(request.seed_signers)}")
        return
    roster, ignored_names = assemble_roster(draft, approvals, previous)
    for name in ignored_names:
        print(f"warning: ignored the approval of {name!r}: invalid or for another draft", file=sys.stderr)
    write_roster(roster, output_file or get_roster_path(draft_file.parent, roster.version))


def write_roster(roster: Roster, path: Path) -> None:
    save_roster(roster, path)
    print(describe_roster(roster))
    print(f"Send {path} to every member for `peermean roster install`.")


@app.command("install")
def install_rosters(
    roster_files: Annotated[list[Path], typer.Argument(metavar="ROSTER...", help="The next versions.")],
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
) -> None:
    """Verify roster versions and add them to your node. A running node adopts them within seconds."""
    member = MemberDirectory(config_file)
    rosters: list[Roster] = []
    for roster in sorted(map(load_roster, roster_files), key=lambda item: -item.version):
        if repair_roster(member.config.roster_directory, roster):
            print(f"Installed: {describe_roster(roster)}")
        else:
            rosters.insert(0, roster)
    installed = load_roster_directory(member.config.roster_directory)
    first_version = installed[0].version if installed else 0
    # The chain grows in both directions, so the versions nearest to its first one come first.
    for roster in sorted(rosters, key=lambda item: abs(item.version - first_version)):
        installation = member.install_roster(roster)
        print(f"{'Installed' if installation.is_new else 'Already installed'}: {describe_roster(roster)}")
        if installation.is_key_rotated:
            print("Your new key is now in effect. Back up the key file.")
        elif not installation.is_listed:
            print(
                f"warning: the newest roster does not list {member.identity.name} with your key",
                file=sys.stderr,
            )


@app.command("export")
def export_roster(
    version: Annotated[int | None, typer.Argument(help="Default: your newest installed version.")] = None,
    output_file: Annotated[
        Path | None, typer.Option("--output", "-o", help="Default: roster-VERSION.json.")
    ] = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
) -> None:
    """Write a whole roster version. A file in the roster directory may hold only the changes."""
    directory = load_config(config_file).roster_directory
    roster = _load_current_roster(
        None if version is None else get_roster_path(directory, version), config_file
    )
    path = output_file or get_roster_path(Path(), roster.version)
    save_roster(roster, path)
    print(f"Wrote {path}: {describe_roster(roster)}")


@app.command("show")
def show_roster(
    roster_file: Annotated[
        Path | None, typer.Argument(metavar="[ROSTER]", help="Default: your newest installed roster.")
    ] = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Show a roster's policy, members, key fingerprints and neighbors."""
    roster = _load_current_roster(roster_file, config_file)
    members = [
        {
            "name": member.name,
            "address": member.address,
            "fingerprint": member.compute_fingerprint(),
            "neighbors": [roster.members[index].name for index in neighbors],
        }
        for member, neighbors in zip(roster.members, roster.neighbors, strict=True)
    ]
    suspended_names = [member.name for member in roster.draft.list_suspended_records()]
    light_names = [member.name for member in roster.light_members]
    if as_json:
        header = {"alliance": roster.draft.alliance, "version": roster.version, "id": roster.roster_id.hex()}
        settings = roster.policy.list_settings()
        print_json(
            {
                **header,
                "policy": settings,
                "members": members,
                "light_members": light_names,
                "suspended": suspended_names,
            }
        )
        return
    policy = roster.policy
    print(describe_roster(roster))
    print(
        f"Degree {policy.degree}, contributor threshold {policy.contributor_threshold}, "
        f"minimum inputs {policy.minimum_inputs}, protocol version {roster.protocol.version}"
    )
    settings = msgspec.structs.asdict(policy.session_policy) | msgspec.structs.asdict(policy.organizer_limits)
    print(f"Sessions: {', '.join(f'{name}={value}' for name, value in settings.items())}")
    print(f"Organizers: {', '.join(policy.organizers)}")
    if (membership := policy.membership_policy).board:
        counts, limits = roster.draft.get_extension().board_change_counts, get_board_allowance(roster)
        print(
            f"Board: {membership.board_quorum} of {', '.join(membership.board)}; "
            f"{membership.board_veto_count} vetoes within {membership.board_veto_hours:g} hours stop it; "
            f"it has changed {counts[0]} of {limits[0]} full and {counts[1]} of {limits[1]} light members"
        )
    if light_names:
        print(f"Light members: {len(light_names)}, with light_liar_share={membership.light_liar_share:g}")
    print(f"Suspended: {', '.join(suspended_names) or 'none'}\n")
    rows = [
        (row["name"], row["address"], row["fingerprint"], " ".join(row["neighbors"] or ())) for row in members
    ]
    rows += [
        (member.name, "light member", member.compute_fingerprint(), "") for member in roster.light_members
    ]
    print_table(("name", "address", "fingerprint", "neighbors"), rows)


def _load_current_roster(roster_file: Path | None, config_file: Path) -> Roster:
    if roster_file is not None:
        return load_roster(roster_file)
    directory = load_config(config_file).roster_directory
    if (roster := load_latest_roster(directory)) is None:
        raise NotFoundError(f"no roster is installed in {directory}")
    return roster


def describe_roster(roster: Roster) -> str:
    return (
        f"{roster.draft.alliance}, roster version {roster.version}, {roster.member_count} members, "
        f"id {roster.roster_id.hex()[:32]}"
    )


def _print_draft(draft: RosterDraft, previous: Roster | None) -> None:
    print(f"Draft {draft.compute_statement().hex()[:32]} for version {draft.version} of {draft.alliance}:")
    for line in describe_changes(previous, draft):
        print(f"  {line}")
    if draft.has_seed_committee:
        print(f"It needs {get_approval_threshold(len(draft.members))} approvals, then seed signatures.")
    elif previous is not None:
        required_count = count_required_approvals(draft, previous)
        print(f"It needs {required_count} approvals, including those of {', '.join(draft.seed_signers)}.")
