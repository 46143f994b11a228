"""`fault_run` for the engine that deals after the close.

Transient faults hit any number of members. Cheaters and members that lose their disk or depart are together
at most F per neighborhood, the condition under which every session must finish once the faults stop.

The seed selects one of `PERIOD_MODES`. An earlier period runs without faults, and leaves the topic's history.
"""

import contextlib
import hashlib
import random
import struct
from collections import Counter
from dataclasses import replace
from functools import partial
from typing import cast
from unittest.mock import patch

import msgspec
import numpy as np

from peermean.membership.roster import Roster
from peermean.protocol.chain.slot import Slot, SlotDecision
from peermean.protocol.core.frames import Direct, Gossip, Relayed, decode_frame, encode
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.engine.base import BaseEngine
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.contribution.messages import Dealing
from peermean.testing.cheaters import CHAIN_STRATEGIES, ORGANIZER_STRATEGIES, STRATEGIES, get_engine_class
from peermean.testing.engine_adapter import (
    get_slot_leader,
    has_unverified_disk,
    use_large_alliance_paths,
)
from peermean.testing.fault_injector import FaultInjector, list_record_kinds
from peermean.testing.fault_run import DEFAULT_OPTIONS, RunOptions, RunReport
from peermean.testing.fault_schedule import (
    DISK_FAULT_KINDS,
    Fault,
    add_departure,
    draw_log_uniform,
    plan_faults,
    plan_incident,
    plan_read_errors,
)
from peermean.testing.frame_recorder import FrameRecorder
from peermean.testing.freight import Market, generate_market
from peermean.testing.history import History, Violation
from peermean.testing.history_checks import find_violations
from peermean.testing.lane_checks import find_published_lanes
from peermean.testing.placement import place_cheaters
from peermean.testing.simulated_client import SimulatedClient, create_spec
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from peermean.testing.simulator import Simulation, create_members

MEMBER_COUNTS = (9, 10, 10, 10, 11, 12, 12, 12, 14, 16)
PERIOD_MODES: tuple[tuple[str | None, str], ...] = (
    (None, "exact"),
    (None, "protected"),
    ("exact", "protected"),
    ("protected", "protected"),
    ("exact", "protected"),
)
"""The mode of an earlier period, if any, and that of the sessions under faults."""
ENDINGS = ("close", "close", "close", "close", "schedule", "grace", "cancel")
LONG_GRACE_SECONDS = 10
DEPARTURE_PROBABILITY = 0.4
DEGREE = 8
LANE_COUNT = 3
MESSAGE_DELAYS_SECONDS = (0.001, 0.005, 0.005, 0.04)
SESSION_MESSAGE_DELAYS = 60
"""About the length of a session without faults, in maximum message delays."""
POLL_SECONDS = 0.1
UNREACHED_UNIX_SECONDS = 4_000_000_000
PROGRESS_TIMEOUT_SECONDS = 300.0
ABSENCE_SECONDS = 20.0

_FRAME_HEADER = struct.Struct("<dHH")


def _choose_chain_cheaters(roster: Roster, generator: random.Random) -> dict[int, str]:
    """Return the strategy of the last organizer and, in half of the runs, that of an early slot's leader."""
    strategies = {max(roster.organizers): generator.choice(ORGANIZER_STRATEGIES)}
    strategy, role = generator.choice(list(CHAIN_STRATEGIES.items()))
    leader = get_slot_leader(roster, generator.randrange(3), role)
    if leader not in roster.organizers and generator.random() < 0.5:
        strategies[leader] = strategy
    return strategies


class DealingDecisionRecorder:
    """Records each committed manifest and result certificate, even if only one member has it in memory."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._decided_slots: set[Slot] = set()
        self._certified_instances: set[Instance] = set()

    def inspect_engine(self, engine: BaseEngine) -> None:
        for slot in cast(Engine, engine).chain.slots.values():
            if slot.decided is not None and slot not in self._decided_slots:
                self._decided_slots.add(slot)
                self._record_manifest(f"slot {slot.number}", slot.decided)
            instance = slot.instance
            if instance and instance.certification.certificate and instance not in self._certified_instances:
                self._certified_instances.add(instance)
                self._record_certificate(instance)

    def _record_manifest(self, name: str, decided: SlotDecision) -> None:
        self._history.record_decision("", f"manifest of {name}", decided.decision.value, name)
        for index, session_id in enumerate(decided.consumed_ids):
            self._history.record_decision(session_id.hex(), "opening", (name, index), name)

    def _record_certificate(self, instance: Instance) -> None:
        certificate, name = instance.certification.certificate, f"slot {instance.context.slot_number}"
        assert certificate is not None
        self._history.record_decision("", f"result of {name}", certificate.digests, name)
        for progress in (part.progress for part in instance.parts if part.progress.is_final):
            if (digest := progress.compute_digest()) in certificate.digests:
                self._history.record_decision(progress.session_id.hex(), "result", digest, name)


class DealingRecorder(FrameRecorder):
    def handle_frame(self, source: int, destination: int, data: bytes) -> None:
        super().handle_frame(source, destination, data)
        with contextlib.suppress(ProtocolViolationError, ValueError):
            frame = decode_frame(data)
            if isinstance(frame, Direct | Gossip) or (isinstance(frame, Relayed) and frame.source == source):
                header = msgspec.msgpack.decode(frame.body, type=Dealing).header
                self._history.record_statement(
                    source, frame.instance_id[:CONSENSUS_ID_SIZE].hex(), "dealing", encode(header)
                )


class DealingFaultRun:
    def __init__(self, seed: int, options: RunOptions = DEFAULT_OPTIONS) -> None:
        self._options = options
        self.seed = seed
        generator = self._generator = random.Random(f"fault run {seed}")
        member_count = options.member_count or generator.choice(MEMBER_COUNTS)
        roster = create_members(member_count, DEGREE, 0, options.organizer_count)[1]
        # A separate generator, so that the incidents do not change the seed's other choices.
        variation = self._variation = random.Random(f"variation {seed}")
        self.strategies = _choose_chain_cheaters(roster, variation) if options.organizer_count > 1 else {}
        damaged_members = []
        for member in place_cheaters(roster.neighbors, None, seed, excluded=(), required=[*self.strategies]):
            draw = generator.random()
            if member in self.strategies:
                continue
            if draw < 0.35 and member not in roster.organizers:
                self.strategies[member] = generator.choice(sorted(STRATEGIES))
            elif draw < 0.75:
                damaged_members.append(member)
        # Honest organizers stay, because their sessions could otherwise remain open.
        departing_members = sorted({*self.strategies, *set(damaged_members) - roster.organizers})
        honest_members = [member for member in range(member_count) if member not in self.strategies]
        damaged_members += generator.sample(honest_members, options.excess_disk_count)
        classes = {member: get_engine_class(name) for member, name in self.strategies.items()}
        delay_seconds = generator.choice(MESSAGE_DELAYS_SECONDS)
        self.simulation = Simulation(
            member_count,
            seed,
            DEGREE,
            classes,
            max_delay_seconds=delay_seconds,
            organizer_count=options.organizer_count,
        )
        self.history = History(roster, self.strategies, self.simulation.identities)
        self._client = SimulatedClient(self.simulation, self.history)
        self._recorder = DealingRecorder(self.history)
        self._trace = hashlib.sha256()
        self.simulation.frame_listeners += [self._recorder.handle_frame, self._hash_frame]
        self.simulation.engine_listeners.append(DealingDecisionRecorder(self.history).inspect_engine)
        self._unverified_engines: set[BaseEngine] = set()
        if options.excess_disk_count:
            self.simulation.engine_listeners.append(self._record_unverified_disk)
        self.injector = FaultInjector(self.simulation, self.history)
        session_count = options.organizer_count - 1 + generator.choice((1, 1, 2, 2, 3))
        self._close_times = [generator.uniform(1.0, 1.5) for _ in range(session_count)]
        self._markets: dict[str, Market] = {}
        """Per acknowledged announcement."""
        self._earlier_mode, self._mode = PERIOD_MODES[seed % len(PERIOD_MODES)]
        self._periods = {"earlier"}
        """Those for which the owners submit inputs."""
        self._earlier_ids: list[str] = []
        market = generate_market(3 * member_count, LANE_COUNT, seed)
        self._topic_market = replace(market, lane_popularity=np.array([np.inf, np.inf, 0.5]))
        """The catalog of the protected sessions. Its last lane is near the contributor threshold."""
        self.faults: list[Fault] = plan_faults(generator, member_count, damaged_members, self._draw_start)
        self.has_large_alliance_paths = variation.random() < options.large_alliance_share
        self.incidents = [
            plan_incident(variation, member_count, damaged_members, list_record_kinds())
            for _ in range(variation.randint(0, options.max_incident_count))
        ]
        organizers = range(options.organizer_count)
        self._organizers = variation.choices(organizers, [3, *(1 for _ in organizers[1:])], k=session_count)
        if self.incidents:
            # Many independent faults would end most instances before any incident.
            self.faults = [fault for fault in self.faults if variation.random() < 0.25]
            # Some sessions close during an incident.
            self._close_times[-1] += variation.choice((0.0, draw_log_uniform(variation, 0.2, 6.0)))
            self._earlier_mode = variation.choice((None, self._earlier_mode))
            self.injector.fault_listeners.append(self._schedule_correction)
            if variation.random() < DEPARTURE_PROBABILITY:
                self.incidents[0] = add_departure(variation, self.incidents[0], departing_members)
        if absent_count := round(options.absent_share * member_count):
            absent_members = tuple(generator.sample(range(1, member_count), absent_count))
            self.faults.append(Fault("pause", absent_members, 0.9, ABSENCE_SECONDS))
        for _ in range(options.read_fault_count):
            self.faults.append(plan_read_errors(generator, member_count, self._draw_start()))

    def run(self) -> RunReport:
        if not self.has_large_alliance_paths:
            return self._run_sessions()
        with (
            use_large_alliance_paths(),
            patch("peermean.protocol.phases.mixing.phase.MAX_REDUNDANT_BYTES", 0),
        ):
            return self._run_sessions()

    def _run_sessions(self) -> RunReport:
        simulation, injector = self.simulation, self.injector
        self._poll_periodically()
        if self._earlier_mode is not None:
            self._run_earlier_period(self._earlier_mode)
        simulation.call_later(
            min(self._close_times), partial(injector.pending_incidents.extend, self.incidents)
        )
        for fault in self.faults:
            injector.schedule_fault(fault)
            if fault.kind in DISK_FAULT_KINDS and self._generator.random() < 0.5:
                simulation.call_later(fault.end_seconds, partial(self._resubmit_inputs, fault.members[0]))
        for number, close_seconds in enumerate(self._close_times):
            start_seconds = self._generator.uniform(0.0, close_seconds - 0.5)
            start_session = partial(self._start_session, number, close_seconds - start_seconds)
            simulation.call_later(start_seconds, start_session)
        self._wait_for_recovery()
        violations = find_violations(self.history, self._list_remaining_members())
        if self._is_announcement_pending():
            violations.append(Violation("progress", "", "the organizer did not accept an announcement"))
        counters = self._count_events()
        counters["runs with guests"] = any(
            node.engine.counters["bytes_GuestMessage"] for node in simulation.nodes
        )
        if self._options.excess_disk_count:
            counters["runs without progress"] = int(not self._is_finished())
            violations = [violation for violation in violations if violation.check != "progress"]
        recovery_seconds = simulation.now_seconds - injector.end_seconds
        return RunReport(self.seed, violations, counters, recovery_seconds, self._trace.hexdigest())

    def _wait_for_recovery(self) -> None:
        """Run until the faults have ended, and then until the sessions are final or the timeout expires."""
        simulation, injector = self.simulation, self.injector
        injector.end_seconds = max(injector.end_seconds, simulation.now_seconds + max(self._close_times))
        while (quiet_seconds := simulation.now_seconds - injector.end_seconds) < PROGRESS_TIMEOUT_SECONDS:
            if quiet_seconds >= POLL_SECONDS and self._is_finished():
                return
            simulation.run_for(POLL_SECONDS)

    def _run_earlier_period(self, mode: str) -> None:
        history, market = self.history, self._topic_market

        def submit_inputs(session_id: str) -> None:
            self._earlier_ids.append(session_id)
            for member in range(len(self.simulation.nodes)):
                self._client.submit_inputs(member, session_id, [market.get_submission(member)])
            self.simulation.call_later(5 * POLL_SECONDS, partial(self._client.close_session, session_id))

        def is_finished() -> bool:
            return any(
                not history.list_pending_members(item, history.honest_members) for item in self._earlier_ids
            )

        spec = create_spec(market, "earlier", **{"mode": mode} | self._options.session_fields)
        self._client.announce_session(spec, submit_inputs)
        self.simulation.run_until(is_finished, PROGRESS_TIMEOUT_SECONDS, POLL_SECONDS)

    def _draw_start(self) -> float:
        """Most faults start while a session would be running, and the others before or after it."""
        generator, draw = self._generator, self._generator.random()
        close_seconds = generator.choice(self._close_times)
        if draw < 0.15:
            return generator.uniform(0.0, close_seconds)
        if draw < 0.7:
            session_seconds = SESSION_MESSAGE_DELAYS * self.simulation.max_delay_seconds
            return close_seconds + session_seconds * generator.random() ** 2
        return close_seconds + draw_log_uniform(generator, 0.05, 4.0)

    def _start_session(self, number: int, open_seconds: float) -> None:
        """Some sessions repeat the first one's period, and some members correct or omit their input."""
        generator, member_count = self._generator, len(self.simulation.nodes)
        market = generate_market(3 * member_count, LANE_COUNT, generator.getrandbits(32), number == 0)
        if self._mode == "protected":
            market = replace(self._topic_market, seed=market.seed)
        period = str(number if generator.random() < 0.85 else 0)
        # A distinct closes_at keeps a repeated period with the same catalog from being the same session.
        fields = {"mode": self._mode, "closes_at": UNREACHED_UNIX_SECONDS + number}
        close_seconds = self.simulation.now_seconds + open_seconds
        ending = self._variation.choice(ENDINGS) if self.incidents else "close"
        if ending == "schedule":
            fields["closes_at"] = UNIX_EPOCH_SECONDS + close_seconds
        elif ending == "grace":
            fields["grace_seconds"] = LONG_GRACE_SECONDS
        spec = create_spec(market, period, **fields | self._options.session_fields)
        self._periods.add(period)

        def submit_inputs(session_id: str) -> None:
            self._markets[session_id] = market
            for member in range(member_count):
                indexes = generator.choices([[], [member_count + member, member], [member]], (1, 1, 12))[0]
                self._client.submit_inputs(member, session_id, [market.get_submission(i) for i in indexes])
            delay_seconds = max(close_seconds - self.simulation.now_seconds, 3 * POLL_SECONDS)
            self.simulation.call_later(delay_seconds, partial(self._client.close_session, session_id))
            if ending == "cancel":
                delay_seconds += self._variation.uniform(-0.2, 0.8)
                self.simulation.call_later(delay_seconds, partial(self._client.cancel_session, session_id))

        self._client.announce_session(spec, submit_inputs, self._organizers[number])

    def _schedule_correction(self, fault: Fault) -> None:
        """During or just after some faults, the owner of an affected member corrects its inputs."""
        generator = self._variation
        if fault.members and generator.random() < (0.6 if fault.kind in DISK_FAULT_KINDS else 0.2):
            resubmit = partial(
                self._resubmit_inputs, generator.choice(fault.members), generator.randint(1, 2)
            )
            self.simulation.call_later(
                fault.duration_seconds * generator.choice((1.0, generator.random() ** 3)), resubmit
            )

    def _resubmit_inputs(self, member: int, revision: int = 2) -> None:
        """The owner submits new data to every session."""
        for session_id, market in self._markets.items():
            submission = market.get_submission(revision * len(self.simulation.nodes) + member)
            self._client.submit_inputs(member, session_id, [submission])

    def _poll_periodically(self) -> None:
        self._client.poll()
        for session_id, session in self.history.sessions.items():
            if session.spec.period not in self._periods:  # A cheating organizer has made it up.
                self._periods.add(session.spec.period)
                market = replace(self._topic_market, seed=self._variation.getrandbits(32))
                for member in range(len(self.simulation.nodes)) if self._mode == "protected" else ():
                    self._client.submit_inputs(member, session_id, [market.get_submission(member)])
        self.simulation.call_later(POLL_SECONDS, self._poll_periodically)

    def _record_unverified_disk(self, engine: BaseEngine) -> None:
        """With more than F lost witnesses, a member cannot check its disk, and discards its inputs."""
        if has_unverified_disk(engine) and engine not in self._unverified_engines:
            self._unverified_engines.add(engine)
            self.history.record_disk_loss(engine.services.own_index)

    def _list_remaining_members(self) -> list[int]:
        return [item for item in self.history.honest_members if item not in self.injector.departed_members]

    def _is_announcement_pending(self) -> bool:
        announced_counts = Counter(self.history.sessions[item].organizer for item in self._markets)
        return not self.injector.departed_members.issuperset(Counter(self._organizers) - announced_counts)

    def _is_finished(self) -> bool:
        history, members = self.history, self._list_remaining_members()
        return not self._is_announcement_pending() and not any(
            history.list_pending_members(session_id, members) for session_id in history.sessions
        )

    def _hash_frame(self, source: int, destination: int, frame: bytes) -> None:
        self._trace.update(_FRAME_HEADER.pack(self.simulation.now_seconds, source, destination) + frame)

    def _count_events(self) -> Counter[str]:
        faults = [fault for _, fault in self.injector.started_faults]
        counters = Counter(f"fault: {fault.kind}" for fault in faults)
        counters.update(f"cheater: {strategy}" for strategy in self.strategies.values())
        faulty_members = {member for fault in faults for member in fault.members}
        for session_id, session in self.history.sessions.items():
            if session_id in self._earlier_ids:
                continue
            counters.update(f"session: {status}" for status, _ in session.answers)
            counters += self.history.count_exclusions(session_id, faulty_members)
            counters["contributions read"] += len(session.report_digests)
            for result in session.list_results():
                history = "with" if result["history_session"] else "without"
                counters[f"result: {session.spec.mode} {history} history"] += 1
                counters["published lanes"] += int(find_published_lanes(result["lanes"]).sum())
        counters["aborted runs"] = sum(node.abort_count for node in self.simulation.nodes)
        counters["recorded votes"] = self._recorder.vote_count
        counters["recorded decisions"] = self.history.count_decisions()
        return counters
