"""What an organizer's node accepts reaches every member, and what members reject blocks nothing."""

import json
import random
import sys
import unicodedata

import msgspec
import numpy as np
import pytest

from peermean.errors import InvalidInputError, LimitExceededError
from peermean.protocol.core.frames import Inventory, encode
from peermean.protocol.sessions import announcement, registry
from peermean.protocol.sessions.announcement import decode_announcement
from peermean.protocol.sessions.outcome import verify_outcome
from peermean.statistics import validation
from peermean.statistics.catalog import MAX_ATTRIBUTE_BYTES, is_printable
from peermean.statistics.spec import decode_spec, encode_spec
from peermean.statistics.submission import Submission
from peermean.testing.scenario import FreightSession
from tests.protocol.chain_support import assert_all_counted
from tests.protocol.transfer_support import (
    MEMBERS,
    assert_status_spreads,
    create_announcement_reply,
    create_document,
    create_simulation,
    create_spec,
    inject_frames,
)

UNICODE_15_CHARACTER = "\U0001f6dc"
LONGEST_NAME = "\U00020000" * (validation.MAX_NAME_LENGTH - 5)


def get_registry(simulation, member):
    return simulation.nodes[member].engine.lifecycle.registry


def run_session(simulation, number=0):
    session = FreightSession(simulation, number, dense=True)
    session.close()
    assert_all_counted([session], MEMBERS)


@pytest.mark.parametrize(
    "fields",
    [
        {"max": 3000 * 1.1, "default_price": 3000 * 1.1},
        {"min": 0.7 * 3, "default_price": 0.7 * 3},
        {"name": UNICODE_15_CHARACTER},
        {"lane_count": 22_000, "name": LONGEST_NAME},
    ],
    ids=["maximum", "minimum", "unicode", "size"],
)
@pytest.mark.parametrize("is_stored_unchecked", [False, True])
def test_announcement_spreads_and_ends(fields, is_stored_unchecked):
    """Release 0.3.0 stored each of these, and no other member received or accepted it."""
    simulation, spec = create_simulation(), create_spec(0, **fields)
    if is_stored_unchecked:
        stored = decode_announcement(create_announcement_reply(simulation, 0, spec).announcements[0])
        session_id = get_registry(simulation, 0).add_announcement(stored, spec, b"").session_id.hex()
        simulation.run_for(0.01)
        simulation.restart(0)
    else:
        session_id = simulation.announce(spec)
    assert_status_spreads(simulation, session_id, "open")
    node = simulation.nodes[0]
    node.execute(node.host, lambda: node.engine.owner.cancel_session(session_id))
    assert_status_spreads(simulation, session_id, "refused")
    run_session(simulation)


def test_organizer_stores_nothing_that_the_check_of_the_encoding_rejects(monkeypatch):
    simulation = create_simulation()
    monkeypatch.setattr(announcement, "encode_spec", lambda spec: encode_spec(spec) + b"\0")
    with pytest.raises(InvalidInputError, match="other nodes would reject"):
        simulation.announce(create_spec(0))
    monkeypatch.undo()
    monkeypatch.setattr(validation, "MAX_ENCODED_SPEC_BYTES", 1000)
    with pytest.raises(LimitExceededError, match="the encoded session has"):
        simulation.announce(create_spec(0, lane_count=100))
    assert get_registry(simulation, 0).announcement_counts == {}


def test_byte_limit_admits_the_most_lanes_and_terms_with_the_longest_names():
    def measure_size(count):
        document = create_document(0, count, LONGEST_NAME, max=2**40 / 100, default_price=500)
        rows = [{"terms": {lane["lane"]: 1.5}, "min": 1.5, "max": 1e6} for lane in document["lanes"]]
        document["objective"] = {"type": "quadratic", "constraints": rows * 2}
        return len(encode_spec(decode_spec(json.dumps(document))))

    assert validation.MAX_TERM_COUNT == 2 * validation.MAX_LANE_COUNT
    size = measure_size(validation.MAX_LANE_COUNT // 100) * 100 + MAX_ATTRIBUTE_BYTES
    assert size < validation.MAX_ENCODED_SPEC_BYTES


def test_printable_characters_are_those_of_this_python_and_unassigned_ones():
    for character in map(chr, range(sys.maxunicode + 1)):
        if character.isprintable():
            assert is_printable(character), ascii(character)
        elif unicodedata.category(character) != "Cn" and unicodedata.unidata_version <= "16.0.0":
            assert not is_printable(character), ascii(character)
    assert is_printable("\U00050000")


def test_invalid_announcement_blocks_no_later_one_and_no_restart():
    simulation = create_simulation()
    simulation.crash(8)
    inject_frames(simulation, 1, 0, create_announcement_reply(simulation, 0, b"invalid"))
    session_id = simulation.announce(create_spec(0))
    assert get_registry(simulation, 0).announcement_counts == {0: 2}
    for member in (3, 8):
        simulation.restart(member)
    assert_status_spreads(simulation, session_id, "open")
    run_session(simulation)
    assert [len(node.engine.owner.list_sessions()) for node in simulation.nodes] == [2] * len(MEMBERS)


def test_valid_fork_replaces_an_invalid_announcement():
    simulation = create_simulation()
    stop_dropping = simulation.drop_frames(lambda source, *_: source == 4)
    inject_frames(simulation, 0, 4, create_announcement_reply(simulation, 0, b"invalid"))
    session_id = simulation.announce(create_spec(0))
    assert_status_spreads(simulation, session_id, "open", [1, 2, 3, 5, 6, 7, 8])
    stop_dropping()
    simulation.restart(4)
    assert_status_spreads(simulation, session_id, "open")
    simulation.restart(4)
    assert get_registry(simulation, 4).announcement_counts == {0: 1}
    run_session(simulation)


@pytest.mark.parametrize("is_valid", [True, False])
def test_organizer_past_its_limit_keeps_no_member_from_becoming_ready(is_valid, monkeypatch):
    """Three neighbors report more announcements than the member admits: two cheaters, and one misled."""
    monkeypatch.setattr(registry, "MAX_UNFINISHED_SESSIONS", 2)
    simulation, member = create_simulation(), 5
    for sequence in range(4):
        reply = create_announcement_reply(simulation, sequence, create_spec(sequence) if is_valid else b"")
        inject_frames(simulation, 0, member, reply)
    for neighbor in (0, 2, 3):
        inventory = simulation.nodes[neighbor].engine.lifecycle.inventory
        monkeypatch.setattr(inventory, "_encode_inventory", lambda: encode(Inventory({0: 3}, (), (), (), ())))
    simulation.run_for(1)
    simulation.restart(member)
    simulation.run_for(20)
    assert get_registry(simulation, member).announcement_counts == {0: 2}
    assert simulation.nodes[member].engine.owner.is_ready


def generate_document(generator, period):
    """Return a document whose values are at or near the edges of the rules."""
    decimals, lanes = generator.choice([0, 2, 2, 4, 9]), []
    alphabet = generator.choice(
        ["ab -", "é路", "\U00020000" + UNICODE_15_CHARACTER, "a\u0378", "a" * 99 + "\u200b"]
    )
    suffix = "".join(generator.choices(alphabet, k=generator.choice([1, 55, 195])))
    factor = generator.choice([1, 1.1, 0.7, 1 + 1e-13, 1 - 1e-13])
    for index in range(generator.choice([1, 3, 400])):
        minimum, maximum = generator.choice([0, 10, 30]) * factor, generator.choice([3000, 1500]) * factor
        lane = {"lane": f"{index:05}{suffix}", "min": minimum, "max": maximum}
        lane["default_price"] = generator.choice([None, minimum, maximum, 1000])
        lane["attributes"] = generator.choice([{}, {"miles": 7}, {"miles": -0.0, "equipment": suffix}])
        lanes.append(lane)
    rows = [{"terms": {lane["lane"]: generator.choice([1, 0.1])}, "max": 5000} for lane in lanes]
    optional_fields = {
        "statistics": generator.choice([["mean"], ["median"], ["mean", "quartiles"]]),
        "noise": generator.choice([0, 0.0, -0.0]),
        "grace_seconds": generator.choice([0, 1.2, 2]),
        "trim_count": 3,
        "mode": generator.choice(["protected", "exact"]),
        "objective": {"type": "quadratic", "below_cost_penalty": 1, "constraints": rows},
    }
    fields = {name: value for name, value in optional_fields.items() if generator.random() < 0.4}
    return {"topic": f"t{suffix}", "period": period, "lanes": lanes, "decimals": decimals} | fields


@pytest.mark.parametrize("seed", range(4))
def test_accepted_session_is_delivered_and_its_outcome_is_readable(seed):
    simulation, generator, accepted_count = create_simulation(), random.Random(seed), 0
    for period in map(str, range(8)):
        spec = decode_spec(json.dumps(generate_document(generator, period)))
        try:
            session_id = simulation.announce(spec)
        except (InvalidInputError, LimitExceededError):
            continue
        accepted_count += 1
        assert_status_spreads(simulation, session_id, "open")
        announced = simulation.nodes[1].engine.owner.get_spec(session_id)
        for member in MEMBERS:
            costs = announced.minimums + (announced.maximums - announced.minimums) // (2 + member)
            submission = Submission(np.ones(len(costs), bool), costs)
            simulation.submit(member, session_id, submission, allow_repeat=True)
        simulation.run_for(0.1)
        simulation.crash(8)
        simulation.close(session_id)
        assert_status_spreads(simulation, session_id, "done", range(8))
        simulation.run_for(5)
        simulation.restart(8)
        assert_status_spreads(simulation, session_id, "done")
        verify_outcome(simulation.roster, simulation.nodes[8].engine.owner.get_outcome(session_id))
        assert simulation.get_result(8, session_id) == simulation.get_result(0, session_id)
        document = msgspec.json.encode(announced, enc_hook=list)
        assert simulation.announce(spec) == simulation.announce(decode_spec(document)) == session_id
    assert accepted_count >= 3
