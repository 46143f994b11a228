"""Proofs that a session did not count a member although 2F + 1 others had certified its entry.

A member adds the proofs for itself and its neighbors to its copy of the outcome. A proof shows
the omission, but not that the entry reached the coordinator in time. An outcome is valid without them.
"""

from collections.abc import Iterable
from contextlib import suppress

import msgspec

from peermean.decoding import decode_peer_data
from peermean.membership.roster import Roster
from peermean.protocol.core.batch_layout import decode_sessions
from peermean.protocol.core.certificates import (
    EntryCertificate,
    verify_entry_certificate,
)
from peermean.protocol.core.dealers import get_member
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.results import SessionOpening

_decoder = msgspec.msgpack.Decoder(EntryCertificate)


def list_proven_omissions(roster: Roster, result: SessionOpening, proofs: Iterable[bytes]) -> dict[int, str]:
    """Return each member for which one of `proofs` is valid, with the reason that `result` gives."""
    exclusions, omissions = dict(result.exclusions), {}
    for proof in proofs:
        with suppress(ProtocolViolationError):
            certificate = decode_peer_data(proof, _decoder, "entry certificate")
            member = get_member(roster, certificate.entry.member)
            if (
                member in exclusions
                and verify_entry_certificate(roster, result.instance_id, certificate)
                and not decode_sessions(certificate.entry.empty_sessions)[result.session_index]
            ):
                omissions[member] = exclusions[member]
    return omissions
