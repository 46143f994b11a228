"""Sessions and amendments in an `AmendingSimulation`. Every result is checked."""

import json
from dataclasses import replace
from functools import cache, partial

from peermean.alliance.approvals import approve_draft, assemble_roster
from peermean.alliance.drafts import create_next_draft
from peermean.errors import PeermeanError
from peermean.membership.changes import RosterChanges
from peermean.protocol.proposals.frames import Verdict
from peermean.protocol.sessions.outcome import compute_result, verify_outcome
from peermean.statistics.spec import decode_spec
from peermean.testing.amendment_network import AmendingSimulation
from peermean.testing.freight import generate_market
from peermean.testing.input_call import InputCall

MEMBER_COUNT = 12
MEMBERS = list(range(MEMBER_COUNT))
NEW_POLICY = {"minimum_inputs": 3}
"""A change that starts a new chain and restricts no earlier session."""


@cache
def get_market(session_id):
    """Each session has other costs, on the same lanes."""
    return replace(generate_market(48, 3, seed=1, dense=True), seed=int(session_id[:8], 16))


class Network(AmendingSimulation):
    def __init__(self, member_count=MEMBER_COUNT, seed=1, **arguments):
        super().__init__(member_count, seed, **arguments)
        self.wait_for_version(1)

    def run_on_member(self, member, action):
        """Return the result of `action`, or raise its PeermeanError."""
        node, results = self.nodes[member], []

        def run_action():
            try:
                results.append(action())
            except PeermeanError as error:
                results.append(error)

        node.execute(node.host, run_action)
        if isinstance(results[0], PeermeanError):
            raise results[0]
        return results[0]

    def get_roster(self, member=0):
        return self.get_member(member).lineage.latest

    def list_indexes(self, names):
        return sorted(self.addresses[name] for name in names)

    def get_name(self, member):
        return self.identities[member].name

    def list_active_members(self):
        """Return the live members of the newest version."""
        members = self.list_live_members()
        roster = max(map(self.get_roster, members), key=lambda item: item.version)
        return [member for member in members if roster.find_index(self.get_name(member)) is not None]

    def wait_for_version(self, version, members=None):
        def is_ready(member):
            engine = self.get_member(member).current_engine
            return (
                self.get_member(member).latest_roster.version >= version
                and engine
                and engine.owner.accepts_submissions
            )

        self.run_until(lambda: all(map(is_ready, members or self.list_active_members())))

    def propose_changes(self, proposer=0, **changes):
        """Propose, and let each member's owner approve once the proposal reaches its node."""
        proposals = self.get_member(proposer).current_engine.proposals
        tally = self.run_on_member(proposer, partial(proposals.propose_changes, RosterChanges(**changes)))
        pending_members = set(range(len(self.nodes))) - {proposer}

        def approve_proposal():
            for member in sorted(pending_members.intersection(self.list_live_members())):
                engine = self.get_member(member).current_engine
                if engine and (own_tally := engine.proposals.tallies.get(tally.proposal_id)):
                    pending_members.remove(member)
                    self.run_on_member(
                        member, partial(engine.proposals.give_verdict, own_tally, Verdict.APPROVAL)
                    )
            if self.now_seconds < deadline_seconds:
                self.call_later(0.05, approve_proposal)

        deadline_seconds = self.now_seconds + 60
        approve_proposal()

    def amend_roster(self, proposer=0, **changes):
        version = self.get_roster(proposer).version + 1
        self.propose_changes(proposer, **changes)
        self.run_until(lambda: self.get_roster(proposer).version >= version)
        if not changes.get("added"):  # The others may need the new members as witnesses.
            self.wait_for_version(version)
        return self.get_roster(proposer)

    def assemble_file(self, **changes):
        previous = self.get_roster()
        draft = create_next_draft(previous, RosterChanges(**changes))
        identities = (self.identities[self.addresses[member.name]] for member in previous.members)
        return assemble_roster(
            draft, [approve_draft(item, draft, previous) for item in identities], previous
        )[0]

    def start_announcement(self, period, organizer=0, **fields):
        """Return a list that gets the session's ID."""
        spec, session_ids = (
            decode_spec(json.dumps(get_market("00").get_spec_document("freight", period, **fields))),
            [],
        )
        owner = self.get_member(organizer).current_engine.owner
        self.run_on_member(organizer, partial(owner.announce_session, spec, session_ids.append))
        return session_ids

    def wait_for_renewal(self, organizer):
        def has_renewed():
            self.run_on_member(organizer, self.get_member(organizer).lineage.request_renewal)
            return not self.get_member(organizer).holds_announcements

        self.run_until(has_renewed, step_seconds=0.002)

    def announce_session(self, period, organizer=0, **fields):
        self.wait_for_renewal(organizer)
        self.run_until(lambda: self.get_member(organizer).current_engine.owner.accepts_submissions)
        session_ids = self.start_announcement(period, organizer, **fields)
        self.run_until(lambda: session_ids, step_seconds=0.002)
        return session_ids[0]

    def find_status(self, member, session_id):
        engine = self.get_member(member).find_engine(session_id)
        return engine and engine.owner.get_status(session_id)

    def start_request(self, member, session_id, send_request):
        """Wait until `member` can take it, and call `send_request` with its `OwnerApi`."""
        find_engine, call = partial(self.get_member(member).find_engine, session_id), InputCall()
        self.run_until(lambda: find_engine() and find_engine().owner.accepts_submissions)
        owner = find_engine().owner

        def end_call(error):
            call.has_ended, call.error = True, error

        self.run_on_member(member, partial(send_request, owner))
        self.run_on_member(member, partial(owner.call_when_input_confirmed, session_id, end_call))
        return call

    def start_input(self, member, session_id, allow_repeat=False, row=None):
        submission = get_market(session_id).get_submission(member if row is None else row)
        return self.start_request(
            member, session_id, lambda owner: owner.submit_input(session_id, submission, allow_repeat)
        )

    def submit_inputs(self, session_id, members=None, allow_repeat=False):
        calls = [
            self.start_input(item, session_id, allow_repeat) for item in members or self.list_active_members()
        ]
        self.wait_for_acknowledgement(*calls)

    def forget_locks(self, members):
        """Let `members` submit a period again, as after a lost disk that nobody has noticed."""
        for member in members:
            host = self.nodes[member].host
            for key in host.list_keys("lock/"):
                if not key.startswith(("lock/chain-summary/", "lock/history/")):
                    host.delete_prefix(key)

    def close_session(self, session_id, organizer=0):
        self.run_on_member(
            organizer, partial(self.get_member(organizer).get_owner(session_id).close_session, session_id)
        )

    def wait_until_ended(self, session_id, members, timeout_seconds=120):
        self.run_until(
            lambda: all(
                (status := self.find_status(item, session_id)) and status.is_final for item in members
            ),
            timeout_seconds,
            step_seconds=0.05,
        )

    def wait_for_result(self, session_id, members=None, rows=None):
        """Return the checked result. `rows` has the market row of each member that did not submit its own."""
        members = members or [
            item for item in self.list_active_members() if self.find_status(item, session_id)
        ]
        self.wait_until_ended(session_id, members)
        results = []
        for engine in (self.get_member(member).find_engine(session_id) for member in members):
            roster, outcome = engine.services.roster, engine.owner.get_outcome(session_id)
            results.append(compute_result(roster, verify_outcome(roster, outcome).encoded))
        assert all(result == results[0] for result in results)
        counted = self.list_indexes(results[0].counted)
        expected = get_market(session_id).compute_expected(
            [(rows or {}).get(member, member) for member in counted], ()
        )
        is_published = len(counted) >= roster.policy.contributor_threshold
        for index, lane in enumerate(results[0].lanes):
            assert lane.mean == (expected.get_mean(index) if is_published else None)
        return results[0]

    def finish_session(self, session_id, members=None, organizer=0, rows=None):
        """Return the counted members."""
        self.close_session(session_id, organizer)
        return self.list_indexes(self.wait_for_result(session_id, members, rows).counted)

    def sum_counter(self, name):
        members = map(self.get_member, self.list_live_members())
        return sum(engine.counters[name] for member in members for engine in member.engines)
