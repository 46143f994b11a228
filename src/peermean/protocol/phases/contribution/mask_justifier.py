"""Decides which of its received masks a member uses, and which it discloses."""

from collections.abc import Mapping

from peermean.crypto.field import encode_vector
from peermean.protocol.core.step import Context
from peermean.protocol.dealing.entries import (
    compute_input_fingerprint,
    compute_seeds_fingerprint,
    compute_used_digest,
    find_binding,
)
from peermean.protocol.dealing.records import OwnChallenge, OwnRequest
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.dealing.structures import Excerpt, MaskJustification
from peermean.protocol.phases.contribution.messages import DealingCertified


class MaskJustifier:
    """`certified_masks` has the messages of the issuers, with verified certificates."""

    def __init__(
        self,
        context: Context,
        dealing: PublicDealing,
        challenge: OwnChallenge,
        certified_masks: Mapping[int, DealingCertified],
    ) -> None:
        self.context = context
        self.dealing = dealing
        self.issuers = dealing.scheme.get_mask_issuers(dealing.dealer)
        self.certified_masks = certified_masks
        self._challenge = challenge

    @property
    def has_late_issuer(self) -> bool:
        return any(
            offer is not None and issuer not in self.certified_masks
            for issuer, offer in zip(self.issuers, self._challenge.offers, strict=True)
        )

    def create_request(self) -> OwnRequest:
        justifications = list(map(self.choose_justification, range(len(self.issuers))))
        if not self.is_consistent(justifications):
            justifications = list(map(self._verify_binding, range(len(self.issuers)), justifications))
        certificates = tuple(
            self.certified_masks[issuer].certificate
            for issuer, justification in zip(self.issuers, justifications, strict=True)
            if isinstance(justification, Excerpt)
        )
        return OwnRequest(tuple(justifications), certificates, self.has_late_issuer)

    def choose_justification(self, offset: int) -> MaskJustification:
        """Return the excerpt of the mask from the issuer at `offset` if it is usable, and else its seeds."""
        offer, message = self._challenge.offers[offset], self.certified_masks.get(self.issuers[offset])
        if offer is None:
            return None
        if message is None or find_binding(self.dealing, offset, message.excerpt) is None:
            return offer.seeds
        digest = compute_used_digest(self.dealing, offset, message.excerpt)
        return message.excerpt if digest == message.certificate.dealing_digest else offer.seeds

    def is_consistent(self, justifications: list[MaskJustification]) -> bool:
        """Check all bindings at once, which saves expanding each mask again."""
        fingerprint = compute_input_fingerprint(self.dealing, justifications)
        return encode_vector(fingerprint) == self._challenge.input_fingerprint

    def _verify_binding(self, offset: int, justification: MaskJustification) -> MaskJustification:
        offer = self._challenge.offers[offset]
        if offer is None or not isinstance(justification, Excerpt):
            return justification
        binding = find_binding(self.dealing, offset, justification)
        if binding == compute_seeds_fingerprint(self.dealing, offer.seeds):
            return justification
        description = "issued a mask that does not match its fingerprint"
        self.context.record_observation(self.issuers[offset], description)
        return offer.seeds
