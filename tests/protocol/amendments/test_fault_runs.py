"""Seeded runs with amendments during announcements, submissions, closes and openings.

`python -m tests.protocol.amendments.test_fault_runs FIRST_SEED STOP_SEED` runs further seeds.
"""

import random
import sys
from collections import defaultdict
from contextlib import suppress
from functools import partial
from itertools import pairwise

import pytest

from peermean.errors import PeermeanError
from peermean.membership.identity import Identity
from peermean.membership.proposals import has_changes
from peermean.protocol.chain.amendment_rules import OVERTAKEN_REASON
from peermean.testing.cheaters import COORDINATOR_STRATEGIES, get_engine_class
from tests.protocol.amendments.support import Network

MEMBER_COUNT = 16
ROUND_COUNT = 3
FAULTS = ("crashes", "a quarter absent", "cheating coordinators")


class FaultRun:
    """Members forget their locks, so only the chains keep them from being counted twice for a period."""

    def __init__(self, seed):
        self.random, self.fault = random.Random(seed), FAULTS[seed % len(FAULTS)]
        self.faulty_members = self.random.sample(range(2, MEMBER_COUNT), MEMBER_COUNT // 4)
        self.cheaters = self.faulty_members[:2] if self.fault == "cheating coordinators" else []
        classes = {
            item: get_engine_class(self.random.choice(COORDINATOR_STRATEGIES)) for item in self.cheaters
        }
        self.network = Network(MEMBER_COUNT, seed, member_classes=classes)
        self.periods, self.calls, self.open_ids = {}, defaultdict(dict), []
        self.expelled_members = set()

    def run_rounds(self):
        network = self.network
        self.submit_inputs(self.announce_session())
        network.run_for(1)
        for member in self.faulty_members if self.fault == "a quarter absent" else ():
            network.crash(member)
        for round_number in range(ROUND_COUNT):
            self.start_amendment(round_number)
            for _ in range(2):
                network.run_for(self.random.uniform(0, 0.9))
                if self.fault == "crashes":
                    network.restart(self.random.choice(self.faulty_members))
                self.submit_inputs(self.announce_session())
                network.run_for(self.random.uniform(0, 0.4))
                if self.random.random() < 0.6:
                    network.close_session(self.open_ids.pop(self.random.randrange(len(self.open_ids))))
            network.run_until(partial(self.has_amendments, round_number + 1))
            network.wait_for_version(network.get_roster().version, [0, 1])
        network.run_for(2)
        for session_id in reversed(self.open_ids):
            network.close_session(session_id)
            network.run_for(self.random.uniform(0, 0.3))

    def has_amendments(self, count):
        """A renewal is a version without changes."""
        rosters = self.network.get_member(0).lineage.rosters.values()
        return (
            sum(has_changes(previous.draft, roster.draft) for previous, roster in pairwise(rosters)) == count
        )

    def start_amendment(self, round_number):
        network, kind = self.network, self.random.choice(["policy", "light member", "removal"])
        # A further absent holder would exceed the quarter.
        candidates = [item for item in self.faulty_members if item not in self.expelled_members]
        if kind == "light member":
            changes = {
                "added": [
                    Identity.from_seed(
                        f"light-{round_number}", bytes([round_number]) * 32
                    ).describe_light_member()
                ]
            }
        elif kind == "removal":
            self.expelled_members.add(candidates[-1])
            changes = {"expelled": [network.get_name(candidates[-1])]}
        else:
            changes = {"policy": {"minimum_inputs": 4 - round_number}}
        network.wait_for_renewal(0)
        network.wait_for_version(network.get_roster().version, [0, 1])
        if self.random.random() < 0.3:
            network.install_file(network.assemble_file(**changes), [self.random.choice([0, 1])])
        else:
            network.propose_changes(**changes)

    def announce_session(self):
        period = self.random.choice("abcd")
        session_id = self.network.announce_session(period, closes_at=2e9 + len(self.periods))
        self.periods[session_id] = period
        self.open_ids.append(session_id)
        return session_id

    def submit_inputs(self, session_id):
        network = self.network
        members = [item for item in network.list_active_members() if item not in self.expelled_members]
        for member in self.random.sample(members, 8):
            network.forget_locks([member])
            with suppress(PeermeanError):
                self.calls[session_id][member] = network.start_input(member, session_id)

    def check_results(self):
        network, counted_members, opened_ids = self.network, defaultdict(list), []
        members = [item for item in network.list_active_members() if item not in self.cheaters]
        for session_id, period in self.periods.items():
            network.wait_until_ended(session_id, members, timeout_seconds=300)
            status = network.find_status(0, session_id)
            assert status.reason != OVERTAKEN_REASON
            if status.status == "done":
                opened_ids.append(session_id)
                counted_members[period] += network.list_indexes(
                    network.wait_for_result(session_id, members).counted
                )
        assert opened_ids
        for counted in counted_members.values():
            assert len(counted) == len(set(counted))
        for session_id in opened_ids:
            acknowledged = {member for member, call in self.calls[session_id].items() if call.is_acknowledged}
            assert acknowledged <= self.expelled_members.union(counted_members[self.periods[session_id]])
        assert {network.get_roster(member).roster_id for member in members} == {
            network.get_roster().roster_id
        }
        assert self.has_amendments(ROUND_COUNT)


@pytest.mark.parametrize("seed", range(len(FAULTS)))
def test_amendments_lose_no_input_and_count_no_member_twice(seed):
    run = FaultRun(seed)
    run.run_rounds()
    run.check_results()


if __name__ == "__main__":
    for run_seed in range(*map(int, sys.argv[1:])):
        print(run_seed, flush=True)
        test_amendments_lose_no_input_and_count_no_member_twice(run_seed)
