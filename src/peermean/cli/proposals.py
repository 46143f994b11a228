"""`peermean roster`: propose, list, approve and veto changes through the running node."""

import sys
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from peermean.api.proposals import ProposalInfo, ProposalRequest
from peermean.cli.common import (
    DEFAULT_CONFIG_FILE,
    ConfigOption,
    ExitCode,
    JsonOption,
    escape_text,
    print_json,
)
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
from peermean.client import Client

ProposalArgument = Annotated[
    str, typer.Argument(metavar="ID", help="From `roster propose` or `roster pending`.")
]


def propose_changes(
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
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Propose and approve a change, and print its ID. --organizer and --board replace the whole list."""
    request = ProposalRequest(
        add=msgspec.to_builtins(load_requests(added)),
        update=msgspec.to_builtins(load_requests(updated)),
        suspend=suspended or [],
        reinstate=reinstated or [],
        expel=expelled or [],
        settings=collect_settings(
            organizers, board, degree, contributor_threshold, minimum_inputs, protocol_version, assignments
        ),
        renew_board=renews_board,
    )
    send_proposal(request, config_file, as_json)


def send_proposal(request: ProposalRequest, config_file: Path, as_json: bool) -> None:
    with Client.from_config(config_file) as client:
        proposal = client.propose_changes(request)
    if as_json:
        print_json(proposal)
        return
    print(_describe_proposal(proposal), file=sys.stderr)
    print(proposal.id)


def list_pending_proposals(
    config_file: ConfigOption = DEFAULT_CONFIG_FILE, as_json: JsonOption = False
) -> None:
    """List the proposals that have not applied, with their changes and approvals."""
    with Client.from_config(config_file) as client:
        proposals = [item for item in client.list_proposals() if item.status != "withdrawn"]
    if as_json:
        print_json(proposals)
    else:
        print("\n\n".join(map(_describe_proposal, proposals)) or "No proposal is pending.")


def approve_proposal(proposal_id: str, is_confirmed: bool, config_file: Path) -> None:
    with Client.from_config(config_file) as client:
        if not is_confirmed and (proposal := client.get_proposal(proposal_id)).status != "applied":
            print(_describe_proposal(proposal))
            typer.confirm("Approve this proposal? An approval is final.", abort=True)
            proposal_id = proposal.id
        print(_describe_proposal(client.approve_proposal(proposal_id)))


def veto_proposal(proposal_id: ProposalArgument, config_file: ConfigOption = DEFAULT_CONFIG_FILE) -> None:
    """Object to a proposal, so that your node does not approve it for the board. A proposer withdraws it."""
    with Client.from_config(config_file) as client:
        print(_describe_proposal(client.veto_proposal(proposal_id)))


def wait_for_proposal(
    proposal_id: ProposalArgument,
    timeout_seconds: Annotated[float, typer.Option("--timeout", min=0, help="In seconds.")] = 600,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
) -> None:
    """Wait until your node has installed the version that applies a proposal."""
    with Client.from_config(config_file) as client:
        proposal = client.wait_for_proposal(proposal_id, timeout_seconds)
    print(_describe_proposal(proposal))
    if proposal.status != "applied":
        raise typer.Exit(ExitCode.REFUSED if proposal.status == "withdrawn" else ExitCode.TIMEOUT)


def create_invitation(
    name: Annotated[str, typer.Argument(help="The new member's name: letters, digits, . _ -")],
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Print an invitation for `peermean join`. When it is used, your node proposes to add the member."""
    with Client.from_config(config_file) as client:
        created = client.create_invitation(name)
    if as_json:
        print_json(created)
        return
    print(
        f"Send this to {name} in private. It is valid until {_format_time(created.expires_at)}.",
        file=sys.stderr,
    )
    print(created.invitation)


def _describe_proposal(proposal: ProposalInfo) -> str:
    if proposal.status == "applied":
        return f"{proposal.id}  applied in roster version {proposal.roster_version}"
    lines = [f"{proposal.id}  {proposal.status}, proposed by {proposal.proposer}"]
    lines += [f"  {change}" for change in proposal.changes]
    if proposal.reason is not None:
        lines.append(f"It does not apply now: {proposal.reason}")
    own_verdict = f"; you have {proposal.own_verdict} it" if proposal.own_verdict else ""
    lines.append(f"Approvals: {proposal.approval_count} of the {proposal.quorum} needed{own_verdict}.")
    if proposal.vetoes:
        lines.append(f"Vetoes: {', '.join(proposal.vetoes)}.")
    if proposal.status == "pending" and proposal.authority == "own-key":
        lines.append("The nodes approve a member's own new key by themselves.")
    elif proposal.status == "pending" and proposal.is_activation:
        lines.append("Upgraded nodes approve it by themselves; `peermean alliance status` lists the others.")
    elif proposal.status == "pending" and proposal.veto_period_ends_at is not None:
        end_time = _format_time(proposal.veto_period_ends_at)
        lines.append(f"The board has approved it. The nodes follow at {end_time}, unless it is vetoed.")
    elif proposal.status == "pending" and proposal.authority == "board":
        lines.append(
            f"The board may decide it, and has given {proposal.board_approval_count} "
            f"of {proposal.board_threshold} approvals."
        )
    return escape_text("\n".join(lines))


def _format_time(unix_seconds: float) -> str:
    return f"{datetime.fromtimestamp(unix_seconds, UTC):%Y-%m-%d %H:%M} UTC"
