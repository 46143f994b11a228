"""Mutual TLS 1.3, pinned to the roster.

The dialer names its own key in the server name extension. The acceptor aborts the handshake for an unknown
key, and otherwise adds that member's certificate to its trust store, so a node parses only the certificates
of members that connect. Both ends then compare the peer's certificate with the roster byte for byte.
"""

import os
import secrets
import ssl
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from peermean.crypto.signatures import SIGNATURE_SIZE
from peermean.crypto.tls_certificates import compute_subject_name, encode_certificate, extract_public_key
from peermean.errors import UnavailableError
from peermean.membership.identity import Identity
from peermean.membership.member import LightMember, Member

PROTOCOL_VERSION = 6
LINK_PROTOCOL = f"peermean/{PROTOCOL_VERSION}"
PROBE_PROTOCOL = f"peermean-probe/{PROTOCOL_VERSION}"
GUEST_PROTOCOL = f"peermean-guest/{PROTOCOL_VERSION}"
VERSION_MISMATCH_MESSAGE = (
    f"it does not run protocol version {PROTOCOL_VERSION}, as this node does; whoever has the older release "
    "of peermean must upgrade"
)
PROBE_NAME_PREFIX = "probe."
"""With this server name prefix, an unknown dialer is rejected only after it has seen the certificate."""
KEY_EXCHANGE_GROUP = "prime256v1"
"""Fixed, because a platform's default can cost four times as much. Python 3.11.2 cannot select X25519."""

# X509_V_FLAG_NO_CHECK_TIME, which the ssl module does not export.
_NO_CHECK_TIME = 0x200000
_LIGHT_CERTIFICATE_SIGNATURE = bytes(SIGNATURE_SIZE)
"""A light member's record has none. A pinned certificate needs none, since the handshake proves the key."""
_LIGHT_SUBJECT_PREFIX = "light-"
"""A trust store finds one certificate per subject, and the key of a former light member has two."""


def get_certificate(member: Member) -> bytes:
    prefix = "" if member.vote_key else _LIGHT_SUBJECT_PREFIX
    return encode_certificate(member.signing_key, member.certificate_signature, prefix)


def create_client_context(identity: Identity, protocol: str = LINK_PROTOCOL) -> ssl.SSLContext:
    """Return a context without chain validation. The caller must pin the peer with `get_certificate`."""
    context = _create_context(ssl.PROTOCOL_TLS_CLIENT, identity, [protocol])
    context.verify_mode = ssl.CERT_NONE
    return context


def create_light_context(identity: Identity) -> ssl.SSLContext:
    """Like `create_client_context`, for a light member."""
    certificate = encode_certificate(
        identity.signing_key, _LIGHT_CERTIFICATE_SIGNATURE, _LIGHT_SUBJECT_PREFIX
    )
    context = _create_context(ssl.PROTOCOL_TLS_CLIENT, identity, [GUEST_PROTOCOL], certificate)
    context.verify_mode = ssl.CERT_NONE
    return context


class Authenticator:
    """The acceptor's TLS context and the members that it admits."""

    def __init__(self, identity: Identity) -> None:
        protocols = [LINK_PROTOCOL, PROBE_PROTOCOL, GUEST_PROTOCOL]
        self.context = _create_context(ssl.PROTOCOL_TLS_SERVER, identity, protocols)
        self.context.verify_mode = ssl.CERT_REQUIRED
        self.context.verify_flags = ssl.VerifyFlags(_NO_CHECK_TIME)
        self.context.num_tickets = 0
        self.context.sni_callback = self._trust_named_member
        self._members_by_subject: dict[str, Member] = {}
        self._guests_by_subject: dict[str, Member] = {}
        self._light_members_by_subject: dict[str, LightMember] = {}
        self._trusted_certificates: set[bytes] = set()

    def set_members(self, members: Iterable[Member]) -> None:
        self._members_by_subject = {compute_subject_name(member.signing_key): member for member in members}

    def set_guests(self, guests: Iterable[Member]) -> None:
        self._guests_by_subject = {compute_subject_name(guest.signing_key): guest for guest in guests}

    def update_light_members(self, removed: Iterable[LightMember], added: Iterable[LightMember]) -> None:
        for member in removed:
            del self._light_members_by_subject[compute_subject_name(member.signing_key)]
        self._light_members_by_subject |= {compute_subject_name(item.signing_key): item for item in added}

    def find_member(self, certificate: bytes) -> Member | None:
        return _find_record(self._members_by_subject.get, certificate)

    def find_guest(self, certificate: bytes) -> Member | None:
        """Return an invited guest, or a light member as a record without a `vote_key`."""
        return _find_record(self._find_guest_record, certificate)

    def _find_guest_record(self, subject: str) -> Member | None:
        if light := self._light_members_by_subject.get(subject):
            keys = light.signing_key, light.exchange_key
            return Member(light.name, None, *keys, b"", b"", _LIGHT_CERTIFICATE_SIGNATURE)
        return self._guests_by_subject.get(subject)

    def _trust_named_member(self, _connection: object, name: str | None, _context: object) -> int | None:
        subject = (name or "").removeprefix(PROBE_NAME_PREFIX)
        records = [
            item for item in (self._members_by_subject.get(subject), self._find_guest_record(subject)) if item
        ]
        if not records:
            is_probe = name is not None and name != subject
            return None if is_probe else ssl.ALERT_DESCRIPTION_ACCESS_DENIED
        for certificate in set(map(get_certificate, records)) - self._trusted_certificates:
            self.context.load_verify_locations(cadata=certificate)
            self._trusted_certificates.add(certificate)
        return None


def _find_record(find_by_subject: Callable[[str], Member | None], certificate: bytes) -> Member | None:
    record = find_by_subject(compute_subject_name(extract_public_key(certificate)))
    return record if record is not None and get_certificate(record) == certificate else None


def _create_context(
    side: ssl._SSLMethod, identity: Identity, protocols: list[str], certificate: bytes = b""
) -> ssl.SSLContext:
    context = ssl.SSLContext(side)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.options &= ~ssl.OP_ENABLE_MIDDLEBOX_COMPAT
    context.set_ecdh_curve(KEY_EXCHANGE_GROUP)
    context.set_alpn_protocols(protocols)
    key = Ed25519PrivateKey.from_private_bytes(identity.signing_seed)
    _load_chain(context, ssl.DER_cert_to_PEM_cert(certificate or identity.certificate).encode(), key)
    return context


def _load_chain(context: ssl.SSLContext, chain: bytes, key: Ed25519PrivateKey) -> None:
    """Use pipes, which work on a full disk. Without /dev/fd, use a file whose password stays in memory."""
    encode_key = partial(key.private_bytes, serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8)
    if sys.platform != "win32":
        with (
            suppress(FileNotFoundError),  # On Linux, /dev/fd is a link into /proc.
            _open_pipe(chain) as chain_path,
            _open_pipe(encode_key(serialization.NoEncryption())) as key_path,
        ):
            context.load_cert_chain(chain_path, key_path)
            return
    password = secrets.token_hex(32).encode()
    try:
        with tempfile.TemporaryDirectory(prefix="peermean-tls-", ignore_cleanup_errors=True) as directory:
            path = Path(directory, "chain.pem")
            path.write_bytes(chain + encode_key(serialization.BestAvailableEncryption(password)))
            context.load_cert_chain(path, password=password)
    except OSError as error:
        raise UnavailableError(f"cannot write a temporary file for the TLS certificate: {error}") from error


@contextmanager
def _open_pipe(content: bytes) -> Iterator[str]:
    """Yield a path for the ssl module, which reads only files. `content` must fit the pipe's 4 KiB."""
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb"):
        with open(write_descriptor, "wb") as writer:
            writer.write(content)
        yield f"/dev/fd/{read_descriptor}"
