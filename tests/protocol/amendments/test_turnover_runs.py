"""Seeded runs in which members join, leave and change keys, while three are off, restored or cut off.

`python -m tests.protocol.amendments.test_turnover_runs FIRST_SEED STOP_SEED` runs further seeds.
"""

import random
import sys
import traceback
from collections import defaultdict
from contextlib import suppress

import pytest

from peermean.errors import PeermeanError
from tests.protocol.amendments.support import Network

MEMBER_COUNT = 16
ROUND_COUNT = 4
FAULTY_COUNT = 3
FAULTS = ("off", "restored", "empty disk", "cut off")
CHANGES = ("addition", "expulsion", "suspension", "rotation", "replacement", "policy")


class TurnoverRun:
    """Only the faulty members leave or change keys, so every version keeps the quorums of its shards."""

    def __init__(self, seed):
        self.random, self.network = random.Random(seed), Network(MEMBER_COUNT, seed)
        self.faulty_members = self.random.sample(range(2, MEMBER_COUNT), FAULTY_COUNT)
        self.periods, self.calls, self.open_ids = {}, defaultdict(dict), []
        self.expelled_members, self.removed_members = set(), set()
        self.backups, self.faults, self.history = {}, {}, []

    def run_rounds(self):
        network = self.network
        self.run_session()
        for round_number in range(ROUND_COUNT):
            self.start_faults()
            self.amend_roster(round_number)
            self.end_faults(0.5)
            self.run_session()
        self.end_faults(1)
        self.run_session()
        network.run_for(2)
        self.random.shuffle(self.open_ids)
        for session_id in self.open_ids:
            network.close_session(session_id)
            network.run_for(self.random.uniform(0, 0.3))

    def start_faults(self):
        network = self.network
        for member in self.faulty_members:
            backup = self.backups.get(member)
            self.backups[member] = dict(network.nodes[member].disk), list(network.roster_directories[member])
            if member in self.faults or self.random.random() < 0.4:
                continue
            fault = self.faults[member] = self.random.choice(FAULTS)
            self.history.append((member, fault))
            if fault == "cut off":
                network.partition([member], range(2 * MEMBER_COUNT))
                continue
            network.crash(member)
            if fault == "empty disk":
                network.nodes[member].disk = {}
            elif fault == "restored" and backup:
                network.nodes[member].disk = backup[0]
                if self.random.random() < 0.5:
                    network.roster_directories[member] = backup[1]

    def end_faults(self, probability):
        if self.random.random() < probability:
            self.history.append("recovery")
            self.network.heal()
            for member, fault in self.faults.items():
                if fault != "cut off":
                    self.network.restart(member)
            self.faults.clear()

    def amend_roster(self, round_number):
        network, kind = self.network, self.random.choice(CHANGES)
        roster, identity = network.get_roster(), None
        candidates = [item for item in self.faulty_members if item not in self.removed_members]
        member = self.random.choice(candidates) if candidates else None
        if kind == "addition":
            identity = network.create_member(f"new-{round_number}")
            changes = {"added": [identity.describe_member(f"{identity.name}.example:1")]}
        elif kind == "policy" or member is None:
            kind, changes = "policy", {"policy": {"board_veto_count": 4 + round_number}}
        elif kind in ("expulsion", "suspension"):
            changes = {"expelled" if kind == "expulsion" else "suspended": [network.get_name(member)]}
            self.removed_members.add(member)
            self.expelled_members.update([member] * (kind == "expulsion"))
        else:
            previous = network.identities[member]
            is_rotation = kind == "rotation"
            identity = previous.generate_successor() if is_rotation else network.create_member(previous.name)
            changes = {"updated": [identity.describe_member(network.roster.members[member].address)]}
        self.history.append((kind, member))
        network.propose_changes(**changes)
        network.run_for(self.random.uniform(0, 1.2))
        self.run_session()
        network.run_until(lambda: network.get_roster().version > roster.version)
        if identity is not None:
            self.start_with_new_key(kind, identity)
        network.wait_for_version(roster.version + 1, [0, 1])

    def start_with_new_key(self, kind, identity):
        network, member = self.network, self.network.addresses[identity.name]
        self.backups.pop(member, None)
        if self.faults.get(member) != "cut off":
            self.faults.pop(member, None)
        if kind == "rotation":
            first_version = network.roster_directories[member][0].version
            network.identities[member] = identity
            network.roster_directories[member] = network.roster_directories[0][first_version - 1 :]
            network.restart(member)
        else:
            network.start_new_member(identity, [network.get_roster()])

    def run_session(self):
        network, period = self.network, self.random.choice("abc")
        session_id = network.announce_session(period, closes_at=2e9 + len(self.periods))
        self.periods[session_id] = period
        self.open_ids.append(session_id)
        network.run_for(0.3)
        for member in self.random.sample(network.list_live_members(), 9):
            engine = network.get_member(member).find_engine(session_id)
            if engine is not None and engine.owner.accepts_submissions:
                network.forget_locks([member])
                with suppress(PeermeanError):
                    self.calls[session_id][member] = network.start_input(member, session_id)
        network.run_for(self.random.uniform(0, 0.5))
        if self.random.random() < 0.5:
            network.close_session(self.open_ids.pop(self.random.randrange(len(self.open_ids))))

    def check_results(self):
        network, counted_members, opened_ids = self.network, defaultdict(list), []
        members = [item for item in range(MEMBER_COUNT) if item not in self.faulty_members]
        for session_id, period in self.periods.items():
            network.wait_until_ended(session_id, members, timeout_seconds=300)
            if network.find_status(0, session_id).status == "done":
                opened_ids.append(session_id)
                result = network.wait_for_result(session_id, members)
                counted_members[period] += network.list_indexes(result.counted)
        assert opened_ids
        for counted in counted_members.values():
            assert len(counted) == len(set(counted))
        for session_id in opened_ids:
            acknowledged = {member for member, call in self.calls[session_id].items() if call.is_acknowledged}
            assert acknowledged <= self.expelled_members.union(counted_members[self.periods[session_id]])

    def check_recovery(self):
        """Every active member reaches the newest version, and is counted there."""
        network = self.network
        network.wait_for_version(1 + ROUND_COUNT)
        members = network.list_active_members()
        assert len({network.get_roster(member).roster_id for member in members}) == 1
        network.submit_inputs(session_id := network.announce_session("last"))
        assert network.finish_session(session_id) == members
        assert network.roster_violation_count == network.sum_counter("lost_chain_summaries") == 0


def check_run(run):
    run.run_rounds()
    run.check_results()
    run.check_recovery()


@pytest.mark.parametrize("seed", range(2))
def test_turnover_loses_no_input_and_counts_no_member_twice(seed):
    check_run(TurnoverRun(seed))


if __name__ == "__main__":
    for run_seed in range(*map(int, sys.argv[1:])):
        try:
            check_run(turnover_run := TurnoverRun(run_seed))
            print(run_seed, "passed", flush=True)
        except Exception:
            print(run_seed, "failed", turnover_run.history, traceback.format_exc(limit=-4), flush=True)
