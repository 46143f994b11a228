"""One slot on one member: its consensus, and the result runs of the sessions that it has consumed.

The refusals share one run, and so do the sessions without linked prices, so a batch costs one vote. If the
totals of that run stop arriving, each session with totals also gets its own: one that waits for a share then
holds up no other. Those runs have different collectors, because each costs a vote of every member.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np

from peermean.crypto.field import encode_vector
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.chain.admitted_sessions import AdmittedSessions
from peermean.protocol.chain.agreement import AgendaAgreement
from peermean.protocol.chain.amendment_rules import decode_expelled
from peermean.protocol.chain.refusals import HALF_OPENED_REASON, find_eligible_members
from peermean.protocol.chain.result_run import PricedResultRun, ResultCallback, ResultRun
from peermean.protocol.chain.rules import SlotRules
from peermean.protocol.chain.values import Opening, SlotValue
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.quorum import decode_bitmap, encode_bitmap, get_leader
from peermean.protocol.core.slots import compute_consensus_id
from peermean.protocol.core.timeouts import JOINT_RESULT_ROUND_TRIPS
from peermean.protocol.instance.certification import RESULT_ROLE
from peermean.protocol.instance.context import InstanceContext
from peermean.protocol.instance.endpoint import Endpoint
from peermean.protocol.instance.results import SessionOpening, SessionProgress
from peermean.protocol.instance.router import FrameRouter
from peermean.protocol.services import Services
from peermean.protocol.status import Observation
from peermean.statistics.plan import PassTotals
from peermean.statistics.spec import SessionSpec
from peermean.statistics.versions import REFUSAL_FORMAT_VERSION

EXPELLED_REASON = "a later roster version has expelled it"
REPEAT_REASON = "an earlier session with this topic and period has counted it"
LATER_PASS_REASON = "a later pass counts only the full members that the first pass has counted"


@dataclass(frozen=True)
class SlotServices:
    """What all slots of one chain share."""

    services: Services
    sessions: AdmittedSessions
    router: FrameRouter
    on_decision: Callable[[int, Decision, SlotValue], None]
    on_result: ResultCallback


class Slot(Endpoint):
    agreement_class = AgendaAgreement

    def __init__(self, shared: SlotServices, number: int, rules: SlotRules) -> None:
        """`rules` have the state before the slot, unless `apply_decision` follows at once."""
        consensus_id = compute_consensus_id(shared.services.roster, number)
        super().__init__(InstanceContext(shared.services, number, consensus_id, self.dispatch))
        self.number = number
        self.decided: SlotValue | None = None
        self.agreement = self.agreement_class(
            self.context, rules, shared.sessions.parts, partial(shared.on_decision, number)
        )
        self.runs: list[ResultRun] = []
        self._shared = shared
        self._sessions = shared.sessions
        self._first_runs: dict[bytes, ResultRun] = {}
        """Per session, the run that all members start at the decision."""
        self._is_joint_run_late = False
        self._split_at_round_trips = 0.0
        self._add_steps(*self.agreement.consensus.steps)

    @property
    def session_ids(self) -> list[bytes]:
        return self.decided.consumed_ids if self.decided else []

    @property
    def observations(self) -> list[Observation]:
        return [item for endpoint in (self, *self.runs) for item in endpoint.context.observations]

    def apply_decision(self, decision: Decision, value: SlotValue) -> None:
        self.decided = value
        self.agreement.consensus.adopt_decision(decision)
        self.agreement.record_decision(value)
        self._record_delays()
        if joint_ids := [
            item.admission.session_id for item in value.openings if not item.needs_price_agreement
        ]:
            self._start_run(value.coordinator, joint_ids)
        if value.refusals:
            self._start_refusal_run(value, value.refusals)

    def refuse_half_opened_session(self, session_id: bytes) -> None:
        """Certify the refusal of a session that this slot's released value opens. It is idempotent."""
        if self.decided is not None and session_id not in self._first_runs:
            self._start_refusal_run(self.decided, [(session_id, HALF_OPENED_REASON)])

    def update_state(self) -> None:
        """Take every step that has become possible. It is idempotent."""
        if (value := self.decided) is None:
            self.agreement.update_state()
            return
        for admission in (opening.admission for opening in value.openings):
            if admission.session_id not in self._first_runs and self._sessions.find_session(
                admission.session_id
            ):
                part, shared = self._sessions.load_part(admission), self._shared
                self._add_run(
                    PricedResultRun(shared.services, self.number, value.coordinator, shared.on_result, part)
                )
        self._sessions.start_summation(self.number, value)

    def add_totals(self, session_id: bytes, totals: PassTotals) -> None:
        if self.decided is None or (opening := self.decided.find_opening(session_id)) is None:
            raise ValueError(f"slot {self.number} does not open session {session_id.hex()}")
        part, run = self._sessions.load_part(opening.admission), self._first_runs[session_id]
        part.add_opening(self._build_opening(self.decided, opening, totals, part.plan.spec))
        run.add_part(part)
        if len(run.session_ids) == 1:
            return
        self._split_at_round_trips = (
            self._shared.services.clock.count_round_trips() + JOINT_RESULT_ROUND_TRIPS
        )
        if self._is_joint_run_late:
            self._start_separate_run(run, session_id)
        elif len(run.results) == 1:
            self._split_run_when_late(run)

    def mark_finished(self) -> None:
        for run in self.runs:
            run.certification.collector.cancel()

    def stop(self) -> None:
        """Cancel every callback. The stored votes remain, until the chain erases them."""
        for endpoint in (*self.runs, self):
            self._shared.router.remove_endpoint(endpoint)
        self._shared.services.counters["ended_instances"] += bool(self.runs)

    def _record_delays(self) -> None:
        """Many slow views in one slot mean that a quorum was missing, which is no coordinator's fault."""
        self.agreement.end_view()
        if len(leaders := self.agreement.slow_leaders) <= FAULT_BOUND:
            services = self._shared.services
            services.delays.extend(
                (leader, "coordinator") for leader in leaders if leader != services.own_index
            )

    def _split_run_when_late(self, joint_run: ResultRun) -> None:
        remaining_round_trips = self._split_at_round_trips - self._shared.services.clock.count_round_trips()
        if remaining_round_trips >= 1:
            self.context.call_after_round_trips(
                remaining_round_trips, partial(self._split_run_when_late, joint_run)
            )
            return
        self._is_joint_run_late = True
        for session_id in filter(self._sessions.is_unfinished, joint_run.results):
            self._start_separate_run(joint_run, session_id)

    def _start_separate_run(self, joint_run: ResultRun, session_id: bytes) -> None:
        context, index = self.context, joint_run.session_ids.index(session_id)
        self._shared.services.counters["separate_result_runs"] += 1
        collector = get_leader(context.roster, context.rotation_seed, RESULT_ROLE, index)
        self._start_run(collector, [session_id]).add_result(*joint_run.results[session_id])

    def _start_refusal_run(self, value: SlotValue, refusals: Sequence[tuple[bytes, str]]) -> None:
        run = self._start_run(value.coordinator, [session_id for session_id, _ in refusals])
        for session_id, reason in refusals:
            run.add_result(
                SessionProgress(
                    session_id, b"", b"", 0, refusal=reason, format_version=REFUSAL_FORMAT_VERSION
                ),
                None,
            )

    def _start_run(self, first_collector: int, session_ids: Sequence[bytes]) -> ResultRun:
        shared = self._shared
        return self._add_run(
            ResultRun(shared.services, self.number, first_collector, shared.on_result, session_ids)
        )

    def _add_run(self, run: ResultRun) -> ResultRun:
        self.runs.append(run)
        for session_id in run.session_ids:
            self._first_runs.setdefault(session_id, run)
        self._shared.router.add_endpoint(run)
        return run

    def _build_opening(
        self, value: SlotValue, opening: Opening, totals: PassTotals, spec: SessionSpec
    ) -> SessionOpening:
        """The summation has left the unopened elements of `totals` at zero."""
        member_count = self.context.roster.total_member_count
        is_dropped = decode_bitmap(opening.dropped, member_count) & ~decode_bitmap(
            opening.counted, member_count
        )
        is_expelled = decode_expelled(value.agenda.roster_items, member_count)
        is_eligible = find_eligible_members(self.context.roster, spec)

        def describe_exclusion(member: int) -> str:
            if is_eligible is not None and not is_eligible[member]:
                return LATER_PASS_REASON
            return EXPELLED_REASON if is_expelled[member] else REPEAT_REASON

        exclusions = tuple(
            (member, describe_exclusion(member)) for member in np.flatnonzero(is_dropped).tolist()
        )
        return SessionOpening(
            self.context.consensus_id,
            opening.counted,
            exclusions,
            encode_vector(totals.total),
            encode_bitmap(totals.opened_groups),
            prices=b"",
            session_index=0,
        )
