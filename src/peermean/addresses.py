"""The network addresses in rosters and configuration files."""

import ipaddress
import re

from peermean.errors import InvalidInputError

LOOPBACK_HOST = "127.0.0.1"
WILDCARD_HOSTS = ("0.0.0.0", "::")
_ADDRESS_PATTERN = re.compile(r"(?:\[([0-9A-Fa-f:.]+)\]|([A-Za-z0-9._-]{1,253})):([0-9]{1,5})")


def parse_address(address: str) -> tuple[str, int]:
    """Split `host:port` or `[IPv6 address]:port`."""
    match = _ADDRESS_PATTERN.fullmatch(address)
    if match is None or int(match[3]) > 65_535:
        raise InvalidInputError(f"address {address!r} must have the form host:port, with a port up to 65535")
    return match[1] or match[2], int(match[3])


def parse_listen_address(address: str) -> tuple[str | None, int]:
    """Like `parse_address`. The host of a wildcard is None, with which asyncio binds both IP versions."""
    host, port = parse_address(address)
    return None if host in WILDCARD_HOSTS else host, port


def is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
