"""One member's parts in one stage: it follows the releases, and may be an issuer and a holder."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from peermean.protocol.core.step import Callback, ProtocolViolationError
from peermean.protocol.core.timeouts import SHARE_FLOOD_TICKS
from peermean.protocol.dealing.records import DealingStore
from peermean.protocol.phases.lane_opening import messages
from peermean.protocol.phases.lane_opening.block_shares import MaskAssembler
from peermean.protocol.phases.lane_opening.holder import Holder
from peermean.protocol.phases.lane_opening.issuer import Issuer
from peermean.protocol.phases.lane_opening.messages import BlockShare, StageMessage
from peermean.protocol.phases.lane_opening.recovery import Recovery
from peermean.protocol.phases.lane_opening.releases import ReleaseCollector
from peermean.protocol.phases.lane_opening.stage import Stage


class StageRunner:
    """Calls `on_change` when the stage may be complete, or a postponed message may be acceptable."""

    issuer_class = Issuer
    holder_class = Holder

    def __init__(
        self, stage: Stage, records: DealingStore, is_failed: Callable[[int], bool], on_change: Callback
    ) -> None:
        self.stage = stage
        self.releases = ReleaseCollector(stage, on_change)
        self._records = records
        self._on_change = on_change
        self._issuer: Issuer | None = None
        self._holders: dict[int, Holder] = {}
        self._flood_assemblers: dict[int, MaskAssembler] = {}
        self._accepts_flooded_shares = False
        self._flooding_issuers: set[int] = set()
        self._is_failed = is_failed
        for issuer in stage.issuers:
            if stage.context.own_index in stage.scheme.get_holders(issuer):
                self._holders[issuer] = self.holder_class(Recovery(stage, self.releases, issuer), is_failed)

    def start(self) -> None:
        for issuer in self.stage.issuers:
            self.load_holding(issuer)
        for holder in self._holders.values():
            holder.start()
        self.stage.context.call_after_idle_ticks(SHARE_FLOOD_TICKS, self._handle_flood_timeout)

    def load_holding(self, dealer: int) -> None:
        stage = self.stage
        if dealer not in self.releases.missing_issuers:
            return
        load_holding = partial(self._records.load_holding, dealer, stage.get_dealing_digest(dealer))
        if dealer in self._holders:
            self._holders[dealer].set_holding(load_holding())
            self._flooding_issuers.discard(dealer)
            self._on_change()
        elif dealer == stage.context.own_index and (holding := load_holding()) and holding.block_keys:
            self._issuer = self.issuer_class(stage, self.releases, holding, self._is_failed)
            self._issuer.start()

    def check_progress(self) -> None:
        if self._issuer is not None:
            self._issuer.check_progress()
        for holder in self._holders.values():
            holder.check_progress()
        if self._accepts_flooded_shares:
            for issuer in (self.releases.missing_issuers & self._holders.keys()) - self._flooding_issuers:
                self._flooding_issuers.add(issuer)
                self._holders[issuer].recovery.call_in_turn(partial(self._flood_own_shares, issuer))

    def handle_message(self, sender: int, message: StageMessage) -> bool:
        """Return False if `message` cannot be evaluated yet."""
        match message:
            case messages.LaneRelease():
                self._require_origin(message.origin)
                self.releases.add_release(message)
            case messages.LaneStripe():
                self._require_origin(message.origin)
                return self.releases.add_stripe(message)
            case BlockShare(origin=int(origin)):
                self._require_origin(origin)
                if not self._accepts_flooded_shares:
                    return False
                self._add_flooded_share(message, origin)
            case messages.IssuerNotice():
                self._get_holder(sender).add_notice()
            case messages.TableRequest():
                self._get_holder(sender).add_table(message)
            case messages.HolderRole():
                self._get_holder_for_peer(sender, message.issuer).add_role(sender, message)
            case messages.BlockRequest():
                self._get_holder_for_peer(sender, message.issuer).serve_block(sender, message)
            case BlockShare():
                self._get_holder_for_peer(sender, message.issuer).recovery.add_share(sender, message)
            case messages.ValuesReceipt():
                recovery = self._get_holder_for_peer(sender, message.issuer).recovery
                recovery.add_signature(sender, message.signature)
            case messages.TableReceipt() if self._issuer is not None:
                self._issuer.add_receipt(sender, message)
            case messages.LaneValues() if self._issuer is not None:
                self._require_issuer(sender)
                self._issuer.add_values(sender, message)
            case messages.TableCertified() if self._issuer is not None:
                self._issuer.add_certificate(sender, message)
        return True

    def _require_origin(self, origin: int) -> None:
        if not 0 <= origin < self.stage.context.roster.member_count:
            raise ProtocolViolationError(f"origin {origin} is not a member")

    def _require_issuer(self, member: int) -> None:
        if member not in self.stage.issuers:
            raise ProtocolViolationError(f"member {member} is not a lane-mask issuer")

    def _get_holder(self, issuer: int) -> Holder:
        if issuer not in self._holders:
            raise ProtocolViolationError(f"member {issuer} is not a neighboring lane-mask issuer")
        return self._holders[issuer]

    def _get_holder_for_peer(self, sender: int, issuer: int) -> Holder:
        holder = self._get_holder(issuer)
        if sender not in holder.recovery.others:
            raise ProtocolViolationError(f"member {sender} is not a holder of issuer {issuer}")
        return holder

    def _handle_flood_timeout(self) -> None:
        """Until now, flooded shares are postponed, so that a cheating holder cannot impose their cost."""
        self._accepts_flooded_shares = True
        self._on_change()

    def _flood_own_shares(self, issuer: int) -> None:
        holder, origin = self._holders[issuer], self.stage.context.own_index
        for block in holder.seeds:
            for share in holder.get_shares(block):
                self._add_flooded_share(replace(share, origin=origin), origin)

    def _add_flooded_share(self, share: BlockShare, origin: int) -> None:
        issuer = share.issuer
        self._require_issuer(issuer)
        if issuer not in self._flood_assemblers:
            self._flood_assemblers[issuer] = MaskAssembler(self.stage, issuer)
        assembler = self._flood_assemblers[issuer]
        if assembler.add_share(share):
            self.stage.context.broadcast(share, origin)
            if not assembler.missing_segments:
                self.releases.replaced_issuers.add(issuer)
                self.releases.add_sum((issuer,), assembler.get_values())
