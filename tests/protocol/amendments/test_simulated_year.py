"""Days of an alliance: daily changes of light members, turnover, new keys, and nodes that are off at night.

Each day has a few simulated seconds, after which all clocks jump. The light members submit nothing.
`python -m tests.protocol.amendments.test_simulated_year DAY_COUNT SEED INTERVAL_DAYS` runs a longer time.
With `365 1 7`, a year with one announcement a week takes about 15 minutes.
"""

import random
import sys
import time
from collections import defaultdict
from dataclasses import dataclass, field
from functools import partial

from peermean.crypto.sharing.parameters import WRITE_QUORUM
from peermean.errors import ConflictError, RepeatedDataError
from peermean.membership.identity import Identity
from peermean.protocol.engine.writer_engine import WriterEngine
from tests.protocol.amendments.support import Network

MEMBER_COUNT = 16
OFFICE_COUNT = 3
"""The nodes that are off at night and on weekends."""
TURNOVER_COUNT = MEMBER_COUNT // 4
ROW_OFFSET = 24
"""A correction has the market's row of the member's index plus this."""


@dataclass
class Session:
    period: str
    organizer: int
    closing_day: int
    members: list[int]
    rows: dict[int, int] = field(default_factory=dict)
    """The latest acknowledged input of each member that has one, and is not expelled."""
    result: object = None


class YearRun:
    def __init__(self, day_count, seed, interval_days=1, requires_quorums=False):
        """With `requires_quorums`, a session without write quorums gets no request, check or close."""
        self.interval_days, self.requires_quorums = interval_days, requires_quorums
        self.random, self.network = random.Random(seed), Network(MEMBER_COUNT, seed)
        self.day_count, self.sessions, self.light_names = day_count, {}, []
        self.active_members = list(range(MEMBER_COUNT))
        chosen = self.random.sample(range(2, MEMBER_COUNT), OFFICE_COUNT + TURNOVER_COUNT)
        self.office_members, self.leaving_members = chosen[:OFFICE_COUNT], chosen[OFFICE_COUNT:]

    def run_day(self, day):
        network, is_workday = self.network, day % 7 < 5
        if is_workday:
            for member in self.office_members:
                network.restart(member)
            network.wait_for_version(network.get_roster().version)
            self.change_full_members(day)
        self.change_light_members(day)
        if day % self.interval_days == 0:
            self.announce_session(day)
        for session_id, session in self.list_open_sessions():
            members = sorted(set(session.members).intersection(network.list_active_members()))
            is_new = not session.rows
            if not self.is_skipped(session_id):
                self.send_requests(session_id, self.random.sample(members, 9 if is_new else 1))
        self.check_input_states()
        for member in self.office_members:
            network.crash(member)
        self.advance_clocks(12)
        self.finish_sessions(day)
        self.advance_clocks(12)

    def is_skipped(self, session_id):
        return self.requires_quorums and not self.has_write_quorums(session_id)

    def has_write_quorums(self, session_id):
        """Absences, departures and replaced keys can together leave a shard of the session below that."""
        network = self.network
        engines = (network.get_member(item).find_engine(session_id) for item in network.list_live_members())
        holders = [item.services.own_index for item in engines if item and not isinstance(item, WriterEngine)]
        shards = network.get_member(0).find_engine(session_id).services.roster.shard_assignment.shards
        return all(
            sum(len(shard.share_indexes.get(item, ())) for item in holders) >= WRITE_QUORUM
            for shard in shards
        )

    def check_input_states(self):
        """Every running member soon reports its latest acknowledged request, also after a restart."""
        network = self.network
        for session_id, session in self.list_open_sessions():
            members = set(session.members).intersection(network.list_active_members())
            expected = {member: "committed" if member in session.rows else "none" for member in members}
            if not self.is_skipped(session_id):
                network.run_until(partial(self.has_input_states, session_id, expected))

    def has_input_states(self, session_id, states):
        statuses = {member: self.network.find_status(member, session_id) for member in states}
        return all(status and status.input_state == states[member] for member, status in statuses.items())

    def advance_clocks(self, hours):
        self.network.run_for(1)
        for node in self.network.nodes:
            node.clock_skew_seconds += 3600 * hours
        self.network.run_for(1)

    def list_open_sessions(self):
        return [item for item in self.sessions.items() if item[1].result is None]

    def amend_roster(self, **changes):
        network, version = self.network, self.network.get_roster().version + 1
        network.propose_changes(**changes)
        network.run_until(lambda: network.get_roster().version >= version)
        return network.get_roster()

    def change_light_members(self, day):
        record = Identity.from_seed(f"light-{day}", self.random.randbytes(32)).describe_light_member()
        self.light_names.append(record.name)
        expelled = [self.light_names.pop(0)] if len(self.light_names) > 3 else []
        self.network.wait_for_version(self.amend_roster(added=[record], expelled=expelled).version)

    def change_full_members(self, day):
        left_count = TURNOVER_COUNT - len(self.leaving_members)
        if self.leaving_members and day >= left_count * self.day_count / TURNOVER_COUNT:
            self.replace_member(self.leaving_members.pop(), f"new-{day}", is_expelled=left_count % 2 == 0)
        elif day % max(7, 2 * self.interval_days) == 3:
            self.change_key(
                self.random.choice(self.active_members[1:]), is_rotation=day // 7 % 6 not in (1, 2)
            )

    def replace_member(self, member, name, is_expelled):
        network, identity = self.network, self.network.create_member(name)
        roster = self.amend_roster(
            added=[identity.describe_member(f"{name}.example:1")],
            **{"expelled" if is_expelled else "suspended": [network.get_name(member)]},
        )
        network.crash(member)
        self.active_members[self.active_members.index(member)] = network.addresses[name]
        network.nodes[network.addresses[name]].clock_skew_seconds = network.nodes[0].clock_skew_seconds
        network.start_new_member(identity, [roster])
        network.wait_for_version(roster.version)
        for _, session in self.list_open_sessions() if is_expelled else ():
            session.rows.pop(member, None)

    def change_key(self, member, is_rotation):
        network, previous = self.network, self.network.identities[member]
        identity = previous.generate_successor() if is_rotation else network.create_member(previous.name)
        address = network.get_roster().draft.map_records()[previous.name].address
        network.crash(member)
        roster = self.amend_roster(updated=[identity.describe_member(address)])
        if is_rotation:
            network.identities[member] = identity
            network.roster_directories[member].append(roster)
            network.restart(member)
        else:
            network.start_new_member(identity, [roster])
        network.wait_for_version(roster.version)
        for session_id, session in self.list_open_sessions():
            if member in session.members:
                network.run_until(lambda key=session_id: network.find_status(member, key))

    def announce_session(self, day):
        """Every fifth session has the period of its predecessor."""
        index = len(self.sessions)
        period, organizer = str(index - (index % 5 == 4)), index % 2
        session_id = self.network.announce_session(period, organizer)
        closing_day = min(day + self.random.randrange(self.interval_days + 5), self.day_count - 1)
        members = self.network.list_active_members()
        self.network.run_until(lambda: all(self.network.find_status(item, session_id) for item in members))
        self.sessions[session_id] = Session(period, organizer, closing_day, list(self.active_members))

    def send_requests(self, session_id, members):
        """Each request must be acknowledged, unless another session has the member's input for the period."""
        network, session = self.network, self.sessions[session_id]
        others = [item for item in self.sessions.values() if item.period == session.period]
        calls, rows = [], dict(session.rows)
        for member in members:
            if member in rows and self.random.random() < 0.3:
                calls.append(
                    network.start_request(member, session_id, lambda owner: owner.withdraw_input(session_id))
                )
                del rows[member]
                continue
            row = member + ROW_OFFSET * (rows.get(member) == member)
            try:
                calls.append(network.start_input(member, session_id, row=row))
                rows[member] = row
            except RepeatedDataError:  # Three lanes can resemble an earlier submission by chance.
                continue
            except ConflictError:
                assert any(member in item.rows for item in others if item is not session)
        network.wait_for_acknowledgement(*calls)
        session.rows = rows

    def finish_sessions(self, day):
        network = self.network
        for session_id, session in self.list_open_sessions():
            if session.closing_day > day or self.is_skipped(session_id):
                continue
            members = sorted(set(session.members).intersection(network.list_active_members()))
            network.close_session(session_id, session.organizer)
            network.wait_until_ended(session_id, members)
            counted = {
                member
                for item in self.sessions.values()
                if item.period == session.period and item.result
                for member in item.rows
            }
            session.rows = {member: row for member, row in session.rows.items() if member not in counted}
            if (status := network.find_status(0, session_id)).status == "refused":
                assert status.reason.startswith(f"too few inputs: {len(session.rows)} of"), status.reason
                session.rows, session.result = {}, status.reason
            else:
                session.result = network.wait_for_result(session_id, members, session.rows)
                assert network.list_indexes(session.result.counted) == sorted(session.rows)

    def check_end(self):
        """After a restart of all, each member has every result that it had, and accuses nobody."""
        network, counted_members = self.network, defaultdict(list)
        for member in self.active_members:
            network.restart(member)
        network.wait_for_version(network.get_roster().version)
        self.finish_sessions(self.day_count)
        assert not self.list_open_sessions()
        assert len({network.get_roster(member).roster_id for member in self.active_members}) == 1
        for session_id, session in self.sessions.items():
            counted_members[session.period] += session.rows
            members = [item for item in self.active_members if network.find_status(item, session_id)]
            assert set(self.office_members).intersection(session.members) <= {*members, *self.list_new_keys()}
            if session.rows:
                assert network.wait_for_result(session_id, members, session.rows) == session.result
            assert not any(network.find_status(item, session_id).observations for item in members)
        assert all(len(members) == len(set(members)) for members in counted_members.values())
        assert not self.leaving_members
        assert network.roster_violation_count == network.sum_counter("lost_chain_summaries") == 0

    def list_new_keys(self):
        """Return the members that have lost their disk with their key."""
        return [item for item in self.active_members if self.network.roster_directories[item][0].version > 1]


def test_two_weeks_keep_every_promise():
    run = YearRun(day_count=14, seed=1)
    for day in range(run.day_count):
        run.run_day(day)
    run.check_end()


if __name__ == "__main__":
    year_run = YearRun(*map(int, sys.argv[1:]), requires_quorums=True)
    for day_index in range(year_run.day_count):
        started_at_seconds = time.process_time()
        year_run.run_day(day_index)
        engines = year_run.network.get_member(0).engines
        print(
            f"day {day_index}: version {year_run.network.get_roster().version}, {len(engines)} engines, "
            f"{sum(not item.is_retired for item in engines)} running, "
            f"{time.process_time() - started_at_seconds:.1f} s",
            flush=True,
        )
    year_run.check_end()
    print("passed")
