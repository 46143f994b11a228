"""An adjacent pair whose mask does not cancel: the user adds more than the issuer subtracts.

The accomplice with the lower index is the issuer. It publishes the fingerprints of the larger mask under the
user's challenge, so the user's range proof verifies and its entry is certified. As a coordinator, a cheater
includes such entries.

Defense: an honest holder of each block checks that binding, so its dealing gets no certificate. An honest
coordinator drops an entry that uses an uncertified dealing, and the issuer's neighbors do not vote for a
manifest with one.
"""

from collections.abc import Sequence
from typing import cast

import numpy as np
from msgspec.structs import replace

from peermean.crypto.field import add_vectors, encode_vector
from peermean.crypto.range_proof import Prover
from peermean.protocol.core.certificates import DealingCertificate, Entry
from peermean.protocol.core.step import Context
from peermean.protocol.dealing.builder import DealingBuilder
from peermean.protocol.dealing.headers import create_excerpt, decode_block_fingerprints
from peermean.protocol.dealing.items import FIRST_MASK_ITEM, ROLE_BLOCKS, split_seeds
from peermean.protocol.dealing.records import OwnEntry
from peermean.protocol.dealing.structures import Commitment, DealingHeader
from peermean.protocol.engine.engine import Engine
from peermean.protocol.manifest.model import Accusation
from peermean.protocol.phases.agreement.phase import ManifestAgreement, Plan
from peermean.protocol.phases.contribution.dealer import Dealer, Submissions
from peermean.protocol.phases.contribution.messages import DealingCertified
from peermean.testing.cheaters._collusion import (
    ColludingAssigner,
    ColludingContribution,
    ColludingInstance,
    get_accomplices,
)
from peermean.testing.cheaters._vectors import add_offset

_FORGED_BLOCK = min(set(ROLE_BLOCKS[0]).intersection(ROLE_BLOCKS[1]))
"""The accomplices hold as many of its roles as possible."""


def _is_colluding_user(context: Context, member: int) -> bool:
    return member in get_accomplices(context) and member > context.own_index


def _is_colluding_issuer(context: Context, member: int) -> bool:
    return member in get_accomplices(context) and member < context.own_index


class _Builder(DealingBuilder):
    context: Context

    def add_offsets(self) -> None:
        for issuer in self.scheme.get_mask_issuers(self.dealer):
            if _is_colluding_issuer(self.context, issuer):
                self._partial_sum = add_offset(self._partial_sum)

    def create_header(self, commitment: Commitment, user_seeds: Sequence[bytes | None]) -> DealingHeader:
        header, scheme = super().create_header(commitment, user_seeds), self.scheme
        table = decode_block_fingerprints(header).copy()
        offset = add_offset(np.zeros(scheme.layout.length, np.uint32))
        users = zip(
            scheme.get_mask_users(self.dealer, self.extra_users),
            split_seeds(header.binding_seeds),
            strict=True,
        )
        for item, (user, binding_seed) in enumerate(users, start=FIRST_MASK_ITEM):
            if _is_colluding_user(self.context, user):
                error = scheme.create_challenge(binding_seed).compute_fingerprint(offset)
                table[_FORGED_BLOCK, item] = add_vectors(table[_FORGED_BLOCK, item], error)
        return replace(header, block_fingerprints=encode_vector(table))


class _Dealer(Dealer):
    builder_class = _Builder
    assigner_class = ColludingAssigner

    def _create_dealing(self, builder: DealingBuilder, commitment: Commitment, proof: bytes) -> None:
        super()._create_dealing(builder, commitment, proof)
        dealing = self.records.load_dealing(self.context.own_index)
        assert dealing is not None
        certificate = DealingCertificate(dealing.dealer, dealing.digest, ())
        message = DealingCertified(certificate, create_excerpt(dealing.header, dealing.challenge_seed))
        self.context.multicast(
            [user for user in self.masks.users if _is_colluding_user(self.context, user)], message
        )

    def _commit_input(self, builder: DealingBuilder, prover: Prover, empty_sessions: bytes) -> None:
        cast(_Builder, builder).context = self.context
        cast(_Builder, builder).add_offsets()
        super()._commit_input(builder, prover, empty_sessions)

    def _handle_dealing_certificate(self, sender: int, message: DealingCertified) -> None:
        if _is_colluding_issuer(self.context, sender):
            self._certified_masks.setdefault(sender, message)
            self._certificate_round.record_answer(sender)
        else:
            super()._handle_dealing_certificate(sender, message)

    def _finish_entry(self, own_entry: OwnEntry) -> None:
        certificates = tuple(item for item in own_entry.dealing_certificates if item.receipts)
        super()._finish_entry(replace(own_entry, dealing_certificates=certificates))


class _Contribution(ColludingContribution):
    dealer_class = _Dealer

    def start(self, submissions: Submissions) -> None:
        super().start(submissions)
        self.search.stop()  # Its dealing as a guest would be valid.


class _Agreement(ManifestAgreement):
    def create_plan(self, entries: list[Entry], accusations: list[Accusation]) -> Plan:
        return super().create_plan(
            [certificates[0].entry for certificates in self.store.entries.values()], []
        )


class _Instance(ColludingInstance):
    contribution_class = _Contribution
    agreement_class = _Agreement


class CheatingEngine(Engine):
    instance_class = _Instance
