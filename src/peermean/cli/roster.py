"""`peermean roster`: draft, approve, assemble and install roster versions.

Only `approve`, `seed` and `install` need a member's keys. Anyone can run the others.
"""

import sys
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from peermean.alliance.approvals import Approval, assemble_roster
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
from peermean.documents import load_document, save_document
from peermean.errors import NotFoundError
from peermean.membership.founding import get_approval_threshold
from peermean.membership.member import Member
from peermean.membership.policy import SessionPolicy, update_session_policy
from peermean.membership.roster import Policy, Roster, RosterDraft, load_roster, save_roster
from peermean.membership.roster_directory import get_roster_path, load_roster_directory, repair_roster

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
OrganizersOption = Annotated[
    list[str] | None,
    typer.Option("--organizer", metavar="NAME", help="A member that may announce sessions. Repeatable."),
]
DegreeOption = Annotated[int | None, typer.Option(help="Neighbors per member; initially 8.")]
ThresholdOption = Annotated[
    int | None, typer.Option(help="Fewest contributors of a published lane; initially 5.")
]
MinimumInputsOption = Annotated[int | None, typer.Option(help="Fewest inputs of a session; initially 5.")]
SessionPolicyOption = Annotated[
    list[str] | None,
    typer.Option(
        "--policy",
        metavar="NAME=VALUE",
        help=f"A limit on sessions: {', '.join(SessionPolicy.__struct_fields__)}. Repeatable.",
    ),
]


@app.command("draft")
def draft_first_roster(
    request_files: Annotated[list[Path], typer.Argument(metavar="REQUEST...", help="All join requests.")],
    alliance: Annotated[str, typer.Option(help="The alliance's name: letters, digits, . _ -")],
    organizers: OrganizersOption = None,
    degree: DegreeOption = None,
    contributor_threshold: ThresholdOption = None,
    minimum_inputs: MinimumInputsOption = None,
    assignments: SessionPolicyOption = None,
    # Off, because it adds a round and admits members that may never run a node. Use it if a large alliance
    # cannot collect every approval (journal/roster.md).
    allows_absent: Annotated[
        bool, typer.Option("--allow-absent", help="Need only 75% of the approvals, and a second round.")
    ] = False,
    output_file: DraftFileOption = DEFAULT_DRAFT_FILE,
) -> None:
    """Draft roster version 1. Without --allow-absent, every member must approve it."""
    settings = _collect_policy(organizers, degree, contributor_threshold, minimum_inputs)
    settings["sessions"] = update_session_policy(SessionPolicy(), assignments or [])
    draft = create_first_draft(alliance, _load_requests(request_files), Policy(**settings), allows_absent)
    save_document(draft, output_file)
    _print_draft(draft, None)
    print(f"Send {output_file} to every member for `peermean roster approve`.")


@app.command("amend")
def draft_next_roster(
    added: Annotated[
        list[Path] | None, typer.Option("--add", metavar="REQUEST", help="Add a member.")
    ] = None,
    updated: Annotated[
        list[Path] | None, typer.Option("--update", metavar="REQUEST", help="Accept a new key or address.")
    ] = None,
    suspended: Annotated[
        list[str] | None, typer.Option("--suspend", metavar="NAME", help="Remove a member until reinstated.")
    ] = None,
    reinstated: Annotated[
        list[str] | None, typer.Option("--reinstate", metavar="NAME", help="End a suspension.")
    ] = None,
    expelled: Annotated[
        list[str] | None, typer.Option("--expel", metavar="NAME", help="Remove a member.")
    ] = None,
    organizers: OrganizersOption = None,
    degree: DegreeOption = None,
    contributor_threshold: ThresholdOption = None,
    minimum_inputs: MinimumInputsOption = None,
    assignments: SessionPolicyOption = None,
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
    """Draft the next version. Membership options are repeatable; --organizer replaces the whole list."""
    previous = _load_current_roster(previous_file, config_file)
    settings = _collect_policy(organizers, degree, contributor_threshold, minimum_inputs)
    if assignments:
        settings["sessions"] = update_session_policy(previous.policy.session_policy, assignments)
    changes = RosterChanges(
        added=_load_requests(added or []),
        updated=_load_requests(updated or []),
        suspended=suspended or (),
        reinstated=reinstated or (),
        expelled=expelled or (),
        policy=settings,
    )
    draft = create_next_draft(previous, changes, seed_signers or ())
    save_document(draft, output_file)
    _print_draft(draft, previous)
    print(f"Send {output_file} to the members of version {previous.version} for `peermean roster approve`.")


@app.command("approve")
def approve_draft(
    draft_file: DraftArgument,
    is_confirmed: Annotated[bool, typer.Option("--yes", "-y", help="Do not ask for confirmation.")] = False,
    replaces_earlier: Annotated[
        bool, typer.Option("--replace", help="The draft that you approved for this version was abandoned.")
    ] = False,
    output_file: Annotated[
        Path | None, typer.Option("--output", "-o", help="Default: NAME.approval.json beside the draft.")
    ] = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
) -> None:
    """Check a draft, show what it changes, and sign it."""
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
    print(_describe_roster(roster))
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
            print(f"Installed: {_describe_roster(roster)}")
        else:
            rosters.insert(0, roster)
    installed = load_roster_directory(member.config.roster_directory)
    first_version = installed[0].version if installed else 0
    # The chain grows in both directions, so the versions nearest to its first one come first.
    for roster in sorted(rosters, key=lambda item: abs(item.version - first_version)):
        installation = member.install_roster(roster)
        print(f"{'Installed' if installation.is_new else 'Already installed'}: {_describe_roster(roster)}")
        if installation.is_key_rotated:
            print("Your new key is now in effect. Back up the key file.")
        elif not installation.is_listed:
            print(
                f"warning: the newest roster does not list {member.identity.name} with your key",
                file=sys.stderr,
            )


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
    suspended_names = [member.name for member in roster.draft.suspended]
    if as_json:
        header = {"alliance": roster.draft.alliance, "version": roster.version, "id": roster.roster_id.hex()}
        settings = roster.policy.list_settings()
        print_json({**header, "policy": settings, "members": members, "suspended": suspended_names})
        return
    policy = roster.policy
    print(_describe_roster(roster))
    print(
        f"Degree {policy.degree}, contributor threshold {policy.contributor_threshold}, "
        f"minimum inputs {policy.minimum_inputs}"
    )
    limits = msgspec.structs.asdict(policy.session_policy)
    print(f"Sessions: {', '.join(f'{name}={value}' for name, value in limits.items())}")
    print(f"Organizers: {', '.join(policy.organizers)}")
    print(f"Suspended: {', '.join(suspended_names) or 'none'}\n")
    rows = [
        (row["name"], row["address"], row["fingerprint"], " ".join(row["neighbors"] or ())) for row in members
    ]
    print_table(("name", "address", "fingerprint", "neighbors"), rows)


def _collect_policy(
    organizers: list[str] | None,
    degree: int | None,
    contributor_threshold: int | None,
    minimum_inputs: int | None,
) -> dict[str, Any]:
    settings = {
        "organizers": tuple(sorted(set(organizers))) if organizers else None,
        "degree": degree,
        "contributor_threshold": contributor_threshold,
        "minimum_inputs": minimum_inputs,
    }
    return {name: value for name, value in settings.items() if value is not None}


def _load_requests(paths: list[Path]) -> list[Member]:
    return [load_document(path, Member, "join request") for path in paths]


def _load_current_roster(roster_file: Path | None, config_file: Path) -> Roster:
    if roster_file is not None:
        return load_roster(roster_file)
    directory = load_config(config_file).roster_directory
    rosters = load_roster_directory(directory)
    if not rosters:
        raise NotFoundError(f"no roster is installed in {directory}")
    return rosters[-1]


def _describe_roster(roster: Roster) -> str:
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
        print(f"It needs {previous.quorum} approvals, including those of {', '.join(draft.seed_signers)}.")
