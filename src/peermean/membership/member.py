"""Members' public records. Each member signs its own, which also serves as the request to join a roster."""

import re
from collections.abc import Mapping
from functools import lru_cache
from typing import Any

import msgspec
from nacl.bindings import crypto_scalarmult
from nacl.exceptions import CryptoError

from peermean.addresses import WILDCARD_HOSTS, parse_address
from peermean.crypto.hashing import compute_digest
from peermean.crypto.multisignatures import verify_possession
from peermean.crypto.signatures import verify_signature
from peermean.crypto.tls_certificates import encode_certificate_body
from peermean.errors import InvalidInputError

MAX_MEMBER_COUNT = 16_384
MAX_LIGHT_MEMBER_COUNT = 131_072
EXCHANGE_KEY_SIZE = 32
MEMBER_ID_SIZE = 8

_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")


class Member(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    name: str
    address: str | None
    """The `host:port` that peers dial, or None for an outbound-only member."""
    signing_key: bytes
    exchange_key: bytes
    vote_key: bytes
    possession_proof: bytes
    certificate_signature: bytes
    signature: bytes = b""

    def compute_statement(self) -> bytes:
        """Return the digest that `signature` signs: that of all other fields."""
        return compute_digest("member record", msgspec.structs.astuple(self)[:-1])

    def compute_fingerprint(self) -> str:
        """Return a short digest of the public keys, for comparison over an independent channel."""
        return compute_digest("member keys", self.signing_key, self.exchange_key, self.vote_key)[:16].hex()


class LightMember(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """A member that runs no node. It has no address, no neighbors and no vote."""

    name: str
    signing_key: bytes
    exchange_key: bytes
    signature: bytes = b""

    def compute_statement(self) -> bytes:
        """Return the digest that `signature` signs: that of all other fields."""
        return compute_digest("light member record", self.name, self.signing_key, self.exchange_key)

    def compute_fingerprint(self) -> str:
        return compute_digest("member keys", self.signing_key, self.exchange_key)[:16].hex()


Record = Member | LightMember


def convert_record(request: Mapping[str, Any]) -> Record:
    """Return the unverified record in the decoded JSON of a request file."""
    try:
        return (
            msgspec.convert(request, Member)
            if "vote_key" in request
            else msgspec.convert(request, LightMember)
        )
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"not a valid join request: {error}") from error


@lru_cache(maxsize=MAX_MEMBER_COUNT + MAX_LIGHT_MEMBER_COUNT)
def compute_member_id(name: str) -> bytes:
    """Return the ID that is the same in every roster version and format, and after a key rotation.

    A name that is expelled and added again keeps its ID, and so stays counted for its earlier periods.
    """
    return compute_digest("member id", name)[:MEMBER_ID_SIZE]


def validate_name(name: str) -> None:
    if not _NAME_PATTERN.fullmatch(name):
        raise InvalidInputError(
            f"name {name!r} must have 1 to 64 ASCII letters, digits, '.', '_' or '-', "
            "and start with a letter or digit"
        )


def validate_public_address(address: str) -> None:
    host, port = parse_address(address)
    if host in WILDCARD_HOSTS or port == 0:
        raise InvalidInputError(
            f"other members cannot dial the address {address}; give the public host and port"
        )


@lru_cache(maxsize=2 * MAX_MEMBER_COUNT + MAX_LIGHT_MEMBER_COUNT)
def verify_member(member: Record) -> None:
    """Raise InvalidInputError unless `member` is well formed and signed by the owner of its keys.

    Successes are cached, so further roster versions and forked processes pay only for new records.
    """
    validate_name(member.name)
    key = member.signing_key
    if not verify_signature(key, member.compute_statement(), member.signature):
        raise InvalidInputError(f"the record of member {member.name} has an invalid signature")
    if not _is_valid_exchange_key(member.exchange_key):
        raise InvalidInputError(f"member {member.name} has an invalid exchange_key")
    if isinstance(member, LightMember):
        return
    if member.address is not None:
        parse_address(member.address)
    if not verify_signature(key, encode_certificate_body(key), member.certificate_signature):
        raise InvalidInputError(f"member {member.name} has an invalid certificate_signature")
    if not verify_possession(member.vote_key, member.possession_proof):
        raise InvalidInputError(f"member {member.name} has an invalid vote_key or possession_proof")


def _is_valid_exchange_key(exchange_key: bytes) -> bool:
    """Reject points of small order, with which X25519 fails for every secret key."""
    if len(exchange_key) != EXCHANGE_KEY_SIZE:
        return False
    try:
        crypto_scalarmult(bytes(EXCHANGE_KEY_SIZE), exchange_key)
    except CryptoError:
        return False
    return True
