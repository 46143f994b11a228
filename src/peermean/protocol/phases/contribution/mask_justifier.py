"""Decides which of its received masks a member uses, and which it discloses."""

from collections.abc import Mapping, Sequence

from peermean.protocol.core.certificates import DealingCertificate
from peermean.protocol.core.step import Context
from peermean.protocol.dealing.builder import OfferedMask
from peermean.protocol.dealing.entries import (
    compute_seeds_fingerprint,
    compute_used_digest,
    find_binding,
    is_input_fingerprint_justified,
)
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.dealing.structures import Excerpt, MaskJustification
from peermean.protocol.phases.contribution.messages import DealingCertified


class MaskJustifier:
    """`certified_masks` has the messages of the issuers, with verified certificates."""

    def __init__(
        self,
        context: Context,
        dealing: PublicDealing,
        offers: Sequence[OfferedMask | None],
        certified_masks: Mapping[int, DealingCertified],
    ) -> None:
        self.context = context
        self.dealing = dealing
        self.issuers = dealing.scheme.get_mask_issuers(dealing.dealer)
        self.certified_masks = certified_masks
        self._offers = offers

    def justify_masks(self) -> tuple[MaskJustification, ...]:
        justifications = tuple(map(self.choose_justification, range(len(self.issuers))))
        # Checking all bindings at once saves expanding each mask again.
        if is_input_fingerprint_justified(self.dealing, justifications):
            return justifications
        return tuple(map(self._verify_binding, range(len(self.issuers)), justifications))

    def list_used_certificates(self, justifications: Sequence[MaskJustification]) -> list[DealingCertificate]:
        return [
            self.certified_masks[issuer].certificate
            for issuer, justification in zip(self.issuers, justifications, strict=True)
            if isinstance(justification, Excerpt)
        ]

    def choose_justification(self, offset: int) -> MaskJustification:
        """Return the excerpt of the mask from the issuer at `offset` if it is usable, and else its seeds."""
        offer, message = self._offers[offset], self.certified_masks.get(self.issuers[offset])
        if offer is None:
            return None
        if message is None or find_binding(self.dealing, offset, message.excerpt) is None:
            return offer.seeds
        digest = compute_used_digest(self.dealing, offset, message.excerpt)
        return message.excerpt if digest == message.certificate.dealing_digest else offer.seeds

    def _verify_binding(self, offset: int, justification: MaskJustification) -> MaskJustification:
        offer = self._offers[offset]
        if offer is None or not isinstance(justification, Excerpt):
            return justification
        binding = find_binding(self.dealing, offset, justification)
        if binding == compute_seeds_fingerprint(self.dealing, offer.seeds):
            return justification
        description = "issued a mask that does not match its fingerprint"
        self.context.record_observation(self.issuers[offset], description)
        return offer.seeds
