"""Building blocks of cheating coordinators."""

import random
from collections.abc import Collection

import numpy as np

from peermean.protocol.chain.slot import Slot
from peermean.protocol.consensus.proposer import Proposer
from peermean.protocol.consensus.replica import Consensus
from peermean.protocol.core.step import Context
from peermean.protocol.manifest.model import Accusation, Manifest, build_manifest
from peermean.protocol.manifest.planning import select_lane_mask_issuers
from peermean.protocol.phases.agreement.subject import SlotAgreement
from peermean.protocol.phases.composition.phase import CompositionExchange


def create_agreement_class(proposer_class: type[Proposer[Manifest]]) -> type[SlotAgreement]:
    class CheatingConsensus(Consensus[Manifest]):
        def create_proposer(self) -> Proposer[Manifest]:
            return proposer_class(self.context, self.subject, self.clock, self.voter, self.publish_message)

    class CheatingAgreement(SlotAgreement):
        consensus_class = CheatingConsensus

    return CheatingAgreement


def create_slot_class(cheating_agreement_class: type[SlotAgreement]) -> type[Slot]:
    class CheatingSlot(Slot):
        agreement_class = cheating_agreement_class

    return CheatingSlot


def create_proposing_slot_class(cheating_exchange_class: type[CompositionExchange]) -> type[Slot]:
    class CheatingSlot(Slot):
        exchange_class = cheating_exchange_class

    return CheatingSlot


def create_generator(context: Context) -> random.Random:
    return random.Random(context.generate_random_bytes(8))


def choose_victim(context: Context, manifest: Manifest) -> int:
    """Return another member with an entry, if possible one that the batch's first session counts."""
    members = [*manifest.list_counted(), *np.flatnonzero(manifest.entry_mask).tolist()]
    return int(next(member for member in members if member != context.own_index))


def omit_entries(
    context: Context, manifest: Manifest, omitted: Collection[int], accusations: Collection[Accusation] = ()
) -> Manifest:
    """Return `manifest` without the entries of `omitted`. Only the privacy rule may no longer hold."""
    roster = context.roster
    members = [member for member in np.flatnonzero(manifest.entry_mask).tolist() if member not in omitted]
    entries = [entry for entry in map(manifest.get_entry, members) if entry is not None]
    draft = build_manifest(roster, entries, ())
    issuers = select_lane_mask_issuers(roster, context.rotation_seed, draft.entry_mask) or ()
    return build_manifest(roster, entries, issuers, context.own_index, accusations)
