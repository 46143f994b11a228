"""A member with an empty disk finds every old session, whatever an organizer has signed or cancelled."""

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError, UnavailableError
from peermean.protocol.core.frames import AnnouncementRequest, Inventory, encode
from peermean.protocol.engine import lifecycle
from peermean.protocol.sessions import registry
from peermean.statistics.spec import UNENCODED_GRACE_SECONDS
from peermean.testing.scenario import FreightSession
from tests.protocol.frame_support import decode_frame
from tests.protocol.transfer_support import (
    MEMBERS,
    assert_status_spreads,
    create_announcement_reply,
    create_simulation,
    create_spec,
    inject_frames,
)

MEMBER = 6


def restart_with_empty_disk(simulation, member):
    simulation.run_for(5)
    simulation.crash(member)
    simulation.nodes[member].disk = {}
    simulation.restart(member)


def run_cancelled_session(simulation, spec):
    session_id, node = simulation.announce(spec), simulation.nodes[0]
    node.execute(node.host, lambda: node.engine.owner.cancel_session(session_id))
    assert_status_spreads(simulation, session_id, "refused")
    return session_id


def change_frames(simulation, change_frame):
    """`change_frame(source, frame)` returns the frame to send, or None."""
    transmit = simulation.transmit

    def transmit_changed(source, destination, data):
        if (frame := change_frame(source, decode_frame(data))) is not None:
            transmit(source, destination, encode(frame))

    simulation.transmit = transmit_changed


@pytest.mark.parametrize("decoy", ["forks", "unlisted fork", "invalid"])
def test_decoys_do_not_hide_a_session_that_counted_the_member(decoy, monkeypatch):
    monkeypatch.setattr(registry, "MAX_FORKED_SESSIONS", 6)
    simulation = create_simulation()
    sessions = [FreightSession(simulation, number, dense=True, organizer=number) for number in range(2)]
    for session in sessions:
        session.close()
        session.wait_for_result(MEMBERS)
    if decoy == "unlisted fork":  # As if the neighbors had reached their limit of forks.
        change_frames(
            simulation, lambda _, item: replace(item, forked_ids=()) if type(item) is Inventory else item
        )
    restart_with_empty_disk(simulation, MEMBER)
    specs = {"forks": map(create_spec, range(6)), "unlisted fork": [create_spec(0)], "invalid": [b""]}[decoy]
    inject_frames(simulation, 0, MEMBER, *(create_announcement_reply(simulation, 0, spec) for spec in specs))
    simulation.run_for(60)
    if decoy != "unlisted fork":
        assert simulation.get_status(MEMBER, sessions[0].id) == "done"
    repeated = FreightSession(simulation, 0, submitters=[], dense=True, organizer=1, decimals=2, trim_count=4)
    simulation.run_for(5)
    with pytest.raises(ConflictError, match=f"already have a submission in session {sessions[0].id}"):
        simulation.submit(MEMBER, repeated.id, repeated.market.get_submission(MEMBER))
    assert simulation.get_status(MEMBER, sessions[0].id) == "done"


def test_backfill_is_not_throttled_after_a_cancellation(monkeypatch):
    monkeypatch.setattr(lifecycle, "MIN_SKIPPED_COUNT", 4)
    simulation, batch_sizes = create_simulation(), []
    session_ids = [run_cancelled_session(simulation, create_spec(number)) for number in range(20)]

    def record_batch(source, frame):
        if source == MEMBER and isinstance(frame, AnnouncementRequest):
            batch_sizes.append(frame.max_count)
            if frame.max_count is None:
                return None  # The member then skips the old sessions.
        return frame

    change_frames(simulation, record_batch)
    restart_with_empty_disk(simulation, MEMBER)
    for session_id in session_ids:
        assert_status_spreads(simulation, session_id, "refused")
    assert max(filter(None, batch_sizes)) > 10


@pytest.mark.parametrize("is_backfill_blocked", [False, True])
def test_organizer_with_an_empty_disk_repeats_no_announcement(is_backfill_blocked, monkeypatch):
    monkeypatch.setattr(lifecycle, "MIN_SKIPPED_COUNT", 4)
    simulation = create_simulation()
    finished = FreightSession(simulation, dense=True)
    finished.close()
    finished.wait_for_result(MEMBERS)
    cancelled_ids = [run_cancelled_session(simulation, create_spec(number)) for number in range(6)]
    open_id = simulation.announce(create_spec(2))
    is_started = []

    def drop_old_batches(source, frame):
        is_old = source == 0 and isinstance(frame, AnnouncementRequest) and frame.first_sequence == 0
        return None if is_old and (is_backfill_blocked or not is_started) else frame

    def announce_with_retries(spec):
        for _ in range(10):
            try:
                return simulation.announce(spec)
            except UnavailableError:
                simulation.run_for(1)
        pytest.fail("the organizer stays unavailable")

    change_frames(simulation, drop_old_batches)
    restart_with_empty_disk(simulation, 0)
    simulation.run_for(5)
    is_started.append(True)
    simulation.run_for(60)
    assert simulation.nodes[0].engine.owner.lacks_own_sessions == is_backfill_blocked
    assert announce_with_retries(create_spec(2)) == open_id
    assert announce_with_retries(finished.spec) == finished.id
    assert announce_with_retries(create_spec(3)) not in (open_id, *cancelled_ids)


def test_session_of_release_0_2_is_found_by_its_document():
    """That release encoded no `grace_seconds`, and indexed a finished session only by its encoding."""
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True, submitters=[])
    spec = replace(session.spec, period="old")
    session.id = simulation.announce(replace(spec, grace_seconds=UNENCODED_GRACE_SECONDS))
    for member in MEMBERS:
        simulation.submit(member, session.id, session.market.get_submission(member))
    session.close()
    assert_status_spreads(simulation, session.id, "done")
    simulation.crash(0)
    node = simulation.nodes[0]
    node.disk = {
        key: value for key, value in node.disk.items() if not key.startswith(("period/", "chain-started"))
    }
    node.disk["announced-spec/" + bytes(32).hex()] = bytes.fromhex(session.id)
    simulation.restart(0)
    assert simulation.announce(spec) == session.id
    assert simulation.announce(replace(spec, grace_seconds=2)) != session.id
