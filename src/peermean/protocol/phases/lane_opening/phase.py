"""Removes the lane masks from the certified sum, stage by stage.

Stage 0 opens the counts of the sessions with enough inputs. It follows from the manifest, so it runs during
mixing. Every member derives each later stage's groups itself, from the certified sum and the earlier stages,
so an honest issuer or holder reveals nothing of any other group. The values are unique and carry their own
evidence, so they need no global vote.
"""

from collections.abc import Callable
from functools import partial

import numpy as np

from peermean.crypto.field import FieldVector, add_vectors
from peermean.protocol.core.step import Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import DELAY_REPORT_TICKS
from peermean.protocol.dealing.lane_masks import GroupMask
from peermean.protocol.dealing.records import DealingStore
from peermean.protocol.delivery.early_messages import MAX_BYTES_PER_SENDER, EarlyMessageBuffer
from peermean.protocol.liveness.failure_rules import ISSUER_RULE
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.lane_opening import messages
from peermean.protocol.phases.lane_opening.messages import StageMessage
from peermean.protocol.phases.lane_opening.stage import Stage
from peermean.protocol.phases.lane_opening.stage_runner import StageRunner
from peermean.statistics.plan import PassTotals

COUNT_STAGE = 0


class LaneOpening(Step):
    """Call `start` if a session is viable, then `handle_certified_sum`. `on_complete` is called once."""

    runner_class = StageRunner

    _manifest: Manifest
    _total: FieldVector
    """The opened masks, plus the certified sum once it is known."""

    def __init__(
        self, context: Context, records: DealingStore, on_complete: Callable[[PassTotals], None]
    ) -> None:
        super().__init__(context)
        self.records = records
        self._on_complete = on_complete
        self._opened_groups: GroupMask = np.zeros(context.layout.group_count, np.bool_)
        self._postponed_messages: EarlyMessageBuffer[StageMessage] = EarlyMessageBuffer(
            max_bytes=MAX_BYTES_PER_SENDER
        )
        self._stage_index = COUNT_STAGE
        self._runner: StageRunner | None = None
        self._has_sum = False
        self._is_waiting_for_sum = False
        self._overdue_stage_index: int | None = None
        self._replacement_stages: dict[int, int] = {}
        """Per issuer, the last stage in which its holders opened its mask."""
        self._senders: set[int] = set()
        records.holding_listeners.append(self._handle_holding)

    def get_handlers(self) -> Handlers:
        return dict.fromkeys(messages.MESSAGE_TYPES, self._handle_message)

    def start(self, manifest: Manifest) -> None:
        layout = self.context.layout
        self._manifest, self._total = manifest, np.zeros(layout.length, np.uint32)
        groups = layout.select_count_groups(manifest.get_opened_sessions(layout.session_count))
        self.context.call_soon(partial(self._begin_stage, groups))

    def handle_certified_sum(self, masked_sum: FieldVector) -> None:
        self._total, self._has_sum = add_vectors(self._total, masked_sum), True
        if self._is_waiting_for_sum:
            self.context.call_soon(self._select_stage)

    def handle_peer_change(self) -> None:
        if self._runner is not None:
            self._runner.check_progress()

    def describe_delay(self) -> str | None:
        if self._runner is None or self._overdue_stage_index != self._stage_index:
            return None
        members = self.context.roster.members
        names = ", ".join(members[issuer].name for issuer in sorted(self._runner.releases.missing_issuers))
        return f"too few neighbors of {names} are reachable to open its lane mask"

    def _handle_holding(self, dealer: int) -> None:
        if self._runner is not None:
            self.context.call_soon(partial(self._runner.load_holding, dealer))

    def _advance_stage(self) -> None:
        self._stage_index += 1
        self._is_waiting_for_sum = not self._has_sum
        if self._has_sum:
            self._select_stage()

    def _select_stage(self) -> None:
        groups = self.context.layout.select_groups(self._total, self._opened_groups) & ~self._opened_groups
        if groups.any():
            self._begin_stage(groups)
        else:
            self._on_complete(PassTotals(self._total, self._opened_groups))

    def _begin_stage(self, groups: GroupMask) -> None:
        context = self.context
        stage = Stage(context, self.records.scheme, self._manifest, self._stage_index, groups)
        on_change = partial(context.call_soon, self._check_stage)
        self._runner = self.runner_class(stage, self.records, self._is_issuer_failed, on_change)
        self._runner.start()
        context.call_after_ticks(DELAY_REPORT_TICKS, partial(self._mark_overdue, stage.index))
        self._check_stage()

    def _check_stage(self) -> None:
        runner = self._runner
        if runner is None:
            return
        if runner.releases.missing_issuers:
            self._postponed_messages.replay_messages(self.context, self._handle_message, "lane opening")
            runner.check_progress()
            return
        self._runner, stage = None, runner.stage
        for message_type in (messages.LaneValues, messages.BlockShare):
            self.context.withdraw(message_type)
        self._replacement_stages |= dict.fromkeys(runner.releases.replaced_issuers, stage.index)
        # The issuers subtracted their masks.
        masked_values = self._total.take(stage.positions)
        self._total[stage.positions] = add_vectors(masked_values, runner.releases.compute_total())
        self._opened_groups |= stage.groups
        self._advance_stage()

    def _is_issuer_failed(self, issuer: int) -> bool:
        """An issuer that was only late for the counts, under the load of mixing, has not failed."""
        stage_index = self._replacement_stages.get(issuer)
        is_replaced = stage_index is not None and (stage_index != COUNT_STAGE or issuer not in self._senders)
        return is_replaced or ISSUER_RULE.is_failed(self.context, issuer)

    def _mark_overdue(self, stage_index: int) -> None:
        self._overdue_stage_index = stage_index

    def _handle_message(self, sender: int, message: StageMessage) -> None:
        if self.context.roster.get_distances(self.context.own_index)[sender] > 2:
            raise ProtocolViolationError(f"member {sender} is too distant to take part in a lane opening")
        if isinstance(message, messages.LaneValues | messages.TableRequest):
            self._senders.add(sender)
        if message.stage < self._stage_index:
            return
        runner = self._runner if message.stage == self._stage_index else None
        if runner is None or not runner.handle_message(sender, message):
            self._postponed_messages.add_message(sender, message)
