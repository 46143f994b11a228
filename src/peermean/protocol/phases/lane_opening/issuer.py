"""An issuer's part in one stage.

The issuers exchange their values and hash the sum into a challenge. Each has its holders certify the
fingerprints of its blocks under that challenge, and they take turns to flood the sum. An issuer leaves out a
partner that has failed or is late, and releases its own mask alone if the joint release does not arrive.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from peermean.crypto.field import FieldVector, encode_vector, sum_vectors
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import JOINT_RELEASE_TIMEOUT_TICKS, PARTNER_TIMEOUT_TICKS, TURN_TICKS
from peermean.protocol.dealing.items import decode_peer_vector
from peermean.protocol.dealing.records import Holding
from peermean.protocol.phases.lane_opening.messages import (
    IssuerNotice,
    LaneValues,
    RoleReceipt,
    TableCertificate,
    TableCertified,
    TableReceipt,
    TableRequest,
)
from peermean.protocol.phases.lane_opening.releases import Issuers, ReleaseCollector
from peermean.protocol.phases.lane_opening.stage import Stage, hash_stripes

MIN_JOINT_LENGTH = 2**12
"""Below this many values, two more floods take less time than the two hops between the issuers."""


@dataclass
class Attempt:
    issuers: Issuers
    stripes: list[bytes]
    challenge_seed: bytes
    table: bytes
    receipts: dict[int, RoleReceipt] = field(default_factory=dict)
    certificate: TableCertificate | None = None
    is_scheduled: bool = False


class Issuer:
    def __init__(
        self, stage: Stage, releases: ReleaseCollector, holding: Holding, is_failed: Callable[[int], bool]
    ) -> None:
        self._stage = stage
        self._context = stage.context
        self._releases = releases
        self._is_failed = is_failed
        self._own_index = stage.context.own_index
        self._holders = stage.scheme.get_holders(self._own_index)
        self._rows = stage.expand_seeds(holding.get_seeds(holding.dealing.lane_item).values())
        self._values = {self._own_index: sum_vectors(self._rows)}
        self._attempts: list[Attempt] = []
        self._partner_certificates: dict[int, TableCertificate] = {}
        self._is_partner_timeout_over = False
        self._is_release_timeout_over = False

    def start(self) -> None:
        if self._stage.length < MIN_JOINT_LENGTH:
            self._begin_attempt((self._own_index,))
            return
        self._context.multicast(self._holders, IssuerNotice(self._stage.index))
        partners = [issuer for issuer in self._stage.issuers if issuer != self._own_index]
        values = encode_vector(self._values[self._own_index])
        self._context.multicast(partners, LaneValues(self._stage.index, values))
        self._context.call_after_ticks(PARTNER_TIMEOUT_TICKS, self._handle_partner_timeout)
        self.check_progress()

    def check_progress(self) -> None:
        if self._own_index not in self._releases.missing_issuers:
            return
        if not self._attempts:
            absent = [issuer for issuer in self._stage.issuers if issuer not in self._values]
            if self._is_partner_timeout_over or all(map(self._is_failed, absent)):
                self._begin_attempt(tuple(sorted(self._values)))
                self._context.call_after_ticks(JOINT_RELEASE_TIMEOUT_TICKS, self._handle_release_timeout)
        elif len(self._attempts[-1].issuers) > 1:
            awaited = set(self._attempts[-1].issuers) - {self._own_index, *self._partner_certificates}
            if self._is_release_timeout_over or any(map(self._is_failed, awaited)):
                self._begin_attempt((self._own_index,))

    def add_values(self, partner: int, message: LaneValues) -> None:
        self._values.setdefault(partner, decode_peer_vector(message.values, self._stage.length))
        self.check_progress()

    def add_receipt(self, holder: int, message: TableReceipt) -> None:
        for attempt in self._attempts:
            if attempt.challenge_seed == message.challenge_seed:
                self._add_receipt(attempt, RoleReceipt(holder, message.role, message.signature))

    def add_certificate(self, partner: int, message: TableCertified) -> None:
        self._partner_certificates.setdefault(partner, message.certificate)
        if self._attempts:
            self._schedule_release(self._attempts[0])

    def sum_values(self, issuers: Issuers) -> FieldVector:
        return sum_vectors(self._values[issuer] for issuer in issuers)

    def _begin_attempt(self, issuers: Issuers) -> None:
        stage = self._stage
        stripes = stage.split_values(self.sum_values(issuers))
        challenge_seed = stage.compute_challenge_seed(issuers, hash_stripes(stripes))
        table = encode_vector(stage.create_challenge(challenge_seed).compute_fingerprints(self._rows))
        self._attempts.append(Attempt(issuers, stripes, challenge_seed, table))
        self._context.multicast(self._holders, TableRequest(stage.index, challenge_seed, table))

    def _add_receipt(self, attempt: Attempt, receipt: RoleReceipt) -> None:
        stage = self._stage
        if attempt.certificate is not None or receipt.signer in attempt.receipts:
            return
        stage.verify_table_receipt(self._own_index, attempt.challenge_seed, attempt.table, receipt)
        attempt.receipts[receipt.signer] = receipt
        if not stage.covers_blocks(attempt.receipts.values()):
            return
        # Every member verifies each receipt, so the certificate omits those that it does not need.
        receipts = list(attempt.receipts.values())
        for candidate in attempt.receipts.values():
            others = [other for other in receipts if other is not candidate]
            if stage.covers_blocks(others):
                receipts = others
        attempt.certificate = TableCertificate(attempt.table, tuple(receipts))
        partners = [issuer for issuer in attempt.issuers if issuer != self._own_index]
        self._context.multicast(partners, TableCertified(stage.index, attempt.certificate))
        self._schedule_release(attempt)

    def _schedule_release(self, attempt: Attempt) -> None:
        known = {**self._partner_certificates, self._own_index: attempt.certificate}
        certificates = tuple(filter(None, map(known.get, attempt.issuers)))
        if attempt.is_scheduled or len(certificates) < len(attempt.issuers):
            return
        attempt.is_scheduled = True
        release = partial(self._publish_release, attempt, certificates)
        if turn := attempt.issuers.index(self._own_index):
            self._context.call_after_ticks(turn * TURN_TICKS, release)
        else:
            release()

    def _publish_release(self, attempt: Attempt, certificates: tuple[TableCertificate, ...]) -> None:
        if self._own_index not in self._releases.missing_issuers:
            return
        try:
            self._releases.publish_release(attempt.issuers, attempt.stripes, certificates)
        except ProtocolViolationError:
            # A partner's certificate is false, or is for another sum.
            self._handle_release_timeout()

    def _handle_partner_timeout(self) -> None:
        self._is_partner_timeout_over = True
        self.check_progress()

    def _handle_release_timeout(self) -> None:
        self._is_release_timeout_over = True
        self.check_progress()
