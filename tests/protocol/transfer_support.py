"""Large sessions, and announcements that a test signs."""

import json

from peermean.protocol.core.frames import AnnouncementReply, encode
from peermean.protocol.sessions.announcement import sign_announcement
from peermean.statistics.spec import decode_spec, encode_spec
from peermean.testing.resources import Resources
from peermean.testing.simulator import Simulation

MEMBERS = range(9)
OFFICE_UPLINK = Resources(uplink_bits_per_second=20e6)


def create_simulation(member_count=MEMBERS.stop, **options):
    simulation = Simulation(member_count, seed=1, organizer_count=2, **options)
    simulation.run_for(5)
    return simulation


def create_document(period, lane_count=1, name="Chicago IL to Atlanta GA by dry van", **lane_fields):
    lanes = [
        {"lane": f"{index:05}{name}", "min": 400, "max": 6000} | lane_fields for index in range(lane_count)
    ]
    return {"topic": "catalog", "period": str(period), "lanes": lanes}


def create_spec(*arguments, **fields):
    return decode_spec(json.dumps(create_document(*arguments, **fields)))


def create_announcement_reply(simulation, sequence, spec, organizer=0):
    """`spec` may be its encoding."""
    encoded_spec = spec if isinstance(spec, bytes) else encode_spec(spec)
    announcement = sign_announcement(
        simulation.roster, simulation.identities[organizer], sequence, encoded_spec
    )
    return AnnouncementReply((encode(announcement),))


def inject_frames(simulation, sender, receiver, *frames):
    node = simulation.nodes[receiver]
    node.execute(node.host, lambda: node.engine.receive_frames(sender, list(map(encode, frames))))


def assert_status_spreads(simulation, session_id, status, members=MEMBERS, timeout_seconds=120):
    deadline_seconds = simulation.now_seconds + timeout_seconds
    while {simulation.get_status(member, session_id) for member in members} != {status}:
        assert simulation.now_seconds < deadline_seconds, f"the session is not {status} on every member"
        simulation.run_for(0.1)
