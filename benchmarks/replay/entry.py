"""The roles of an entry: member, issuer, holder and verifier. Signatures, MACs and key exchanges are real."""

import os
import random
import time
from dataclasses import dataclass, field

from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from benchmarks.replay import messages
from benchmarks.replay import settings as costs
from benchmarks.replay.endpoint import consume_cpu
from benchmarks.replay.logs import get_share_prefix
from benchmarks.replay.topology import SHARDS
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD, READ_QUORUM, SHARE_COUNT
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.replies import Phase, Reply, Verdict
from peermean.protocol.register.versions import Rank, SignedVersion, verify_signed_version
from peermean.protocol.register.writer import Writer


@dataclass
class Sharing:
    signed: SignedVersion
    offset_holders: set[int]
    sent_at_seconds: float
    receipts: dict[int, bytes] = field(default_factory=dict)


class EntryRoles:
    def __init__(self, endpoint, report_latency):
        self._endpoint, self._settings, self._topology = endpoint, endpoint.settings, endpoint.topology
        self._report_latency = report_latency
        identity = endpoint.identity
        self._writer = Writer(
            endpoint.shards[endpoint.index % 2], endpoint.index, identity.sign, endpoint.store, 0
        )
        self._mac_keys = [identity.get_shared_key(member.exchange_key) for member in endpoint.roster.members]
        self._exchange_key = X25519PrivateKey.generate()
        self._public_key = self._exchange_key.public_key()
        self._header = bytes(self._settings.header_bytes)
        self._fingerprints = bytes(self._settings.fingerprint_bytes)
        self._offset = os.urandom(costs.SHARE_BYTES * self._settings.session_count)
        self._sharings = {}
        self._half_certified = set()
        endpoint.handlers |= {
            messages.MaskRequest: self._handle_mask_request,
            messages.MaskOffer: self._handle_mask_offer,
            messages.Challenge: self._handle_challenge,
            messages.Share: self._handle_share,
            messages.Receipt: self._handle_receipt,
            messages.Certify: self._handle_certify,
            messages.Register: self._handle_register,
            messages.Registered: self._handle_registered,
        }

    def submit_input(self):
        endpoint = self._endpoint
        self._started_at_seconds = time.monotonic()
        self._attempt, effects = self._writer.begin_attempt(endpoint.session_ids, Rank.MANUAL)
        issuer = self._topology.issuers[endpoint.index]
        endpoint.send_when_durable(effects.writes, [issuer], messages.MaskRequest(self._header))

    def _deal_vector(self):
        for _ in range(SHARE_COUNT):
            self._exchange_key.exchange(self._public_key)
        consume_cpu(self._settings.interpolate_cost(costs.DEAL_MS))

    def _handle_mask_request(self, sender, _):
        self._deal_vector()
        self._endpoint.send_message([sender], messages.MaskOffer(bytes(costs.HEADER_BYTES // 2)))

    def _handle_mask_offer(self, sender, _):
        self._deal_vector()
        consume_cpu(self._settings.get_proof_cost(costs.PROVE_MS))
        signed = self._writer.sign_version(self._attempt, blake3(self._header).digest())
        self._endpoint.collect_certificate(signed.version.digest, self._register_entry)
        self._endpoint.send_message([sender], messages.Challenge(signed, self._header))
        self._send_shares(signed, SHARDS[signed.member % 2])

    def _handle_challenge(self, sender, message):
        verify_signed_version(self._endpoint.shards[sender % 2], message.signed)
        self._send_shares(message.signed, SHARDS[1 - sender % 2])

    def _send_shares(self, signed, holders):
        offset_holders = set(random.Random(signed.member).sample(holders, SHARE_COUNT - PRIVACY_THRESHOLD))
        self._sharings[signed.version.digest] = Sharing(signed, offset_holders, time.monotonic())
        path = bytes(costs.MERKLE_PATH_BYTES)
        for holder in holders:
            offset = self._offset if holder in offset_holders else b""
            share = messages.Share(signed, self._header, path, self._fingerprints, offset)
            self._endpoint.send_message([holder], share)

    def _handle_share(self, sender, share):
        endpoint, signed, digest = self._endpoint, share.signed, share.signed.version.digest
        assert blake3(share.header).digest() == signed.header_digest
        if sender == signed.member:
            writes, reply = endpoint.holder.handle_prepare(signed)
        else:
            verify_signed_version(endpoint.shards[signed.member % 2], signed)
            writes, reply = {}, Reply(Phase.PREPARE, digest, (Verdict.ACCEPTED,))
        self._exchange_key.exchange(self._public_key)
        consume_cpu(self._settings.interpolate_cost(costs.CHECK_SHARE_MS))
        writes[get_share_prefix(self._settings.log) + digest.hex()] = self._offset + share.header + share.path
        if self._settings.receipts == "signature":
            authenticator = endpoint.identity.sign(digest)
        else:
            verifiers = [*self._topology.select_verifiers(signed.member), *SHARDS[signed.member % 2]]
            macs = [self._compute_mac(verifier, digest) for verifier in verifiers[: self._settings.mac_count]]
            authenticator = b"".join(macs)
        endpoint.send_when_durable(writes, [sender], messages.Receipt(reply, authenticator))

    def _compute_mac(self, peer, digest):
        return blake3(digest, key=self._mac_keys[peer]).digest(costs.MAC_BYTES)

    def _handle_receipt(self, sender, receipt):
        digest = receipt.reply.version_digest
        sharing = self._sharings.get(digest)
        if sharing is None:
            return
        if sharing.signed.member == self._endpoint.index:
            self._writer.handle_reply(sender, receipt.reply)
        sharing.receipts[sender] = receipt.authenticator
        if len(sharing.receipts) >= READ_QUORUM and sharing.offset_holders.issubset(sharing.receipts):
            self._request_certificate(digest)
        elif len(sharing.receipts) == READ_QUORUM:
            wait_seconds = self._settings.receipt_wait_share * (time.monotonic() - sharing.sent_at_seconds)
            self._endpoint.loop.call_later(wait_seconds, self._request_certificate, digest)

    def _request_certificate(self, digest):
        sharing = self._sharings.pop(digest, None)
        if sharing is None:
            return
        if sharing.signed.member == self._endpoint.index:
            proof = bytes(int(self._settings.get_proof_cost(costs.PROOF_BYTES)))
            self._writer.begin_certification(self._attempt)
            self._send_certify(sharing, proof)
        else:
            self._send_certify(sharing, b"")

    def _send_certify(self, sharing, proof):
        offsets = dict.fromkeys(sharing.offset_holders.difference(sharing.receipts), self._offset)
        for position, verifier in enumerate(self._topology.select_verifiers(sharing.signed.member)):
            receipts, start = sharing.receipts, position * costs.MAC_BYTES
            if self._settings.receipts == "mac":
                receipts = {
                    holder: macs[start : start + costs.MAC_BYTES] for holder, macs in receipts.items()
                }
            message = messages.Certify(
                sharing.signed, self._header, proof, self._fingerprints, receipts, offsets
            )
            self._endpoint.send_message([verifier], message)

    def _handle_certify(self, sender, message):
        endpoint, member, digest = self._endpoint, message.signed.member, message.signed.version.digest
        for holder, receipt in list(message.receipts.items())[:READ_QUORUM]:
            if self._settings.receipts == "mac":
                assert receipt == self._compute_mac(holder, digest)
            else:
                assert endpoint.certifier.verify_holder_signature(holder, digest, receipt)
        verifiers = self._topology.select_verifiers(member)
        for holder, offset in message.offsets.items():
            if verifiers[holder % len(verifiers)] == endpoint.index:
                endpoint.send_message([holder], messages.PushedOffset(offset + message.fingerprints))
        key = f"verifier/{get_share_prefix(self._settings.log)}{digest.hex()}/{sender}"
        endpoint.store.write(key, b"".join([message.header, message.fingerprints, *message.offsets.values()]))
        if digest in self._half_certified:
            consume_cpu(self._settings.get_proof_cost(costs.VERIFY_PROOF_MS))
            signature = messages.Signature(digest, endpoint.certifier.sign_statement(digest))
            endpoint.send_when_durable({}, [member], signature)
        self._half_certified.add(digest)

    def _register_entry(self, certificate):
        writes = self._writer.register_entry(self._attempt, certificate).writes
        message = messages.Register(
            self._attempt.entry, self._header if self._settings.header == "full" else b""
        )
        self._endpoint.send_when_durable(writes, SHARDS[self._endpoint.index % 2], message)

    def _handle_register(self, sender, message):
        writes, reply = self._endpoint.holder.handle_register(message.entry)
        self._endpoint.send_when_durable(writes, [sender], messages.Registered(reply))

    def _handle_registered(self, sender, message):
        effects = self._writer.handle_reply(sender, message.reply)
        if effects.results:
            assert all(result is WriteResult.COMMITTED for _, _, result in effects.results)
            self._endpoint.commit_writes(effects.writes)
            self._report_latency(time.monotonic() - self._started_at_seconds)
