"""A member's stored decision never to deal an open session's input as a guest; see `guest_check`."""

from collections.abc import Container

from peermean.protocol.core.host import Host

_PREFIX = "guest-waiver/"
_PENDING = b"pending"
_WITNESSED = b"witnessed"


def has_guest_waiver(host: Host, session_id: bytes) -> bool:
    return host.read(_PREFIX + session_id.hex()) is not None


def has_witnessed_guest_waiver(host: Host, session_id: bytes) -> bool:
    return host.read(_PREFIX + session_id.hex()) == _WITNESSED


def write_guest_waiver(host: Host, session_id: bytes, is_witnessed: bool) -> None:
    host.write(_PREFIX + session_id.hex(), _WITNESSED if is_witnessed else _PENDING)


def delete_other_guest_waivers(host: Host, session_ids: Container[bytes]) -> None:
    for key in host.list_keys(_PREFIX):
        if bytes.fromhex(key.removeprefix(_PREFIX)) not in session_ids:
            host.delete_prefix(key)
