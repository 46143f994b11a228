"""`peermean init`, `join` and `peermean member`: a member's keys and its requests to the alliance."""

import math
import sys
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from peermean.alliance.joining import join_alliance
from peermean.alliance.member_directory import MemberDirectory, create_light_member, create_member
from peermean.api.config import CONFIG_FILE_NAME, DEFAULT_API_ADDRESS
from peermean.api.proposals import ProposalRequest
from peermean.cli.common import (
    DEFAULT_CONFIG_FILE,
    ConfigOption,
    ExitCode,
    JsonOption,
    escape_text,
    print_json,
)
from peermean.cli.proposals import send_proposal
from peermean.cli.roster import describe_roster
from peermean.client import Client
from peermean.documents import load_document, save_document
from peermean.errors import ConflictError, ForbiddenError, InvalidInputError, UnavailableError
from peermean.membership.identity import Identity
from peermean.membership.invitations import Invitation
from peermean.membership.member import Member, Record

app = typer.Typer(no_args_is_help=True, help="Request a change of your own roster record.")

AddressOption = Annotated[
    str | None, typer.Option(metavar="HOST:PORT", help="The public address that other members dial.")
]
OutboundOnlyOption = Annotated[
    bool, typer.Option("--outbound-only", help="The node accepts no connections, as behind NAT.")
]
LightOption = Annotated[bool, typer.Option("--light", help="The member runs no node.")]
RequestFileOption = Annotated[
    Path | None, typer.Option("--output", "-o", help="Default: NAME.request.json beside the configuration.")
]
DirectoryOption = Annotated[Path, typer.Option(help="Receives the keys, configuration and state.")]
ListenAddressOption = Annotated[
    str | None, typer.Option(metavar="HOST:PORT", help="Default: all interfaces, the port of --address.")
]
ApiAddressOption = Annotated[str, typer.Option(metavar="HOST:PORT", help="For your own API and dashboard.")]
ProposeOption = Annotated[
    bool, typer.Option("--propose", help="Propose the request over the network instead of writing it.")
]


def initialize_member(
    name: Annotated[str, typer.Argument(help="The member's name in the roster: letters, digits, . _ -")],
    address: AddressOption = None,
    is_outbound_only: OutboundOnlyOption = False,
    is_light: LightOption = False,
    directory: DirectoryOption = Path(),
    listen_address: ListenAddressOption = None,
    api_address: ApiAddressOption = DEFAULT_API_ADDRESS,
    as_json: JsonOption = False,
) -> None:
    """Create a member's keys, node configuration and join request."""
    _check_address_options(address, is_outbound_only, is_light)
    request = _create_member(directory, name, is_light, address, listen_address, api_address)
    _publish_request(request, directory, None, as_json)


def join_by_invitation(
    invitation_text: Annotated[str, typer.Argument(metavar="INVITATION", help="From `roster invite`.")],
    address: AddressOption = None,
    is_outbound_only: OutboundOnlyOption = False,
    is_light: LightOption = False,
    directory: DirectoryOption = Path(),
    listen_address: ListenAddressOption = None,
    api_address: ApiAddressOption = DEFAULT_API_ADDRESS,
    timeout_seconds: Annotated[
        float, typer.Option("--timeout", min=0, help="Seconds to wait for the approvals.")
    ] = math.inf,
) -> None:
    """Create a member, request its admission, and install the roster. Run it again to continue waiting."""
    invitation = Invitation.from_text(invitation_text)
    config_file, request_file = directory / CONFIG_FILE_NAME, directory / f"{invitation.name}.request.json"
    if not config_file.exists():
        _check_address_options(address, is_outbound_only, is_light)
        request = _create_member(directory, invitation.name, is_light, address, listen_address, api_address)
        save_document(request, request_file)
    member = MemberDirectory(config_file)
    if member.identity.name != invitation.name:
        raise ConflictError(
            f"{directory} belongs to {member.identity.name}; the invitation is for {invitation.name}"
        )
    for name, value, default in (
        ("listen_address", listen_address, None),
        ("api_address", api_address, DEFAULT_API_ADDRESS),
    ):
        if not member.config.light and value not in (default, stored := getattr(member.config, name)):
            print(f"warning: {config_file} keeps {name} {stored}; edit it to use {value}", file=sys.stderr)
    if member.config.light:
        _check_address_options(address, is_outbound_only, is_light=True)
        request = member.identity.describe_light_member()
    elif is_light:
        raise ConflictError(f"{directory} belongs to a member with a node; join in an empty directory")
    elif address is not None or is_outbound_only:
        _check_address_options(address, is_outbound_only)
        request = member.create_request(address)
    else:
        request = load_document(request_file, Member, "join request")
    print(f"Key fingerprint of {request.name}: {request.compute_fingerprint()}", flush=True)
    roster = join_alliance(
        member,
        invitation,
        request,
        timeout_seconds,
        lambda text: print(f"Waiting: {escape_text(text)}", flush=True),
    )
    if roster is None:
        print("Run the same command again to continue waiting.")
        raise typer.Exit(ExitCode.TIMEOUT)
    print(f"Installed: {describe_roster(roster)}")
    if member.config.light:
        _prepare_light_member(config_file)
    next_step = (
        "run `peermean session list`" if member.config.light else "start your node with `peermean node run`"
    )
    print(f"Compare that id with another member's, and {next_step}.")


@app.command("request")
def create_request(
    address: AddressOption = None,
    is_outbound_only: OutboundOnlyOption = False,
    is_proposed: ProposeOption = False,
    output_file: RequestFileOption = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Write a request with another address. Adjust listen_address in the configuration yourself."""
    _check_address_options(address, is_outbound_only)
    request = MemberDirectory(config_file).create_request(address)
    _publish_update(request, is_proposed, output_file, config_file, as_json)


@app.command("rotate-key")
def rotate_key(
    is_proposed: ProposeOption = False,
    output_file: RequestFileOption = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Generate new keys and their request. The current keys stay in use until a roster lists the new ones."""
    _publish_update(MemberDirectory(config_file).rotate_key(), is_proposed, output_file, config_file, as_json)


def _prepare_light_member(config_file: Path) -> None:
    """Compile the kernels and cache the verified roster, so that no session command waits for that."""
    with Client.from_config(config_file) as client, suppress(UnavailableError, ForbiddenError):
        client.get_node()  # The gateways may not have installed the version yet.


def _create_member(
    directory: Path,
    name: str,
    is_light: bool,
    address: str | None,
    listen_address: str | None,
    api_address: str,
) -> Record:
    if is_light:
        return create_light_member(directory, Identity.generate(name))
    return create_member(directory, name, address, listen_address, api_address)


def _check_address_options(address: str | None, is_outbound_only: bool, is_light: bool = False) -> None:
    if is_light and (address is not None or is_outbound_only):
        raise InvalidInputError("a light member takes neither --address nor --outbound-only")
    if not is_light and (address is None) != is_outbound_only:
        raise InvalidInputError("give either --address HOST:PORT or --outbound-only")


def _publish_update(
    request: Record, is_proposed: bool, output_file: Path | None, config_file: Path, as_json: bool
) -> None:
    if is_proposed:
        send_proposal(ProposalRequest(update=[msgspec.to_builtins(request)]), config_file, as_json)
    else:
        _publish_request(request, config_file.parent, output_file, as_json)


def _publish_request(request: Record, directory: Path, output_file: Path | None, as_json: bool) -> None:
    path = output_file or directory / f"{request.name}.request.json"
    save_document(request, path)
    if as_json:
        print_json({"name": request.name, "fingerprint": request.compute_fingerprint(), "request_file": path})
        return
    print(f"Key fingerprint of {request.name}: {request.compute_fingerprint()}")
    print(f"Send {path} to whoever drafts the roster. It holds no secret.")
