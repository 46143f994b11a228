"""Applies the faults and incidents of `fault_schedule` to a simulation."""

import re
from collections import Counter
from collections.abc import Callable, Sequence
from functools import cache, lru_cache, partial

from peermean.storage.store_format import StorageError
from peermean.testing.engine_adapter import (
    describe_frame,
    find_component_type,
    list_consensus_ids,
    list_frame_type_names,
)
from peermean.testing.fault_schedule import Fault, Incident, draw_log_uniform
from peermean.testing.history import History
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import DAMAGED_VALUE, Callback
from peermean.testing.simulator import FrameFilter, Simulation

MAX_COMMITS_UNTIL_CRASH = 16
"""More than a member makes in one session, so that every commit is reached."""
MAX_CLOCK_SKEW_SECONDS = 900.0
RESTART_CHECK_SECONDS = 0.05
DOWNTIME_RANGE_SECONDS = (0.001, 0.5)
MAX_OCCURRENCE = 4
MAX_DAMAGED_COUNT = 3
READ_ERROR_PROBABILITY_RANGE = (0.001, 1.0)

_IDENTIFIER_PATTERN = re.compile(r"[0-9a-f]{16,}|\d+")


@lru_cache(maxsize=4096)
def get_record_kind(key: str) -> str:
    return _IDENTIFIER_PATTERN.sub("*", key)


@cache
def list_record_kinds() -> tuple[str, ...]:
    """Return the kinds that one member writes during a session, each up to MAX_OCCURRENCE times."""
    simulation = Simulation(member_count=9, seed=0)
    counts: Counter[tuple[int, str]] = Counter()
    simulation.write_listeners.append(lambda member, key: counts.update([(member, get_record_kind(key))]))
    session = FreightSession(simulation, 0, 1, dense=True, mode="protected")
    session.close()
    simulation.wait_until_final(session.id, [1])
    return _repeat_kinds(counts)


def _repeat_kinds(counts: Counter[tuple[int, str]]) -> tuple[str, ...]:
    kinds = sorted(kind for member, kind in counts if member == 1)
    return tuple(kind for kind in kinds for _ in range(min(counts[1, kind], MAX_OCCURRENCE)))


class FaultInjector:
    """Each `_apply` method starts a fault, and returns the function that ends it."""

    def __init__(self, simulation: Simulation, history: History) -> None:
        self.pending_incidents: list[Incident] = []
        """Writes count toward their `occurrence` while this list is not empty."""
        self.started_faults: list[tuple[float, Fault]] = []
        """Each with its start in virtual seconds."""
        self.fault_listeners: list[Callable[[Fault], None]] = []
        """Called when a fault starts."""
        self.departed_members: set[int] = set()
        self.end_seconds = 0.0
        """When the last of the faults scheduled so far ends."""
        self._simulation = simulation
        self._history = history
        self._write_counts: Counter[tuple[int, str]] = Counter()
        simulation.write_listeners.append(self._handle_write)
        self._snapshots: dict[tuple[Fault, int], dict[str, bytes]] = {}
        self._appliers: dict[str, Callable[[Fault], Callback]] = {
            "crash": self._apply_crash,
            "departure": self._apply_departure,
            "crash in commit": self._apply_crash_in_commit,
            "restart after commit": self._apply_restart_after_commit,
            "drop": lambda fault: simulation.drop_frames(self._create_frame_filter(fault)),
            "delay": self._apply_delay,
            "pause": self._apply_pause,
            "partition": self._apply_partition,
            "one-way partition": self._apply_partition,
            "link resets": self._apply_link_resets,
            "clock skew": partial(self._apply_setting, "clock_skew_seconds", -MAX_CLOCK_SKEW_SECONDS),
            "slow disk": partial(self._apply_setting, "max_commit_seconds", 0.5),
            "slow processor": partial(self._apply_setting, "max_job_seconds", 0.01),
            "read errors": self._apply_read_errors,
            "empty disk": self._apply_disk_loss,
            "old disk": self._apply_disk_loss,
            "damaged values": self._apply_damage,
        }

    def schedule_fault(self, fault: Fault) -> None:
        """The times of `fault` count from now."""
        simulation = self._simulation

        def start_fault() -> None:
            self.started_faults.append((simulation.now_seconds, fault))
            for listener in self.fault_listeners:
                listener(fault)
            simulation.call_later(fault.duration_seconds, self._appliers[fault.kind](fault))

        if fault.kind == "old disk":
            simulation.call_later(fault.snapshot_seconds, partial(self._copy_disks, fault))
        simulation.call_later(fault.start_seconds, start_fault)
        self.end_seconds = max(self.end_seconds, simulation.now_seconds + fault.end_seconds)

    def restart_departed_members(self) -> None:
        members, self.departed_members = sorted(self.departed_members), set()
        for member in members:
            self._simulation.nodes[member].restarts_after_abort = True
        self._restart_crashed(members)
        self.end_seconds = max(self.end_seconds, self._simulation.now_seconds)

    def _handle_write(self, member: int, key: str) -> None:
        if not self.pending_incidents:
            return
        kind = get_record_kind(key)
        self._write_counts[member, kind] += 1
        for incident in list(self.pending_incidents):
            if (incident.record_kind, incident.occurrence) == (kind, self._write_counts[member, kind]):
                self.pending_incidents.remove(incident)
                for fault in incident.faults:
                    self.schedule_fault(fault)

    def _copy_disks(self, fault: Fault) -> None:
        for member in fault.members:
            self._snapshots[fault, member] = dict(self._simulation.nodes[member].disk)

    def _restart_crashed(self, members: Sequence[int]) -> None:
        for member in members:
            if self._simulation.nodes[member].host is None and member not in self.departed_members:
                self._simulation.restart(member)

    def _apply_crash(self, fault: Fault) -> Callback:
        for member in fault.members:
            self._simulation.crash(member)
        return partial(self._restart_crashed, fault.members)

    def _apply_departure(self, fault: Fault) -> Callback:
        self.departed_members.update(fault.members)
        for member in fault.members:
            self._history.record_departure(member)
            self._simulation.nodes[member].restarts_after_abort = False
        return self._apply_crash(fault)

    def _apply_disk_loss(self, fault: Fault) -> Callback:
        for member in fault.members:
            self._simulation.nodes[member].disk = self._snapshots.get((fault, member), {})
            self._history.record_disk_loss(member)
        return self._apply_crash(fault)

    def _apply_damage(self, fault: Fault) -> Callback:
        """Damage a few values of one record kind, so that rare kinds are as likely as frequent ones."""
        generator = self._simulation.random
        for member in fault.members:
            disk = self._simulation.nodes[member].disk
            kind = generator.choice(sorted(set(map(get_record_kind, disk))) or [""])
            keys = sorted(key for key in disk if get_record_kind(key) == kind)
            for key in generator.sample(keys, min(len(keys), generator.randint(1, MAX_DAMAGED_COUNT))):
                disk[key] = DAMAGED_VALUE
            self._history.record_disk_loss(member)
        return self._apply_crash(fault)

    def _apply_crash_in_commit(self, fault: Fault) -> Callback:
        simulation = self._simulation
        nodes = [simulation.nodes[member] for member in fault.members]
        for node in nodes:
            node.commits_until_crash = simulation.random.randint(1, MAX_COMMITS_UNTIL_CRASH)
        for number in range(1, int(fault.duration_seconds / RESTART_CHECK_SECONDS)):
            simulation.call_later(
                number * RESTART_CHECK_SECONDS, partial(self._restart_crashed, fault.members)
            )

        def end_fault() -> None:
            for node in nodes:
                node.commits_until_crash = None
            self._restart_crashed(fault.members)

        return end_fault

    def _apply_restart_after_commit(self, fault: Fault) -> Callback:
        """Crash each member once, just before or just after it acts on a commit of `fault.target`."""
        simulation, remaining_members = self._simulation, set(fault.members)
        downtime_seconds = draw_log_uniform(simulation.random, *DOWNTIME_RANGE_SECONDS)
        acts_on_commit = simulation.random.random() < 0.5

        def crash_member(member: int) -> None:
            simulation.crash(member)
            simulation.call_later(downtime_seconds, partial(self._restart_crashed, [member]))

        def handle_commit(member: int, keys: list[str]) -> None:
            if member in remaining_members and fault.target in map(get_record_kind, keys):
                remaining_members.remove(member)
                if acts_on_commit:
                    simulation.call_later(0, partial(crash_member, member))
                else:
                    crash_member(member)

        simulation.commit_listeners.append(handle_commit)
        return partial(simulation.commit_listeners.remove, handle_commit)

    def _apply_read_errors(self, fault: Fault) -> Callback:
        simulation = self._simulation
        probability = draw_log_uniform(simulation.random, *READ_ERROR_PROBABILITY_RANGE)

        def fail_read(operation: str, key: str) -> None:
            if operation != "write" and simulation.random.random() < probability:
                raise StorageError(f"injected error at the {operation} of key {key!r}")

        def end_fault() -> None:
            for member in fault.members:
                simulation.nodes[member].access_listeners.remove(fail_read)

        for member in fault.members:
            simulation.nodes[member].access_listeners.append(fail_read)
        return end_fault

    def _apply_delay(self, fault: Fault) -> Callback:
        self._simulation.delay_frames(self._create_frame_filter(fault), fault.duration_seconds)
        return lambda: None

    def _create_frame_filter(self, fault: Fault) -> FrameFilter:
        """Select one or several types, running instances or sessions, either from or to `fault.members`."""
        generator, nodes = self._simulation.random, self._simulation.nodes
        candidates: Sequence[str | bytes]
        if fault.target == "types":
            candidates, count = list_frame_type_names(nodes[0].engine), generator.choice((1, 2, 4, 8, 16))
        else:
            if fault.target == "instances":
                candidates = sorted({item for node in nodes for item in list_consensus_ids(node.engine)})
            else:
                sessions = self._history.sessions
                candidates = [bytes.fromhex(key) for key in sessions if not sessions[key].answers]
            count = generator.choice((1, generator.randint(1, len(candidates) or 1)))
        selection = set(generator.sample(candidates, min(count, len(candidates))))
        is_outbound = generator.random() < 0.5

        def is_selected(source: int, destination: int, data: bytes) -> bool:
            member = source if is_outbound else destination
            if member not in fault.members:
                return False
            if fault.target == "sessions" and find_component_type(data):
                return any(isinstance(item, bytes) and item in data for item in selection)
            return not selection.isdisjoint(describe_frame(data))

        return is_selected

    def _apply_pause(self, fault: Fault) -> Callback:
        for member in fault.members:
            self._simulation.pause(member)

        def end_fault() -> None:
            for member in fault.members:
                self._simulation.resume(member)

        return end_fault

    def _apply_partition(self, fault: Fault) -> Callback:
        simulation = self._simulation
        others = [member for member in range(len(simulation.nodes)) if member not in fault.members]
        sources, destinations = simulation.random.sample([list(fault.members), others], 2)
        simulation.partition(sources, destinations, one_way=fault.kind == "one-way partition")
        return simulation.heal

    def _apply_link_resets(self, fault: Fault) -> Callback:
        simulation, generator = self._simulation, self._simulation.random
        for member in fault.members:
            for peer in range(len(simulation.nodes)):
                if peer != member:
                    delay_seconds = fault.duration_seconds * generator.random() ** 3
                    simulation.call_later(delay_seconds, partial(simulation.reset_link, member, peer))
        return lambda: None

    def _apply_setting(self, name: str, limit: float, fault: Fault) -> Callback:
        """Add up to `limit` to the setting `name` of each node. A negative `limit` allows either sign."""
        simulation = self._simulation
        changes = {member: simulation.random.uniform(min(limit, 0), abs(limit)) for member in fault.members}

        def add_changes(sign: int) -> None:
            for member, change in changes.items():
                node = simulation.nodes[member]
                setattr(node, name, round(getattr(node, name) + sign * round(change, 6), 6))

        add_changes(1)
        return partial(add_changes, -1)
