"""Virtual duration of mixing while members pause, on a model of a loaded network.

    python -m benchmarks.mixing_pauses

The production `Mixing` runs in the test harness, with the time unit redefined as one second. The delays of
hops, dials and the failure detector are constants, so the figures compare designs and predict nothing.
"""

import argparse
import statistics
from functools import partial
from multiprocessing import Pool

from tests.protocol.mixing_harness import MemberContext, MixingNetwork

HOP_RANGE_SECONDS = (0.02, 0.2)
SUSPICION_RANGE_SECONDS = (0.5, 0.8)
CONNECT_ALLOWANCE_SECONDS = 0.4
TICK_SECONDS = 0.4
IDLE_TICK_SECONDS = 5.0


class LoadedContext(MemberContext):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.suspected_peers = set()

    def is_suspected(self, peer):
        if self not in self.network.watchers[peer]:
            self.network.watchers[peer].append(self)
            if not self.network.members[peer].is_running:
                self.schedule_suspicion(peer, CONNECT_ALLOWANCE_SECONDS)
        return peer in self.suspected_peers

    def schedule_suspicion(self, peer, extra_seconds=0.0):
        delay_seconds = self.network.random.uniform(*SUSPICION_RANGE_SECONDS) + extra_seconds
        self.call_later(delay_seconds, partial(self.suspected_peers.add, peer))
        self.call_later(delay_seconds, self.mixing.handle_peer_change)

    def call_after_ticks(self, tick_count, callback):
        self.call_later(tick_count * TICK_SECONDS, callback)

    def call_after_idle_ticks(self, tick_count, callback):
        self.call_later(tick_count * IDLE_TICK_SECONDS, callback)


class LoadedNetwork(MixingNetwork):
    context_class = LoadedContext

    def __init__(self, member_count, seed, dial_seconds):
        super().__init__(member_count, seed, length=4, absent=range(member_count // 20))
        self.dial_seconds = dial_seconds
        self.link_ready_times = {}
        self.message_count = 0
        self.withholders = set()
        self.watchers = [[self.members[index] for index in indexes] for indexes in self.roster.neighbors]

    def schedule_start(self, member):
        member.call_soon(partial(member.mixing.start, self.manifest))
        for vertex in (member.own_index, *member.neighbors):
            member.call_later(self.random.uniform(*HOP_RANGE_SECONDS), partial(member.open_value, vertex))

    def send_message(self, sender, receiver, message):
        if sender in self.withholders:
            return
        dial_seconds = 0 if receiver in self.roster.neighbors[sender] else self.dial_seconds
        ready_time = self.link_ready_times.setdefault(
            frozenset((sender, receiver)), self.now_ticks + dial_seconds
        )
        delay_seconds = max(ready_time - self.now_ticks, 0) + self.random.uniform(*HOP_RANGE_SECONDS)
        member = self.members[receiver]
        member.call_later(delay_seconds, partial(member.handlers[type(message)], sender, message))
        self.message_count += 1

    def pause_member(self, is_detected=False):
        index = self.random.randrange(len(self.members))
        self.members[index].is_running = False
        for watcher in self.watchers[index]:
            watcher.schedule_suspicion(index)
            if is_detected:
                watcher.suspected_peers.add(index)

    def add_withholder(self):
        """Add a member that answers probes only, and that its neighbors know from earlier sessions."""
        index = self.random.randrange(len(self.members))
        self.withholders.add(index)
        for neighbor in self.roster.neighbors[index]:
            self.memories[neighbor].distrusted_members[index] = 1

    def schedule_pause(self, rate):
        delay_seconds = self.random.expovariate(rate)
        self.call_later(delay_seconds, self.pause_member)
        self.call_later(delay_seconds, partial(self.schedule_pause, rate))


def measure_run(options, seed):
    """Return the seconds until half of the members have a result, the recomputations and the messages."""
    network = LoadedNetwork(options.members, seed, options.dial_seconds)
    for _ in range(options.paused_at_start):
        network.pause_member(is_detected=True)
    for _ in range(options.withholders):
        network.add_withholder()
    if options.pause_rate:
        network.schedule_pause(options.pause_rate)
    while len(network.finish_ticks) < options.members // 2:
        network.run_events(network.events[0][0] + 0.05)
    return network.now_ticks, len(network.list_recomputed_vertices()), network.message_count / options.members


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--members", type=int, default=1000)
    parser.add_argument("--paused-at-start", type=int, default=20)
    parser.add_argument("--withholders", type=int, default=3)
    parser.add_argument("--pause-rate", type=float, default=2.9, help="new pauses per second")
    parser.add_argument("--dial-seconds", type=float, default=0.0, help="to open a link to a non-neighbor")
    parser.add_argument("--runs", type=int, default=15)
    parser.add_argument("--processes", type=int, default=5)
    options = parser.parse_args()
    with Pool(options.processes) as pool:
        runs = pool.map(partial(measure_run, options), range(options.runs))
    for name, values in zip(
        ("seconds", "recomputations", "messages per member"), zip(*runs, strict=True), strict=True
    ):
        print(f"{name}: mean {statistics.mean(values):.1f}, from {min(values):.1f} to {max(values):.1f}")


if __name__ == "__main__":
    main()
