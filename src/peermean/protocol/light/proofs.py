"""The certified terms of an open session. A light member needs them to build its input.

The organizer's signature proves the announcement, a quorum's certificate the admission, and the admission's
digests the histories. Only the histories' generations have no proof. They matter if there are several, and
then need the agreement of more issuers than can cheat, as on a node.
"""

from collections.abc import Sequence
from typing import TYPE_CHECKING

import msgspec

from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.membership.roster import Roster
from peermean.protocol.chain.values import Admission, decode_slot_value
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.slots import MANIFEST_ROLE, compute_consensus_id
from peermean.protocol.instance.session_part import PLAN_TYPES
from peermean.protocol.sessions.history import HistoryRank, HistoryRecord, compute_summary_digest

if TYPE_CHECKING:  # A light member starts faster without the engine of a node.
    from peermean.protocol.engine.lifecycle import SessionLifecycle


class AdmissionProof(msgspec.Struct, array_like=True, frozen=True):
    decision: bytes
    """An encoded `NumberedDecision` whose value lists the admission."""
    histories: tuple[HistoryRecord, ...]

    @property
    def generations(self) -> tuple[int, ...]:
        return tuple(history.rank.generation for history in self.histories)

    def replace_generations(self, generations: Sequence[int]) -> "AdmissionProof":
        pairs = zip(generations, self.histories, strict=True)
        histories = (HistoryRecord(HistoryRank(generation), item.summary) for generation, item in pairs)
        return AdmissionProof(self.decision, tuple(histories))


_proof_decoder = msgspec.msgpack.Decoder(AdmissionProof)
_decision_decoder = msgspec.msgpack.Decoder(tuple[int, Decision])


def build_admission_proof(
    roster: Roster, lifecycle: "SessionLifecycle", session_id: bytes
) -> AdmissionProof | None:
    """Return None unless the session is admitted and not consumed, and this member has its histories."""
    chain, record = lifecycle.chain, lifecycle.registry.unfinished.get(session_id)
    if record is None or chain.sessions.find_session(session_id) is None:
        return None
    admission = chain.head.agreement.rules.admissions.get(session_id)
    decision = admission and chain.read_decision(compute_consensus_id(roster, chain.head.number - 1))
    if admission is None or not decision:
        return None
    histories = admission.participant.list_histories()
    return AdmissionProof(
        decision, tuple(lifecycle.histories.read_history(record.topic, *item) for item in histories)
    )


def decode_admission_proof(roster: Roster, session_id: bytes, data: bytes) -> AdmissionProof:
    """Return the proof in `data` if `verify_admission_proof` accepts it."""
    proof = decode_peer_data(data, _proof_decoder, "admission proof")
    verify_admission_proof(roster, session_id, proof)
    return proof


def verify_admission_proof(roster: Roster, session_id: bytes, proof: AdmissionProof) -> Admission:
    """Return the session's admission, or raise ProtocolViolationError."""
    slot_number, decision = decode_peer_data(proof.decision, _decision_decoder, "decision")
    if slot_number < 0 or not decision.verify(
        roster, compute_consensus_id(roster, slot_number), MANIFEST_ROLE
    ):
        raise ProtocolViolationError(f"the decision of slot {slot_number} has no valid quorum")
    admissions = decode_slot_value(decision.value).admissions
    admission = next((item for item in admissions if item.session_id == session_id), None)
    if admission is None or admission.format_version not in PLAN_TYPES:
        raise ProtocolViolationError("the decision does not admit the session in a supported format")
    if _list_digests(proof.histories) != admission.participant.summary_digests:
        raise ProtocolViolationError("the histories do not have the digests of the admission")
    return admission


def _list_digests(histories: Sequence[HistoryRecord]) -> tuple[bytes, ...]:
    return tuple(compute_summary_digest(history.summary) for history in histories)
