"""Reveals the three lane masks, stage by stage, on the groups that may be opened and on no others.

An issuer sends its mask to its vertex as a claim of the audit. Its holders see no values: each checks the
table's fingerprints of its own blocks, and signs the whole table. If the claim fails, its receivers fetch the
blocks from the holders instead. Issuers and holders answer for a stage only once `add_stage` has given them
its groups.
"""

from functools import partial

import numpy as np

from peermean.crypto.field import FieldVector, encode_vector, sum_vectors
from peermean.crypto.fingerprint import Challenge
from peermean.protocol.core.quorum import format_member_names
from peermean.protocol.core.step import Context, Message, ProtocolViolationError
from peermean.protocol.core.terms import Term
from peermean.protocol.dealing.items import require_equal
from peermean.protocol.dealing.lane_masks import GroupMask
from peermean.protocol.dealing.records import DealingStore, Holding
from peermean.protocol.phases.audit.phase import Audit
from peermean.protocol.phases.audit.transfer import ClaimReceiver, ClaimSender
from peermean.protocol.phases.lane_opening.block_shares import create_shares
from peermean.protocol.phases.lane_opening.messages import (
    MESSAGE_TYPES,
    BlockOffer,
    BlockQuery,
    BlockRequest,
    BlockShare,
    StageMessage,
    TableRequest,
)
from peermean.protocol.phases.lane_opening.recovery import Recovery
from peermean.protocol.phases.lane_opening.stage import Stage
from peermean.protocol.phases.opening.summing_step import SummingStep


class LaneOpening(SummingStep):
    message_types = MESSAGE_TYPES

    def __init__(self, context: Context, records: DealingStore, audit: Audit) -> None:
        super().__init__(context)
        self.stages: list[Stage] = []
        self._records = records
        self._audit = audit
        self._recoveries: dict[tuple[int, int], Recovery] = {}
        """By stage and issuer, like `_checked_tables`."""
        self._checked_tables: set[tuple[int, int]] = set()
        self._shares: dict[BlockRequest, list[BlockShare]] = {}
        records.holding_listeners.append(lambda _: self.replay_messages() if self.stages else None)

    def list_participants(self) -> set[int]:
        """Return the issuers and their holders, who need the groups of each stage."""
        issuers = self.manifest.lane_mask_issuers
        return set(issuers).union(*map(self._records.scheme.get_holders, issuers))

    def add_stage(self, groups: GroupMask) -> None:
        context = self.context
        stage = Stage(context, self._records.scheme, self.manifest, len(self.stages), groups)
        self.stages.append(stage)
        self.replay_messages()
        is_issuer = context.own_index in self.manifest.lane_mask_issuers
        if is_issuer and (holding := self._load_holding(stage, context.own_index)):
            sender = self._audit.announce_claim(stage.create_claim(context.own_index))
            blocks = stage.expand_seeds(_get_seeds(holding).values())
            self.send_mask(sender, sum_vectors(blocks), blocks)

    def send_mask(self, sender: ClaimSender, mask: FieldVector, blocks: list[FieldVector]) -> None:
        claim, encoded_mask = sender.claim, encode_vector(mask)
        seed = claim.compute_challenge_seed(encoded_mask)
        table = encode_vector(_compute_fingerprints(seed, blocks))
        self.context.multicast(self.context.neighbors, TableRequest(claim.stage, claim.source, seed, table))
        sender.send_vector(encoded_mask, seed, {claim.source: table})

    def create_mask_receiver(self, stage_index: int, issuer: int, term: Term) -> ClaimReceiver:
        stage = self.stages[stage_index]
        return ClaimReceiver(stage.create_claim(issuer), term, partial(self._start_recovery, stage, issuer))

    def handle_message(self, sender: int, message: Message) -> bool:
        assert isinstance(message, StageMessage)
        issuer, is_reply = message.issuer, isinstance(message, BlockOffer | BlockShare)
        if issuer not in self.manifest.lane_mask_issuers:
            raise ProtocolViolationError(f"member {issuer} is not a lane-mask issuer")
        source = sender if is_reply else self.context.own_index
        if source not in (issuer, *self._records.scheme.get_holders(issuer)):
            raise ProtocolViolationError(f"member {source} holds no lane mask of issuer {issuer}")
        if not 0 <= message.stage < len(self.stages):
            return False
        return (self._handle_reply if is_reply else self._handle_request)(sender, message)

    def describe_delay(self) -> str | None:
        recoveries = self._recoveries.items()
        issuers = [issuer for (_, issuer), item in recoveries if item.is_overdue and item.term.is_needed]
        names = format_member_names(self.context.roster, issuers)
        return f"too few neighbors of {names} are reachable to open its lane mask" if issuers else None

    def _start_recovery(self, stage: Stage, issuer: int, term: Term) -> None:
        self._recoveries[stage.index, issuer] = Recovery(self, stage, issuer, term)
        self.replay_messages()

    def _load_holding(self, stage: Stage, issuer: int) -> Holding | None:
        holding = self._records.load_holding(issuer, stage.get_dealing_digest(issuer))
        return holding if holding is not None and holding.block_keys else None

    def _handle_reply(self, sender: int, message: StageMessage) -> bool:
        recovery = self._recoveries.get((message.stage, message.issuer))
        if recovery is None:
            return False
        if isinstance(message, BlockOffer):
            recovery.add_offer(sender, message)
        elif isinstance(message, BlockShare):
            recovery.add_share(sender, message)
        return True

    def _handle_request(self, sender: int, request: StageMessage) -> bool:
        stage = self.stages[request.stage]
        holding = self._load_holding(stage, request.issuer)
        if holding is None:
            return False
        if isinstance(request, TableRequest):
            self._sign_table(sender, request, stage, holding)
        elif (replies := self._create_replies(request, stage, holding)) and self.admit_request(
            sender, request
        ):
            for reply in replies:
                self.context.send(sender, reply)
        return True

    def _create_replies(self, request: StageMessage, stage: Stage, holding: Holding) -> list[StageMessage]:
        seeds = _get_seeds(holding)
        if isinstance(request, BlockQuery):
            return [BlockOffer(stage.index, request.issuer, tuple(seeds))]
        if not isinstance(request, BlockRequest) or request.block not in seeds:
            raise ProtocolViolationError(
                f"request for a block of issuer {request.issuer} that was not offered"
            )
        if request not in self._shares:
            header, block = holding.dealing.header, request.block
            self._shares[request] = create_shares(stage, request.issuer, header, block, seeds[block])
        return list(self._shares[request])

    def _sign_table(self, sender: int, request: TableRequest, stage: Stage, holding: Holding) -> None:
        issuer, seed = request.issuer, request.challenge_seed
        if sender != issuer:
            raise ProtocolViolationError(f"member {sender} sent the lane table of issuer {issuer}")
        if (stage.index, issuer) not in self._checked_tables:
            self._checked_tables.add((stage.index, issuer))
            claim, seeds = stage.create_claim(issuer), _get_seeds(holding)
            expected = claim.decode_table(request.table)[list(seeds)]
            actual = _compute_fingerprints(seed, stage.expand_seeds(seeds.values()))
            require_equal(actual, expected, "a block of the lane mask")
            self.context.send(issuer, claim.sign_table(seed, issuer, request.table, holding.role))


def _get_seeds(holding: Holding) -> dict[int, bytes]:
    return holding.get_seeds(holding.dealing.lane_item)


def _compute_fingerprints(challenge_seed: bytes, blocks: list[FieldVector]) -> FieldVector:
    return np.stack(list(map(Challenge(challenge_seed, len(blocks[0])).compute_fingerprint, blocks)))
