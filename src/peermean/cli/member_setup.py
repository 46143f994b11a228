"""`peermean init` and `peermean member`: a member's keys and its requests to the alliance."""

from pathlib import Path
from typing import Annotated

import typer

from peermean.alliance.member_directory import MemberDirectory, create_member
from peermean.api.config import DEFAULT_API_ADDRESS
from peermean.cli.common import DEFAULT_CONFIG_FILE, ConfigOption, JsonOption, print_json
from peermean.documents import save_document
from peermean.errors import InvalidInputError
from peermean.membership.member import Member

app = typer.Typer(no_args_is_help=True, help="Request a change of your own roster record.")

AddressOption = Annotated[
    str | None, typer.Option(metavar="HOST:PORT", help="The public address that other members dial.")
]
OutboundOnlyOption = Annotated[
    bool, typer.Option("--outbound-only", help="The node accepts no connections, as behind NAT.")
]
RequestFileOption = Annotated[
    Path | None, typer.Option("--output", "-o", help="Default: NAME.request.json beside the configuration.")
]


def initialize_member(
    name: Annotated[str, typer.Argument(help="The member's name in the roster: letters, digits, . _ -")],
    address: AddressOption = None,
    is_outbound_only: OutboundOnlyOption = False,
    directory: Annotated[Path, typer.Option(help="Receives the keys, configuration and state.")] = Path(),
    listen_address: Annotated[
        str | None, typer.Option(metavar="HOST:PORT", help="Default: all interfaces, the port of --address.")
    ] = None,
    api_address: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="For your own API and dashboard.")
    ] = DEFAULT_API_ADDRESS,
    as_json: JsonOption = False,
) -> None:
    """Create a member's keys, node configuration and join request."""
    _check_address_options(address, is_outbound_only)
    request = create_member(directory, name, address, listen_address, api_address)
    _publish_request(request, directory, None, as_json)


@app.command("request")
def create_request(
    address: AddressOption = None,
    is_outbound_only: OutboundOnlyOption = False,
    output_file: RequestFileOption = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Write a request with another address. Adjust listen_address in the configuration yourself."""
    _check_address_options(address, is_outbound_only)
    request = MemberDirectory(config_file).create_request(address)
    _publish_request(request, config_file.parent, output_file, as_json)


@app.command("rotate-key")
def rotate_key(
    output_file: RequestFileOption = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Generate new keys and their request. The current keys stay in use until a roster lists the new ones."""
    _publish_request(MemberDirectory(config_file).rotate_key(), config_file.parent, output_file, as_json)


def _check_address_options(address: str | None, is_outbound_only: bool) -> None:
    if (address is None) != is_outbound_only:
        raise InvalidInputError("give either --address HOST:PORT or --outbound-only")


def _publish_request(request: Member, directory: Path, output_file: Path | None, as_json: bool) -> None:
    path = output_file or directory / f"{request.name}.request.json"
    save_document(request, path)
    if as_json:
        print_json({"name": request.name, "fingerprint": request.compute_fingerprint(), "request_file": path})
        return
    print(f"Key fingerprint of {request.name}: {request.compute_fingerprint()}")
    print(f"Send {path} to whoever drafts the roster. It holds no secret.")
