"""The recovery of a share for which its dealer has committed to a false offset.

The holder's request is its fraud proof. The others verify it, and disclose their parts of that one sharing
and session, encrypted and only to the accuser. No proof exists against an honest dealer.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec

from peermean.crypto.field import FieldVector
from peermean.crypto.sharing.fraud import (
    Disclosure,
    FraudProof,
    prove_fraud,
    recover_part,
    verify_disclosure,
    verify_fraud,
)
from peermean.crypto.sharing.parameters import READ_QUORUM
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.share_store import ShareSource
from peermean.protocol.repair.exchange import MAX_SERVED_BYTES_PER_ROUND, Exchange, FetchKey, Kind, Provider
from peermean.protocol.repair.fraud_reports import FraudReport, FraudReports

MAX_PROOFS_PER_ROUND = 16
"""Per accuser."""

_proof_decoder = msgspec.msgpack.Decoder(FraudProof)


@dataclass
class _Recovery:
    source: ShareSource
    proof: FraudProof
    parts: dict[int, FieldVector] = field(default_factory=dict)
    """The verified disclosures, by share index."""


class FraudRecovery:
    def __init__(
        self, entry: EntryComponent, exchange: Exchange, on_recovered: Callable[[bytes, SharingId], None]
    ) -> None:
        self.reports = FraudReports(entry.context)
        self._entry = entry
        self._exchange = exchange
        self._on_recovered = on_recovered
        self._recoveries: dict[tuple[bytes, SharingId], _Recovery] = {}
        provider = Provider(
            dict[int, Disclosure],
            self._serve_disclosures,
            self._consume_disclosures,
            self._encode_proof,
            is_secret=True,
            cost_bytes=MAX_SERVED_BYTES_PER_ROUND // MAX_PROOFS_PER_ROUND,
        )
        exchange.add_provider(Kind.DISCLOSURE, provider)

    def finish_session(self, session_id: bytes) -> None:
        self._recoveries = {key: item for key, item in self._recoveries.items() if key[0] != session_id}

    def request_disclosures(self, session_id: bytes, sharing_id: SharingId, is_required: bool) -> None:
        """Recover a false share of a certified sharing. Only a certificate shows that 20 true ones exist."""
        if (session_id, sharing_id) not in self._recoveries:
            source = self._entry.shares.read_source(session_id, sharing_id)
            if source is None:
                return
            index = source.false_indexes[0]
            exchange_key = self._entry.context.prekey_store.find_key(source.offsets[index].prekey)
            if exchange_key is None:
                return
            proof = prove_fraud(
                source.sharing, index, exchange_key, source.offsets[index], source.session_index
            )
            self._recoveries[session_id, sharing_id] = _Recovery(source, proof)
            report = FraudReport(source.header, sharing_id.role, source.sharing.commitment, proof)
            self.reports.add_report(report)
        shard_index = self._recoveries[session_id, sharing_id].source.sharing.context.shard
        digest, role = sharing_id
        key = FetchKey(Kind.DISCLOSURE, session_id, shard_index, digest, role=role)
        holders = [self._entry.services.own_index, *self._exchange.list_other_holders(shard_index)]
        self._exchange.fetcher.fetch_key(key, holders, is_required, fanout=READ_QUORUM)

    def _encode_proof(self, key: FetchKey) -> bytes:
        recovery = self._recoveries[_get_share_key(key)]
        fingerprints = recovery.source.sharing.commitment.binding_fingerprints
        return msgspec.msgpack.encode(
            msgspec.structs.replace(recovery.proof, binding_fingerprints=fingerprints)
        )

    def _get_share_indexes(self, holder: int, source: ShareSource) -> tuple[int, ...]:
        shard = self._entry.services.roster.shard_assignment.shards[source.sharing.context.shard]
        return shard.share_indexes.get(holder, ())

    def _serve_disclosures(self, peer: int, key: FetchKey, argument: bytes) -> dict[int, Disclosure] | None:
        proof = decode_peer_data(argument, _proof_decoder, "fraud proof")
        source = self._entry.shares.read_source(*_get_share_key(key), proof.binding_fingerprints)
        if source is None:
            return None
        if proof.share_index not in self._get_share_indexes(peer, source):
            raise ProtocolViolationError(f"member {peer} does not hold share index {proof.share_index}")
        if proof.session_index != source.session_index:
            raise ProtocolViolationError("the fraud proof is for another session of the sharing")
        verify_fraud(source.sharing, proof)
        self._entry.services.counters["repair_verified_fraud_proofs"] += 1
        disclosures = {}
        for index, seed in source.seeds.items():
            disclosure = Disclosure(seed, source.offsets[index])
            with suppress(ProtocolViolationError):  # This holder's offset can be false too.
                verify_disclosure(source.sharing, index, disclosure, proof)
                disclosures[index] = disclosure
        return disclosures or None

    def _consume_disclosures(self, peer: int, key: FetchKey, disclosures: dict[int, Disclosure]) -> bool:
        share_key = _get_share_key(key)
        recovery = self._recoveries[share_key]
        source, proof = recovery.source, recovery.proof
        if not disclosures.keys() <= set(self._get_share_indexes(peer, source)):
            raise ProtocolViolationError(f"member {peer} disclosed a share index that it does not hold")
        for index in disclosures.keys() - recovery.parts.keys():
            recovery.parts[index] = verify_disclosure(source.sharing, index, disclosures[index], proof)
        if len(recovery.parts) < source.sharing.context.basis_size:
            return False
        for index in source.false_indexes:
            target = msgspec.structs.replace(proof, share_index=index)
            values = recover_part(source.sharing, recovery.parts, target)
            self._entry.shares.write_recovered_share(*share_key, index, values)
        del self._recoveries[share_key]
        self._exchange.fetcher.cancel_key(key)
        self._on_recovered(*share_key)
        return True


def _get_share_key(key: FetchKey) -> tuple[bytes, SharingId]:
    return key.session_id, SharingId(key.digest, key.role)
