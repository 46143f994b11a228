"""Group certificates: Ed25519 signatures of one statement by 6 members of one verifier group of a shard.

At least 4 signers are honest. A signature names no group, so it counts in each group of its signer.
The statement must bind its purpose, the roster version and the shard.
"""

import msgspec

from peermean.crypto.sharing.parameters import GROUP_THRESHOLD
from peermean.crypto.signatures import verify_signature
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.membership.roster import Roster

_decoder = msgspec.msgpack.Decoder(dict[int, bytes])


class SignatureCollector:
    """Collects signatures of `statement` until those of one group of the shard form `certificate`."""

    def __init__(self, roster: Roster, shard_index: int, statement: bytes) -> None:
        self.signatures: dict[int, bytes] = {}
        self.certificate: bytes | None = None
        self._roster = roster
        self._shard = roster.shard_assignment.shards[shard_index]
        self._statement = statement

    def add_signature(self, signer: int, signature: bytes) -> None:
        if signer not in self._shard.share_indexes:
            raise ProtocolViolationError(f"member {signer} is in no verifier group of the shard")
        if not verify_signature(self._roster.members[signer].signing_key, self._statement, signature):
            raise ProtocolViolationError(f"the signature of verifier {signer} is invalid")
        self.signatures[signer] = signature
        for group in self._shard.groups:
            signatures = {member: self.signatures[member] for member in group if member in self.signatures}
            if self.certificate is None and len(signatures) == GROUP_THRESHOLD:
                self.certificate = msgspec.msgpack.encode(signatures)


def verify_group_certificate(roster: Roster, shard_index: int, statement: bytes, certificate: bytes) -> bool:
    """Return whether a group of the shard has signed `statement`. A malformed `certificate` gives False."""
    try:
        signatures = decode_peer_data(certificate, _decoder, "certificate")
    except ProtocolViolationError:
        return False
    groups = roster.shard_assignment.shards[shard_index].groups
    return (
        len(signatures) == GROUP_THRESHOLD
        and msgspec.msgpack.encode(signatures) == certificate  # Repeated keys could make it arbitrarily long.
        and any(signatures.keys() <= set(group) for group in groups)
        and all(
            verify_signature(roster.members[signer].signing_key, statement, signature)
            for signer, signature in signatures.items()
        )
    )


def list_signers(certificate: bytes) -> list[int]:
    """Return the signers of a verified `certificate`."""
    return list(_decoder.decode(certificate))
