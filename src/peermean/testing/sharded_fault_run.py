"""Random sessions, requests and faults on sharded engines. One seed gives one run.

Owners submit, correct and withdraw up to and past the close, while members pause, crash, lose or restore
their disks, and are cut off. After the last fault, every member must have every outcome.
`python -m benchmarks.sharded_sweep` runs many seeds.
"""

import random
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from peermean.testing.freight import generate_market
from peermean.testing.history import Violation
from peermean.testing.input_call import InputCall
from peermean.testing.placement import place_cheaters
from peermean.testing.resources import Resources
from peermean.testing.sharded_network import ShardedNetwork
from peermean.testing.simulated_client import create_spec
from peermean.testing.simulator import SimulationTimeoutError

MEMBER_COUNTS = (9, 10, 12, 12, 14, 16, 20)
POLL_SECONDS = 0.05
PROGRESS_TIMEOUT_SECONDS = 200.0


class ShardedFaultRun:
    def __init__(self, seed: int, member_count: int | None = None) -> None:
        generator = self._generator = random.Random(f"sharded fault run {seed}")
        member_count = member_count or generator.choice(MEMBER_COUNTS)
        self.network = ShardedNetwork(
            member_count,
            seed,
            organizer_count=2,
            max_delay_seconds=generator.choice((0.002, 0.005, 0.04)),
            resources=Resources(
                outbound_only_share=generator.choice((0, 0, 0.25)) if member_count >= 16 else 0
            ),
        )
        self.counters: Counter[str] = Counter()
        self._simulation = self.network.simulation
        self._duration_seconds = generator.choice((1.0, 2.0, 5.0))
        self._damaged_members = place_cheaters(self.network.roster.neighbors, None, seed, excluded=(0, 1))
        """Only these lose disks, so the fault bound holds."""
        self._calls: list[InputCall] = []
        self._event_count = 0
        """The scheduled events that have not run."""

    def run(self) -> list[Violation]:
        network, generator, simulation = self.network, self._generator, self._simulation
        simulation.run_until(
            lambda: all(network.get_engine(member).owner.is_ready for member in network.members)
        )
        session_count = generator.randint(1, 3)
        for number in range(session_count):
            self._schedule_event(self._draw_seconds() / 3, partial(self._announce_session, number))
        faults = [self._pause_members, self._crash_members, self._reset_links, self._partition_members]
        faults += [self._erase_disk, self._restore_disk, self._cut_power]
        for fault in generator.choices(faults, k=generator.randint(1, 5)):
            self.counters[fault.__name__.lstrip("_")] += 1
            self._schedule_event(1.5 * self._draw_seconds(), fault)
        with suppress(SimulationTimeoutError):
            simulation.run_until(
                partial(self._is_finished, session_count), PROGRESS_TIMEOUT_SECONDS, 2 * POLL_SECONDS
            )
        for call in self._calls:
            self.counters[
                type(call.error).__name__
                if call.error
                else "acknowledged"
                if call.has_ended
                else "interrupted"
            ] += 1
        violations = network.find_violations(network.members)
        if len(network.markets) < session_count:
            violations.append(Violation("progress", "", "an announcement was never acknowledged"))
        for session in network.history.sessions.values():
            self.counters.update(status for status, _ in session.answers)
        return violations

    def _is_finished(self, session_count: int) -> bool:
        network = self.network
        network.client.poll()
        is_pending = any(
            network.history.list_pending_members(key, network.members) for key in network.history.sessions
        )
        return len(network.markets) == session_count and not self._event_count and not is_pending

    def _draw_seconds(self) -> float:
        return self._generator.uniform(0, self._duration_seconds)

    def _schedule_event(self, delay_seconds: float, event: Callable[[], None]) -> None:
        def run_event() -> None:
            self._event_count -= 1
            event()

        self._event_count += 1
        self._simulation.call_later(delay_seconds, run_event)

    # Owners

    def _announce_session(self, number: int) -> None:
        network, generator = self.network, self._generator
        market = generate_market(len(network.members), 3, generator.getrandbits(32), True)
        period = str(generator.choice((0, number, number)))
        spec = create_spec(
            market,
            period,
            mode=generator.choice(("exact", "protected")),
            grace_seconds=generator.choice((0, 0, 1)),
        )

        def schedule_requests(session_id: str) -> None:
            network.markets[session_id] = market
            for member in network.members:
                self._schedule_event(
                    self._draw_seconds() / 3, partial(self._send_request, member, session_id, 0)
                )
            end_session = (
                network.client.cancel_session if generator.random() < 0.1 else network.client.close_session
            )
            self._schedule_event(
                (self._duration_seconds + self._draw_seconds()) / 2, partial(end_session, session_id)
            )

        network.client.announce_session(spec, schedule_requests, organizer=number % 2)

    def _send_request(self, member: int, session_id: str, revision: int) -> None:
        """An owner sends its next request to a session only after an answer or a crash."""
        network, node = self.network, self._simulation.nodes[member]
        host = node.host
        if host is None or node.is_paused or not self._simulation.get_status(member, session_id):
            self._schedule_event(POLL_SECONDS, partial(self._send_request, member, session_id, revision))
            return
        if revision and self._generator.random() < 0.3:
            call = network.withdraw_input(member, session_id)
        else:
            call = network.submit_input(member, session_id, revision)
        self._calls.append(call)

        def await_answer() -> None:
            if call.has_ended or node.host is not host:
                self._schedule_event(
                    self._draw_seconds() / 2, partial(self._send_request, member, session_id, revision + 1)
                )
            else:
                self._schedule_event(POLL_SECONDS, await_answer)

        if revision < 3 and self._generator.random() < 0.4:
            await_answer()

    # Faults

    def _draw_members(self) -> list[int]:
        members = self.network.members
        return self._generator.sample(
            members, self._generator.choice((1, 2, len(members) // 4, len(members) // 2))
        )

    def _draw_outage_seconds(self) -> float:
        return self._generator.choice((0.05, 0.5, 2.0, 5.0, 25.0))

    def _pause_members(self) -> None:
        outage_seconds = self._draw_outage_seconds()
        for member in self._draw_members():
            self._simulation.pause(member)
            self._schedule_event(outage_seconds, partial(self._simulation.resume, member))

    def _crash_members(self) -> None:
        self._stop_members(self._draw_members(), self._draw_outage_seconds())

    def _cut_power(self) -> None:
        self._stop_members(list(self.network.members), 1.0)

    def _stop_members(self, members: list[int], max_outage_seconds: float) -> None:
        for member in members:
            self._simulation.crash(member)
            delay_seconds = self._generator.uniform(0.5, 1) * max_outage_seconds
            self._schedule_event(delay_seconds, partial(self._simulation.restart, member))

    def _reset_links(self) -> None:
        for member in self._draw_members():
            for peer in self._simulation.list_peers(member):
                self._simulation.reset_link(member, peer)

    def _partition_members(self) -> None:
        members = self._draw_members()
        others = set(self.network.members).difference(members)
        self._simulation.partition(members, others, one_way=self._generator.random() < 0.3)
        self._schedule_event(self._draw_outage_seconds(), self._simulation.heal)

    def _erase_disk(self) -> None:
        self.network.replace_disk(self._generator.choice(self._damaged_members), {})

    def _restore_disk(self) -> None:
        member = self._generator.choice(self._damaged_members)
        disk = dict(self._simulation.nodes[member].disk)
        self._schedule_event(self._draw_seconds(), partial(self.network.replace_disk, member, disk))
