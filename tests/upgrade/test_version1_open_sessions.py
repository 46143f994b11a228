"""After a lost disk, an open session of 0.1.0 takes inputs again if it preceded the upgrade."""

import contextlib
import json

import msgspec
import pytest

from peermean.errors import ConflictError
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import Inventory, encode
from peermean.statistics.spec import LEGACY_ENCODING_VERSION, decode_encoded_spec, decode_spec, encode_spec
from peermean.testing.freight import generate_market
from peermean.testing.simulator import Simulation
from tests.upgrade.support import replace_disk

MEMBER = 8


def upgrade_with_open_session(holder_count):
    simulation, market = Simulation(9, seed=1, protocol_version=6), generate_market(9, 6, seed=1, dense=True)
    spec = decode_spec(json.dumps(market.get_spec_document("van", "1", mode="exact")))
    fields = msgspec.msgpack.decode(encode_spec(spec))
    session_id = simulation.announce(decode_encoded_spec(encode([LEGACY_ENCODING_VERSION, *fields[1:]])))
    simulation.run_for(1)
    for member in range(holder_count):  # Release 0.1.0 stored no such flag.
        disk, key = dict(simulation.nodes[member].disk), f"unfinished/{session_id}"
        record = msgspec.msgpack.decode(disk[key])
        assert record.pop("is_outdated")
        simulation.nodes[member].disk = disk | {key: encode(record)}
        simulation.restart(member)
    simulation.run_for(20)
    return simulation, market, session_id


@pytest.mark.parametrize("holder_count", [FAULT_BOUND, FAULT_BOUND + 1])
def test_session_takes_inputs_only_if_an_honest_neighbor_had_it_before_the_upgrade(holder_count):
    simulation, market, session_id = upgrade_with_open_session(holder_count)
    replace_disk(simulation, MEMBER, {})
    is_accepted = holder_count > FAULT_BOUND
    with contextlib.nullcontext() if is_accepted else pytest.raises(ConflictError, match="format of version"):
        simulation.submit(MEMBER, session_id, market.get_submission(MEMBER))
    assert simulation.nodes[MEMBER].engine.owner.get_status(session_id).has_input == is_accepted


def test_first_input_is_accepted_if_the_announcement_precedes_most_inventories():
    simulation, market, session_id = upgrade_with_open_session(MEMBER)
    decode_frame = simulation.nodes[0].engine.decode_frame
    simulation.delay_frames(
        lambda source, destination, data: (
            source != 0 and destination == MEMBER and isinstance(decode_frame(data), Inventory)
        ),
        2.3,
    )
    replace_disk(simulation, MEMBER, {})
    owner = simulation.nodes[MEMBER].engine.owner
    simulation.run_until(lambda: owner.accepts_submissions, step_seconds=0.001)
    simulation.submit(MEMBER, session_id, market.get_submission(MEMBER))
    assert owner.get_status(session_id).has_input
