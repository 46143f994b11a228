"""Finds the members that made mixing fail, so that later sessions recompute their states.

1. An auditor that added the values without mixing floods a `Trace`: every dealer's value at a few positions
   where its mixing result was wrong.
2. Every member replays the recurrence for the whole graph on those positions, which gives the exact correct
   code of every state, and sends the auditor the first wrong states that it received.
3. The auditor floods a `Verdict` with the parties to the root disputes (see `disputes`).
4. A member distrusts them, unless its own mixing result equals the certified sum.

Nothing here is proof, and nobody is named in a result or an observation. A Byzantine auditor can have honest
members distrusted, but only in a session whose mixing failed, and that costs only traffic.
"""

from functools import cached_property, partial
from typing import TypeVar

import msgspec
import numpy as np

from peermean.crypto.field import FieldMatrix, FieldVector, decode_vector, encode_vector
from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.step import Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import ACCUSATION_TICKS, BLAME_LIFETIME_TICKS
from peermean.protocol.liveness.failure_rules import (
    LIAR_SESSION_COUNT,
    add_distrusted_members,
    age_distrusted_members,
    get_distrust_limit,
)
from peermean.protocol.manifest.mixing_graph import PROMPT_VIEW_COUNT
from peermean.protocol.phases.audit.checks import get_auditor
from peermean.protocol.phases.audit.messages import MAX_TRACED_POSITIONS
from peermean.protocol.phases.blame.disputes import (
    check_accusation,
    find_root_disputes,
    get_state_order,
    list_suspects,
)
from peermean.protocol.phases.blame.messages import Accusation, StateOrigin, Trace, Verdict
from peermean.protocol.phases.mixing.phase import Mixing
from peermean.protocol.phases.mixing.recurrence import replay_columns, select_positions

_SignedT = TypeVar("_SignedT", Trace, Verdict)


class Blame(Step):
    def __init__(self, context: Context, mixing: Mixing) -> None:
        super().__init__(context)
        self._mixing = mixing
        self._traced_auditors: set[int] = set()
        self._accusations: dict[int, Accusation] = {}
        self._verdicts: dict[int, Verdict] = {}
        self._certified_sum: FieldVector | None = None

    def get_handlers(self) -> Handlers:
        return {Trace: self.handle_trace, Accusation: self.handle_accusation, Verdict: self.handle_verdict}

    def start_trace(self, positions: tuple[int, ...], columns: FieldMatrix) -> None:
        """Start blame as an auditor, given every member's value at the wrong `positions`, if any."""
        context = self.context
        if not positions or context.own_index not in self._auditors - self._traced_auditors:
            return
        trace = Trace(context.own_index, positions, encode_vector(columns.ravel()), b"")
        self.handle_trace(context.own_index, self._sign_message(trace))
        context.call_after_ticks(ACCUSATION_TICKS, self._poll_accused_members)

    def handle_certified_sum(self, total: FieldVector) -> None:
        if self._certified_sum is not None:
            return
        self._certified_sum = total
        age_distrusted_members(self.context)
        result = self._mixing.result
        # Unfinished mixing goes on until its deadlines have exposed the member that stalls it.
        if self._mixing.streams and (result is None or not np.array_equal(result, total)):
            self.context.extend_lifetime(BLAME_LIFETIME_TICKS)
        for verdict in self._verdicts.values():
            self._apply_verdict(verdict)

    def handle_trace(self, sender: int, trace: Trace) -> None:
        if trace.auditor in self._traced_auditors:
            return
        columns = self._decode_columns(trace)
        self._check_signature(trace)
        self._traced_auditors.add(trace.auditor)
        self.context.extend_lifetime(BLAME_LIFETIME_TICKS)
        self.context.broadcast(trace, trace.auditor)
        self.context.call_soon(partial(self._send_accusation, trace, columns))

    def handle_accusation(self, sender: int, accusation: Accusation) -> None:
        if not self._mixing.is_started:
            return
        check_accusation(self._mixing.graph, sender, accusation)
        # A distrusted member has nothing to lose by a false accusation, which could excuse another liar.
        is_trusted = sender not in self.context.memory.distrusted_members
        if is_trusted and self.context.own_index in self._traced_auditors:
            self._accusations.setdefault(sender, accusation)

    def handle_verdict(self, sender: int, verdict: Verdict) -> None:
        if verdict.auditor in self._verdicts:
            return
        context = self.context
        if len(verdict.suspects) > get_distrust_limit(context) or not all(
            0 <= suspect < context.roster.member_count for suspect in verdict.suspects
        ):
            raise ProtocolViolationError("verdict with too many or unknown suspects")
        self._check_signature(verdict)
        self._verdicts[verdict.auditor] = verdict
        context.broadcast(verdict, verdict.auditor)
        self._apply_verdict(verdict)

    def find_wrong_states(self, positions: list[int], columns: FieldVector) -> list[StateOrigin]:
        """Return the earliest round's received states that differ from the replay at `positions`."""
        context, graph = self.context, self._mixing.graph
        if not self._mixing.streams:
            return []
        history = replay_columns(
            self._mixing.manifest.schedule,
            graph.neighbor_array,
            graph.vertex_mask,
            graph.sum_clusters(columns),
        )
        for round_index, correct_codes in enumerate(history):
            wrong_states = [
                StateOrigin(round_index, vertex, stream.sources[round_index])
                for vertex, stream in self._mixing.streams.items()
                if stream.sources.get(round_index, context.own_index) != context.own_index
                and not np.array_equal(
                    select_positions(stream.get_codes(round_index), positions), correct_codes[vertex]
                )
            ]
            if wrong_states:
                return sorted(wrong_states, key=partial(get_state_order, context, graph))
        return []

    def choose_suspects(self) -> list[int]:
        """Return the members that this auditor's verdict names."""
        disputes = find_root_disputes(self.context, self._mixing.graph, self._accusations)
        return list_suspects(self._mixing.graph, disputes)[: get_distrust_limit(self.context)]

    @cached_property
    def _auditors(self) -> set[int]:
        """Only the auditors of the first views can flood a trace and a verdict, one each."""
        return {get_auditor(self.context, view) for view in range(PROMPT_VIEW_COUNT)}

    def _decode_columns(self, trace: Trace) -> FieldVector:
        member_count, position_count = self.context.roster.member_count, len(trace.positions)
        if not 1 <= position_count <= MAX_TRACED_POSITIONS or not all(
            0 <= position < self.context.layout.length for position in trace.positions
        ):
            raise ProtocolViolationError(f"a trace needs 1 to {MAX_TRACED_POSITIONS} positions of the layout")
        try:
            return decode_vector(trace.columns, member_count * position_count).reshape(member_count, -1)
        except ValueError as error:
            raise ProtocolViolationError(f"malformed trace columns: {error}") from error

    def _compute_statement(self, message: Trace | Verdict) -> bytes:
        return compute_digest(
            "blame", self.context.instance_id, msgspec.structs.replace(message, signature=b"")
        )

    def _sign_message(self, message: _SignedT) -> _SignedT:
        signature = self.context.identity.sign(self._compute_statement(message))
        return msgspec.structs.replace(message, signature=signature)

    def _check_signature(self, message: Trace | Verdict) -> None:
        if message.auditor not in self._auditors or not verify_signature(
            self.context.roster.members[message.auditor].signing_key,
            self._compute_statement(message),
            message.signature,
        ):
            raise ProtocolViolationError(f"{type(message).__name__} is not signed by an auditor")

    def _send_accusation(self, trace: Trace, columns: FieldVector) -> None:
        if self._mixing.is_started and (
            wrong_states := self.find_wrong_states(list(trace.positions), columns)
        ):
            self.context.send_to_collector(trace.auditor, Accusation(tuple(wrong_states[:FAULT_BOUND])))

    def _poll_accused_members(self) -> None:
        """Fetch accusations that were lost on the way, because each one can clear its sender."""
        accused = {origin.source for report in self._accusations.values() for origin in report.wrong_states}
        for member in sorted(accused - self._accusations.keys() - {self.context.own_index}):
            self.context.poll_member(member)
        self.context.call_after_ticks(ACCUSATION_TICKS, self._send_verdict)

    def _send_verdict(self) -> None:
        own_index = self.context.own_index
        self.handle_verdict(
            own_index, self._sign_message(Verdict(own_index, tuple(self.choose_suspects()), b""))
        )

    def _apply_verdict(self, verdict: Verdict) -> None:
        result, total = self._mixing.result, self._certified_sum
        if total is not None and (result is None or not np.array_equal(result, total)):
            add_distrusted_members(self.context, verdict.suspects, LIAR_SESSION_COUNT)
