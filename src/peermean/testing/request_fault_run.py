"""One seeded run of sharded engines under `fault_schedule`, checked with a `RequestRecord` per session.

Owners submit, correct and withdraw up to and across the close, also while an earlier request has no answer.
Transient faults and incidents hit any number of members. The seed also selects one of `SCENARIOS`:

- `disks`: at most F members per neighborhood lose their disks or depart.
- `corruption`: at most F members per neighborhood alter some of their frames, for the whole run.
- `quarter`: a random quarter departs. Nobody restarts, because a disk check needs 6 of 8 neighbors.
"""

import random
import zlib
from collections import Counter
from dataclasses import replace
from functools import cache, partial

from peermean.testing.engine_adapter import describe_frame
from peermean.testing.fault_injector import MAX_OCCURRENCE, FaultInjector, get_record_kind
from peermean.testing.fault_run import (
    MESSAGE_DELAYS_SECONDS,
    POLL_SECONDS,
    PROGRESS_TIMEOUT_SECONDS,
    UNREACHED_UNIX_SECONDS,
)
from peermean.testing.fault_schedule import Fault, add_departure, draw_log_uniform, plan_faults, plan_incident
from peermean.testing.history import Violation
from peermean.testing.placement import place_cheaters
from peermean.testing.recorded_network import RecordedNetwork
from peermean.testing.request_record import MAX_REVISION
from peermean.testing.resources import Resources
from peermean.testing.sharded_network import ShardedNetwork
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from peermean.testing.simulator import FrameFilter

MEMBER_COUNTS = (9, 9, 9, 10, 10, 11, 12, 12, 12, 14, 16, 16, 20, 28, 40)
SCENARIOS = ("disks", "disks", "corruption", "quarter")
CORRUPTION_PROBABILITY_RANGE = (0.02, 0.5)
RESTARTING_FAULT_KINDS = ("crash", "crash in commit", "restart after commit")
CLOSE_RANGE_SECONDS = (2.0, 8.0)


@cache
def list_record_kinds() -> tuple[str, ...]:
    """Return the kinds that a member writes from an announcement to its result, for `plan_incident`."""
    network, counts = ShardedNetwork(9, seed=0), Counter[tuple[int, str]]()
    network.simulation.write_listeners.append(
        lambda member, key: counts.update([(member, get_record_kind(key))])
    )
    session_id = network.open_session()
    network.close_session(session_id)
    network.wait_for_result(session_id)
    kinds = {kind: min(count, MAX_OCCURRENCE) for (member, kind), count in counts.items() if member == 1}
    return tuple(sorted(Counter(kinds).elements()))


class ShardedFaultInjector(FaultInjector):
    def _create_frame_filter(self, fault: Fault) -> FrameFilter:
        """`describe_frame` lacks the components' frames, so select those by their tag or a session's ID."""
        if fault.target == "instances" or not self._history.sessions:
            return super()._create_frame_filter(fault)
        generator = self._simulation.random
        session_id = bytes.fromhex(generator.choice(list(self._history.sessions)))
        salt, modulus = generator.getrandbits(32), generator.choice((3, 7, 13, 23))
        is_outbound = generator.random() < 0.5

        def is_selected(source: int, destination: int, data: bytes) -> bool:
            if (source if is_outbound else destination) not in fault.members:
                return False
            if fault.target == "sessions":
                return session_id in data
            return zlib.crc32(describe_frame(data).type_name.encode() or data[:3], salt) % modulus == 0

        return is_selected


class RequestFaultRun:
    def __init__(self, seed: int, member_count: int | None = None) -> None:
        generator = self._generator = random.Random(f"request fault run {seed}")
        member_count = member_count or generator.choice(MEMBER_COUNTS)
        self._scenario = SCENARIOS[seed % len(SCENARIOS)]
        has_outbound_only = member_count >= 16 and self._scenario != "quarter" and generator.random() < 0.3
        self.network = RecordedNetwork(
            member_count,
            seed,
            organizer_count=2,
            roster_seed=generator.randrange(4),
            max_delay_seconds=generator.choice(MESSAGE_DELAYS_SECONDS),
            resources=Resources(outbound_only_share=0.25 * has_outbound_only),
        )
        self.counters = Counter([f"members: {member_count:02}", f"scenario: {self._scenario}"])
        self._simulation = self.network.simulation
        self.injector = ShardedFaultInjector(self._simulation, self.network.history)
        common_seconds = draw_log_uniform(generator, *CLOSE_RANGE_SECONDS)
        self._close_times = [
            generator.choice((common_seconds, draw_log_uniform(generator, *CLOSE_RANGE_SECONDS)))
            for _ in range(generator.choice((1, 2, 2, 3, 4)))
        ]

    def run(self) -> list[Violation]:
        network, simulation, injector = self.network, self._simulation, self.injector
        self._schedule_faults()
        for number in range(len(self._close_times)):
            simulation.call_later(self._generator.uniform(0.0, 0.5), partial(self._start_session, number))
        while (quiet_seconds := simulation.now_seconds - injector.end_seconds) < PROGRESS_TIMEOUT_SECONDS:
            network.client.poll()
            network.read_input_states()
            if quiet_seconds >= POLL_SECONDS and self._is_finished():
                break
            simulation.run_for(POLL_SECONDS)
        violations = network.find_violations(self._list_remaining_members())
        if len(network.records) < len(self._close_times):
            violations.append(Violation("progress", "", "an organizer did not accept an announcement"))
        self._count_events()
        return violations

    def _schedule_faults(self) -> None:
        generator, roster, injector = self._generator, self.network.roster, self.injector
        placed_members = place_cheaters(roster.neighbors, None, generator.getrandbits(32), excluded=())
        damaged = []
        if self._scenario == "disks":
            damaged = [member for member in placed_members if generator.random() < 0.8]
        elif self._scenario == "corruption":
            probability = draw_log_uniform(generator, *CORRUPTION_PROBABILITY_RANGE)
            self.network.corrupt_frames({*placed_members} - roster.organizers, probability)
        faults = plan_faults(generator, roster.member_count, damaged, self._draw_fault_start)
        incidents = [
            plan_incident(generator, roster.member_count, damaged, list_record_kinds())
            for _ in range(generator.randint(0, 2))
        ]
        if self._scenario == "quarter":
            candidates = sorted(set(self.network.members) - roster.organizers)
            quarter = tuple(generator.sample(candidates, roster.member_count // 4))
            faults = [*_remove_restarts(faults), Fault("departure", quarter, self._draw_fault_start(), 0.0)]
            incidents = [replace(item, faults=_remove_restarts(item.faults)) for item in incidents]
        elif incidents and generator.random() < 0.3:
            incidents[0] = add_departure(
                generator, incidents[0], sorted({*placed_members} - roster.organizers)
            )
        for fault in faults:
            injector.schedule_fault(fault)
        start_seconds = generator.choice((0.2, min(self._close_times)))
        self._simulation.call_later(start_seconds, partial(injector.pending_incidents.extend, incidents))
        injector.fault_listeners.append(self._schedule_recovery_requests)

    def _draw_fault_start(self) -> float:
        """A fault starts during the submissions, or between the last requests and the result."""
        close_seconds = self._generator.choice(self._close_times)
        if self._generator.random() < 0.4:
            return self._generator.uniform(0.5, close_seconds)
        return close_seconds + self._simulation.max_delay_seconds * self._generator.uniform(-10, 30)

    def _start_session(self, number: int) -> None:
        generator, simulation, client = self._generator, self._simulation, self.network.client
        close_seconds, ending = self._close_times[number], generator.random()

        def schedule_requests(session_id: str) -> None:
            open_seconds = max(close_seconds - simulation.now_seconds, 1.0)
            for member in self.network.members:
                delays = [generator.uniform(0.3, 0.7)]
                for _ in range(generator.choice((0, 0, 0, 1, 1, 2, 3))):
                    late_seconds = open_seconds + simulation.max_delay_seconds * generator.uniform(-8, 3)
                    delays.append(generator.choice((late_seconds, generator.uniform(0, open_seconds))))
                for index, delay_seconds in enumerate(delays):
                    simulation.call_later(
                        delay_seconds, partial(self._send_request, member, session_id, index > 0)
                    )
            simulation.call_later(open_seconds, partial(client.close_session, session_id))
            if ending > 0.93:
                delay_seconds = open_seconds + simulation.max_delay_seconds * generator.uniform(-5, 15)
                simulation.call_later(delay_seconds, partial(client.cancel_session, session_id))

        # A distinct closes_at keeps a repeated period from being the same session.
        closes_at = UNIX_EPOCH_SECONDS + close_seconds if ending < 0.2 else UNREACHED_UNIX_SECONDS
        self.network.start_announcement(
            str(generator.choice((0, number, number))),
            generator.randrange(2),
            schedule_requests,
            closes_at=closes_at + number / 1000,
            grace_seconds=generator.choice((0, 0, 0, 1)),
        )

    def _schedule_recovery_requests(self, fault: Fault) -> None:
        """Soon after `fault`, the owner of an affected member sends a request to each session."""
        generator = self._generator
        for member in generator.sample(fault.members, min(len(fault.members), 1)):
            for session_id in self.network.records:
                delay_seconds = fault.duration_seconds + draw_log_uniform(generator, 0.01, 1.0)
                self._simulation.call_later(
                    delay_seconds, partial(self._send_request, member, session_id, True)
                )

    def _send_request(self, member: int, session_id: str, may_withdraw: bool) -> None:
        requests, generator = self.network.records[session_id].owners[member].requests, self._generator
        if member in self._simulation.list_live_members() and len(requests) <= MAX_REVISION:
            is_withdrawal = may_withdraw and generator.random() < 0.3
            self.network.send_request(member, session_id, is_withdrawal, generator.random() < 0.3)

    def _list_remaining_members(self) -> set[int]:
        return set(self.network.history.honest_members) - self.injector.departed_members

    def _is_finished(self) -> bool:
        history, members = self.network.history, self._list_remaining_members()
        is_pending = any(history.list_pending_members(key, members) for key in history.sessions)
        return len(self.network.records) == len(self._close_times) and not is_pending

    def _count_events(self) -> None:
        counters, history = self.counters, self.network.history
        counters.update(f"fault: {fault.kind}" for _, fault in self.injector.started_faults)
        counters["recorded votes"] = self.network.frame_recorder.vote_count
        counters["recorded decisions"] = history.count_decisions()
        for session_id, record in self.network.records.items():
            counters.update(f"session: {status}" for status, _ in history.sessions[session_id].answers)
            counters.update(
                f"{'submission' if request.revision else 'withdrawal'}: {request.response}"
                for owner in record.owners
                for request in owner.requests[1:]
            )
            for result in history.sessions[session_id].list_results():
                counters.update(f"excluded: {reason}" for reason in result["excluded"].values())
                counters["withheld lanes"] += result["lanes"][-1]["mean"] is None
                for member, revision in record.decode_revisions(result).items():
                    requests = record.owners[member].requests[revision : revision + 1]
                    counters.update(f"counted: {request.response}" for request in requests)


def _remove_restarts(faults: list[Fault] | tuple[Fault, ...]) -> tuple[Fault, ...]:
    return tuple(fault for fault in faults if fault.kind not in RESTARTING_FAULT_KINDS)
