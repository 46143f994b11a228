"""An adjacent pair whose mask does not cancel: the user adds more than the issuer subtracts.

The accomplice with the lower index is the issuer. It publishes the fingerprints of the larger mask under the
user's challenge, so the user's range proof verifies and its entry is certified. As a coordinator, a cheater
includes such entries.

Defense: the issuer's holders check that binding, so its dealing gets no certificate. An honest coordinator
drops an entry that uses an uncertified dealing, and the issuer's neighbors do not vote for a manifest with
one.
"""

from collections.abc import Sequence
from typing import cast

from peermean.crypto.field import FieldMatrix
from peermean.protocol.core.certificates import DealingCertificate, Entry
from peermean.protocol.dealing.builder import CompleteDealing, DealingBuilder
from peermean.protocol.dealing.headers import create_excerpt
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.dealing.structures import Commitment, Excerpt
from peermean.protocol.engine.engine import Engine
from peermean.protocol.manifest.model import Accusation
from peermean.protocol.phases.agreement.phase import ManifestAgreement, Plan
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.messages import DealingCertified
from peermean.statistics.submission import Submission
from peermean.testing.cheaters._collusion import ColludingContribution, ColludingInstance, get_accomplices
from peermean.testing.cheaters._vectors import add_offset


class _Builder(DealingBuilder):
    forged_offsets: Sequence[int] = ()

    def complete_dealing(self, commitment: Commitment, user_seeds: Sequence[bytes | None]) -> CompleteDealing:
        self._forged_seeds = [user_seeds[offset] for offset in self.forged_offsets]
        return super().complete_dealing(commitment, user_seeds)

    def bind_mask(self, basis: FieldMatrix, binding_seed: bytes) -> bytes:
        is_forged = binding_seed in self._forged_seeds
        return super().bind_mask(add_offset(basis) if is_forged else basis, binding_seed)


class _Dealer(Dealer):
    builder_class = _Builder

    def send_dealing(self, neighbor: int, dealing: CompleteDealing) -> None:
        super().send_dealing(neighbor, dealing)
        if self._is_colluding_user(neighbor):
            context = self.context
            public = PublicDealing(self.scheme, context.own_index, dealing.header)
            certificate = DealingCertificate(context.own_index, public.digest, ())
            excerpt = create_excerpt(dealing.header, public.challenge_seed)
            context.send(neighbor, DealingCertified(certificate, excerpt))

    def choose_mask_justification(self, dealing: PublicDealing, offset: int) -> Excerpt | bytes | None:
        issuer = self.context.neighbors[offset]
        if self._is_colluding_issuer(issuer) and issuer in self._certified_masks:
            return self._certified_masks[issuer].excerpt
        return super().choose_mask_justification(dealing, offset)

    def _is_colluding_user(self, neighbor: int) -> bool:
        return neighbor in get_accomplices(self.context) and neighbor > self.context.own_index

    def _is_colluding_issuer(self, neighbor: int) -> bool:
        return neighbor in get_accomplices(self.context) and neighbor < self.context.own_index

    def _commit_input(self, builder: DealingBuilder, submissions: Sequence[Submission | None]) -> None:
        neighbors = self.context.neighbors
        for _ in filter(self._is_colluding_issuer, neighbors):
            builder.masked_input = add_offset(builder.masked_input)
        users = filter(self._is_colluding_user, neighbors)
        cast(_Builder, builder).forged_offsets = [neighbors.index(user) for user in users]
        super()._commit_input(builder, submissions)

    def _handle_dealing_certificate(self, sender: int, message: DealingCertified) -> None:
        if self._is_colluding_issuer(sender):
            self._certified_masks.setdefault(sender, message)
            self._certificate_round.record_answer(sender)
        else:
            super()._handle_dealing_certificate(sender, message)


class _Contribution(ColludingContribution):
    dealer_class = _Dealer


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
