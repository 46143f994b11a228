"""Two lying neighbors can neither invent a session of another roster version nor hide one."""

import asyncio
from contextlib import nullcontext
from unittest.mock import AsyncMock, MagicMock

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError, UnavailableError
from peermean.membership.member import compute_member_id
from peermean.node.lookups.period_evidence import fetch_counted_names, has_successor
from peermean.node.lookups.period_lookup import PeriodLookup, PeriodSession, list_attested_sessions
from peermean.protocol.core.frames import encode
from peermean.protocol.core.quorum import encode_bitmap
from peermean.protocol.lineage.summaries import ChainSummary, SessionSummary, SummaryStore
from peermean.protocol.sessions.registry import compute_period_digest
from peermean.statistics.names import normalize_session_name
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT, drop_frames


@pytest.mark.parametrize(
    ("replies", "expected_states"),
    [
        ([["counted"] * 3, ["counted"], [], [], []], []),
        ([[], [], ["counted"], ["counted"], ["counted"]], ["counted"]),
        ([["refused"], ["refused"], ["counted"], ["counted"], ["counted"]], ["counted"]),
        ([["not-counted"], ["not-counted"], ["running"], ["counted"], ["counted"]], ["running"]),
        ([["counted"], ["counted"], ["open"], ["open"], ["open"]], ["open"]),
    ],
)
def test_session_has_the_latest_state_that_three_neighbors_report(replies, expected_states):
    sessions = [[PeriodSession(bytes(32), 1, state) for state in reply] for reply in replies]
    assert [session.state for session in list_attested_sessions(sessions)] == expected_states


COUNTED = PeriodSession(bytes(32), 1, "counted")


def fetch_sessions(replies, earlier_names=(), knows_all_versions=False, summary=None, **options):
    """Ask the neighbors `0` to `7` of version 2, in that order. A name without a reply does not answer."""
    engines, version = MagicMock(own_name="member"), MagicMock()
    engines.lineage.summaries = SummaryStore()
    if summary is not None:
        engines.lineage.summaries.add_summary(MagicMock(), summary)
    engines.versions, version.roster.version = [version], 2
    engines.installed_rosters = [version.roster]
    version.list_live_neighbors.return_value = set("01234567")

    async def send_request(name, request, timeout_seconds):
        await asyncio.sleep(0.01 * int(name, 16))
        return encode(replies[name]) if name in replies else None

    engines.peer_requests.send_request = send_request
    lookup = PeriodLookup(engines, MagicMock(), MagicMock())
    lookup.earlier_versions._first_attempt_event.set()
    lookup.earlier_versions.list_neighbor_groups = lambda: {1: set(earlier_names)}
    lookup.earlier_versions._neighbor_names = {1: earlier_names} if knows_all_versions else {}
    return asyncio.run(lookup._fetch_sessions(version, "van", "2027-01", **options))


def test_session_is_found_if_the_three_neighbors_that_know_it_answer_last():
    assert fetch_sessions(dict.fromkeys("01234", ()) | dict.fromkeys("567", (COUNTED,))) == [COUNTED]


@pytest.mark.parametrize(
    ("names", "earlier_names"), [("012", ""), ("0123", ""), ("01234567ab", "89abcdef"), ("01234567a", "abc")]
)
def test_empty_replies_do_not_replace_those_of_absent_neighbors(names, earlier_names):
    with pytest.raises(UnavailableError):
        fetch_sessions(dict.fromkeys(names, ()), earlier_names)


@pytest.mark.parametrize("honest_names", ["", "2", "23"])
def test_two_liars_hide_no_session_from_fewer_than_five_replies(honest_names):
    with pytest.raises(UnavailableError):
        fetch_sessions(dict.fromkeys("01", ()) | dict.fromkeys(honest_names, (COUNTED,)))


@pytest.mark.parametrize("last_reply", [None, (), (COUNTED,)])
def test_three_replies_of_every_version_do_not_suffice(last_reply):
    replies = dict.fromkeys("012ab", ()) | ({} if last_reply is None else {"c": last_reply})
    with pytest.raises(UnavailableError):
        fetch_sessions(replies, "89abcdef", knows_all_versions=True)


@pytest.mark.parametrize(
    ("period", "counted", "expected"),
    [("2027-01", [True], [COUNTED]), ("2026-12", [True], []), ("2026-12", None, []), ("2027-01", None, None)],
)
def test_summary_replaces_the_earlier_neighbors_unless_the_period_is_pending(period, counted, expected):
    bitmap = counted and encode_bitmap(np.array(counted))
    session = SessionSummary(COUNTED.session_id, compute_period_digest("van", period), bitmap)
    summary = ChainSummary(1, 1, True, 1, compute_member_id("member"), (session,))
    with pytest.raises(UnavailableError, match="version 1") if expected is None else nullcontext():
        assert fetch_sessions(dict.fromkeys("01234", ()), "abcde", True, summary) == expected


@pytest.mark.parametrize(("names", "expected_count"), [("abc", 1), ("", 0)])
def test_earlier_neighbors_are_asked_but_not_required_for_a_refused_session(names, expected_count):
    summary = ChainSummary(1, 1, True, 1, compute_member_id("member"), ())
    refused = replace(COUNTED, state="refused")
    replies = dict.fromkeys("01234", ()) | dict.fromkeys(names, (refused,))
    sessions = fetch_sessions(replies, "abcde", True, summary, includes_refusals=True)
    assert sessions == [refused] * expected_count


@pytest.mark.parametrize("flag_count", [2, 3])
def test_two_liars_cannot_exempt_an_open_session(flag_count):
    replies = [[PeriodSession(bytes(32), 1, "open", index < flag_count)] for index in range(8)]
    assert list_attested_sessions(replies) == [PeriodSession(bytes(32), 1, "open", flag_count == 3)]


@pytest.mark.parametrize("forgery", [None, "period", "session", "outcome"])
def test_only_the_certified_outcome_of_the_period_proves_a_report(forgery):
    simulation = Simulation(9, seed=1)
    session = FreightSession(simulation, submitters=range(6))
    session.close()
    result = session.wait_for_result([0])
    outcome = simulation.nodes[0].engine.owner.get_outcome(session.id)
    requests = AsyncMock(**{"send_request.return_value": outcome[:-1] if forgery == "outcome" else outcome})
    session_id = bytes(32) if forgery == "session" else bytes.fromhex(session.id)
    name = normalize_session_name("freight", "1" if forgery == "period" else "0")
    names = asyncio.run(fetch_counted_names(requests, "peer", simulation.roster, session_id, name))
    assert names == (set() if forgery else set(result.counted))


def test_roster_without_approvals_proves_no_later_version():
    roster = Simulation(9, seed=1).roster
    draft = replace(
        roster.draft, version=2, previous_id=roster.roster_id, seed_signers=roster.document.approvers[:3]
    )
    requests = AsyncMock(**{"send_request.return_value": encode(replace(roster.document, draft=draft))})
    assert not asyncio.run(has_successor(requests, "peer", roster))


def restore_locks(
    reply,
    has_input=False,
    mode="protected",
    earlier_engine=None,
    silent_names="7",
    has_summaries=False,
    **options,
):
    """Return those of `silent_names` whose request timed out, on a node with a lost disk."""
    engines, version, timed_out_names = MagicMock(own_name="member"), MagicMock(), []
    engines.versions, engines.installed_rosters, version.roster.version = [version], [version.roster], 2
    version.list_live_neighbors.return_value = set("01234567")
    engines.lineage.summaries.list_missing_versions.return_value = [] if has_summaries else [1]
    version.engine.chain.is_session_closed.return_value = False
    version.engine.owner.get_spec.return_value.mode = mode
    record = MagicMock(topic="van", period="2027-01", has_input=has_input)
    version.engine.lifecycle.registry.unfinished = {b"\1": record}
    if earlier_engine is not None:  # Its unfinished sessions have the same topic and period.
        earlier_version = MagicMock(engine=earlier_engine, list_live_neighbors=version.list_live_neighbors)
        earlier_version.roster.version, earlier_version.is_key_replaced = 1, False
        engines.versions = [earlier_version, version]
        earlier_record = next(iter(earlier_engine.lifecycle.registry.unfinished.values()))
        record.compute_period_digest = earlier_record.compute_period_digest

    async def send_request(name, *_):
        if name not in silent_names:
            return encode(reply)
        for _ in range(100):
            await asyncio.sleep(0)
        timed_out_names.append(name)
        return None

    engines.peer_requests.send_request = send_request
    lookup = PeriodLookup(engines, MagicMock(), MagicMock())
    lookup.earlier_versions._first_attempt_event.set()
    lookup.earlier_versions.list_neighbor_groups = dict
    asyncio.run(lookup.restore_locks(version, "01", **options))
    return timed_out_names


@pytest.mark.parametrize("has_input", [False, True])
def test_only_a_first_input_awaits_a_silent_neighbor(has_input):
    assert restore_locks([], has_input) == ([] if has_input else ["7"])


@pytest.mark.parametrize("mode", ["exact", "protected"])
@pytest.mark.parametrize("allow_repeat", [False, True])
def test_only_an_exact_repeat_overrides_an_open_session_of_a_previous_key(mode, allow_repeat):
    is_allowed = allow_repeat and mode == "exact"
    with nullcontext() if is_allowed else pytest.raises(ConflictError, match="is open"):
        restore_locks([PeriodSession(bytes(32), 1, "open")], mode=mode, allow_repeat=allow_repeat)


@pytest.mark.parametrize("has_summaries", [False, True])
def test_input_needs_no_neighbor_if_the_chain_drops_repeats(has_summaries):
    with nullcontext() if has_summaries else pytest.raises(UnavailableError, match="0 neighbors"):
        assert sorted(restore_locks([], silent_names="01234567", has_summaries=has_summaries)) == list(
            "01234567"
        )


@pytest.mark.parametrize("has_input", [False, True])
def test_first_input_awaits_the_register_of_an_earlier_version(has_input):
    """The earlier session has the member's lost input, and its neighbors report it as open."""
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session()
    stop_dropping = drop_frames(network, "RegisterAnswer")
    network.replace_disk(MEMBER, {})
    network.wait_until_known(session_id, [MEMBER])
    reply, engine = [PeriodSession(bytes.fromhex(session_id), 1, "open")], network.get_engine(MEMBER)
    with nullcontext() if has_input else pytest.raises(UnavailableError, match="has yet to learn"):
        restore_locks(reply, has_input, earlier_engine=engine)
    stop_dropping()
    network.simulation.run_until(lambda: network.get_status(MEMBER, session_id).input_state == "committed")
    restore_locks(reply, has_input, earlier_engine=engine)
    network.close_session(session_id)
    assert MEMBER in network.wait_for_result(session_id)
