"""Model the time from the certified sum to the totals: `python -m benchmarks.lane_opening [SCENARIO ...]`.

The production lane opening and gossip run for every member in one process, on a virtual clock. Four members
share a core. A job occupies it for its measured CPU time, plus a cost per frame and byte that it sends.
"""

import argparse
import gc
import heapq
import itertools
import os
import random
import time
from collections import Counter
from functools import cache, partial
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np

from benchmarks.batch_vector import MEMBER_COUNT, create_session
from peermean.crypto.expansions import subtract_expansions
from peermean.crypto.field import sum_vectors
from peermean.node.memory import configure_allocator
from peermean.protocol.core import frames
from peermean.protocol.core.batch_layout import BatchLayout
from peermean.protocol.core.step import PeerMemory
from peermean.protocol.dealing.builder import DealingBuilder
from peermean.protocol.dealing.items import ROLE_BLOCKS, derive_block_keys
from peermean.protocol.dealing.records import Holding
from peermean.protocol.dealing.scheme import PublicDealing, Scheme
from peermean.protocol.delivery.gossip import Broadcaster
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.phases.lane_opening import issuer, stage
from peermean.protocol.phases.lane_opening.phase import LaneOpening
from peermean.statistics.plan import Plan
from peermean.testing.simulator import create_members

MEMBERS_PER_CORE = 4
BYTE_SECONDS = 30e-9
FRAME_SECONDS = 30e-6
LATENCY_SECONDS = 0.0005
INSTANCE_ID = bytes(32)
SCENARIOS = {
    "three floods": {"min_joint_length": 2**40, "stripe_count": 1},
    "three striped floods": {"min_joint_length": 2**40},
    "one flood": {"stripe_count": 1},
    "default": {},
    "16 stripes": {"stripe_count": 16, "min_stripe_length": 2**12},
    "always joint": {"min_joint_length": 0},
    "paused holder": {"paused": "holder"},
    "paused issuer": {"paused": "issuer"},
    "silent issuer": {"paused": "issuer", "is_suspected": False},
}


class Member:
    """The `Context`, the outbox and the records of one member."""

    def __init__(self, network, index):
        self.network, self.own_index = network, index
        self.roster, self.identity = network.roster, network.identities[index]
        self.neighbors = self.roster.neighbors[index]
        self.instance_id, self.layout, self.memory = INSTANCE_ID, network.scheme.layout, PeerMemory()
        self.holdings = {}
        records = SimpleNamespace(
            scheme=network.scheme,
            holding_listeners=[],
            load_holding=lambda dealer, _: self.holdings.get(dealer),
        )
        outbox = SimpleNamespace(
            send=lambda peer, _, frame: self.send_frame([peer], frame),
            multicast=lambda peers, _, frame: self.send_frame(peers, frame),
            send_once=lambda peer, frame: self.send_frame([peer], frame),
            retain=lambda *_: None,
        )
        self.broadcaster = Broadcaster(self, outbox)
        self.broadcast = self.broadcaster.broadcast
        self.step = LaneOpening(self, records, partial(network.record_totals, index))
        self.handlers = self.step.get_handlers()

    def send(self, peer, message):
        self.multicast([peer], message)

    def multicast(self, peers, message):
        self.send_frame(peers, frames.LazyFrame(frames.encode_direct_prefix(INSTANCE_ID), message))

    def send_frame(self, peers, frame):
        data = bytes(frame)
        for peer in peers:
            if not self.is_suspected(peer):
                self.network.send_frame(self.own_index, peer, data)

    def receive_frame(self, peer, data):
        frame = frames.decode_frame(data)
        if isinstance(frame, frames.GossipOffer):
            self.broadcaster.handle_offer(peer, frame)
        elif isinstance(frame, frames.GossipRequest):
            self.broadcaster.handle_request(peer, frame)
        elif isinstance(frame, frames.Direct) or self.broadcaster.accept_gossip(peer, frame):
            message = decode_message(frame.body)
            self.handlers[type(message)](peer, message)

    def withdraw(self, message_type):
        pass

    def is_suspected(self, peer):
        return peer in self.network.suspected_members

    def call_after_ticks(self, tick_count, callback):
        self.network.schedule_job(self.own_index, tick_count * self.network.tick_seconds, callback)

    def call_soon(self, callback):
        self.call_after_ticks(0, callback)

    call_after_idle_ticks = call_after_ticks


class Network:
    def __init__(self, layout, tick_seconds, seed):
        self.identities, self.roster = create_members(MEMBER_COUNT, 8, 0)
        # One process would evict the roster's cached distances, which each real member keeps.
        self.roster.get_distances = cache(self.roster.get_distances)
        self.scheme, self.tick_seconds = Scheme(self.roster, INSTANCE_ID, layout), tick_seconds
        self.members = [Member(self, index) for index in range(MEMBER_COUNT)]
        self.issuers = self.roster.neighbors[random.Random(seed).randrange(MEMBER_COUNT)][:3]
        self.paused_members, self.suspected_members = set(), set()
        self.finish_seconds, self.sent_bytes, self.expected_total = {}, 0, None
        self._jobs, self._job_order, self._busy_until = [], itertools.count(), Counter()
        self._job_seconds, self._job_started_at = 0.0, time.process_time()

    def get_time(self):
        return self._job_seconds + time.process_time() - self._job_started_at

    def schedule_job(self, member, delay_seconds, job):
        if member not in self.paused_members:
            heapq.heappush(self._jobs, (self.get_time() + delay_seconds, next(self._job_order), member, job))

    def send_frame(self, source, peer, data):
        self.sent_bytes += len(data)
        self._job_seconds += FRAME_SECONDS + BYTE_SECONDS * len(data)
        self.schedule_job(peer, LATENCY_SECONDS, partial(self.members[peer].receive_frame, source, data))

    def record_totals(self, member, totals):
        self.finish_seconds[member] = self.get_time()
        if member % 50 == 0:
            groups = self.scheme.layout.position_groups
            is_opened = (groups >= 0) & totals.opened_groups[groups]
            if not np.array_equal(totals.total[is_opened], self.expected_total[is_opened]):
                raise RuntimeError(f"member {member} has a wrong total")

    def run_jobs(self, create_job):
        """Start a job on each member at time 0, and run until none is left."""
        self._busy_until.clear()
        self._jobs = [
            (0.0, next(self._job_order), member.own_index, create_job(member.step))
            for member in self.members
            if member.own_index not in self.paused_members
        ]
        while self._jobs:
            ready_seconds, _, member, job = heapq.heappop(self._jobs)
            core = member // MEMBERS_PER_CORE
            self._job_seconds = max(ready_seconds, self._busy_until[core])
            self._job_started_at = time.process_time()
            job()
            self._busy_until[core] = self.get_time()

    def deal_lane_mask(self, dealer):
        """Return the dealing's digest and the negated lane mask."""
        length, master_seed = self.scheme.layout.length, os.urandom(32)
        builder = DealingBuilder(self.scheme, dealer, master_seed, has_lane_mask=True)
        builder.commit_masks()
        builder.subtract_items()
        commitment = builder.commit_input(np.zeros(length, np.uint32), bytes(32), b"", [None] * 8)
        dealing = PublicDealing(self.scheme, dealer, builder.create_header(commitment, [None] * 8))
        keys = derive_block_keys(master_seed)
        self.members[dealer].holdings[dealer] = Holding(dealing, None, keys)
        for holder, role in zip(self.roster.neighbors[dealer], itertools.cycle(range(len(ROLE_BLOCKS)))):
            role_keys = {block: keys[block] for block in ROLE_BLOCKS[role]}
            self.members[holder].holdings[dealer] = Holding(dealing, role, role_keys)
        negated_mask = np.zeros(length, np.uint32)
        subtract_expansions(negated_mask, builder.get_item_seeds(dealing.lane_item))
        return dealing.digest, negated_mask


def measure_opening(network, total, paused=None, is_suspected=True):
    """Return the p99 in milliseconds, and the kilobytes per member. Members pause after the counts."""
    digests, negated_masks = zip(*map(network.deal_lane_mask, network.issuers), strict=True)
    masked_sum, network.expected_total = sum_vectors([total, *negated_masks]), total
    manifest = SimpleNamespace(
        digest=bytes(32),
        lane_mask_issuers=network.issuers,
        get_dealing_digests=lambda dealer: [digests[network.issuers.index(dealer)]],
        find_viable_sessions=lambda _: np.ones(network.scheme.layout.session_count, np.bool_),
    )
    network.run_jobs(lambda step: partial(step.start, manifest))
    first_issuer = network.issuers[0]
    paused_members = {"issuer": {first_issuer}, "holder": {network.roster.neighbors[first_issuer][3]}}
    network.paused_members = paused_members.get(paused, set())
    network.suspected_members, network.sent_bytes = network.paused_members if is_suspected else set(), 0
    network.run_jobs(lambda step: partial(step.handle_certified_sum, masked_sum))
    if len(network.finish_seconds) != MEMBER_COUNT - len(network.paused_members):
        raise RuntimeError(f"only {len(network.finish_seconds)} members finished")
    return 1000 * np.percentile(
        list(network.finish_seconds.values()), 99
    ), network.sent_bytes / 1e3 / MEMBER_COUNT


def create_batch(session_count, lane_count):
    """Return the layout and the total of protected sessions that have history."""
    sessions = [create_session("history", lane_count, seed) for seed in range(session_count)]
    layouts = [Plan(item.spec, MEMBER_COUNT, 5, item.history, 0).layout for item in sessions]
    batch = BatchLayout(layouts)
    total = np.zeros(batch.length, np.uint32)
    for index, session in enumerate(sessions):
        batch.merged_circuit.insert_output(
            total, index, session.total[: layouts[index].circuit.blinding_offset]
        )
    return batch, total


def run_scenario(
    layout,
    total,
    tick_seconds,
    seed,
    min_joint_length=issuer.MIN_JOINT_LENGTH,
    stripe_count=stage.MAX_STRIPE_COUNT,
    min_stripe_length=stage.MIN_STRIPE_LENGTH,
    **faults,
):
    with (
        patch.object(issuer, "MIN_JOINT_LENGTH", min_joint_length),
        patch.multiple(stage, MAX_STRIPE_COUNT=stripe_count, MIN_STRIPE_LENGTH=min_stripe_length),
    ):
        return measure_opening(Network(layout, tick_seconds, seed), total, **faults)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS), help=", ".join(SCENARIOS))
    parser.add_argument("--sessions", type=int, default=40)
    parser.add_argument("--lanes", type=int, default=2000)
    parser.add_argument("--tick-seconds", type=float, default=0.08)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    configure_allocator()
    layout, total = create_batch(arguments.sessions, arguments.lanes)
    print(f"{layout.length} elements, {layout.group_count} groups")
    for seed in range(arguments.repeats):
        for name in arguments.scenarios:
            gc.collect()
            result = run_scenario(layout, total, arguments.tick_seconds, seed, **SCENARIOS[name])
            print("{:22} {:6.0f} ms {:6.0f} KB per member".format(name, *result), flush=True)


if __name__ == "__main__":
    gc.disable()  # A collection of all members' objects would count as one member's job.
    main()
