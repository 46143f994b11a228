"""The rank test and promise 4 on a manifest that rests on ring masks and has guests."""

import numpy as np
import pytest

from peermean.crypto.field import subtract_vectors
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.dealers import get_holders, get_mask_issuers
from peermean.protocol.manifest.closure import MaskGraph
from peermean.testing.placement import place_cheaters
from tests.privacy.conftest import RequestingOpening
from tests.privacy.recording import Recording
from tests.privacy.test_alternative_inputs import (
    add_blinding,
    compute_input,
    encode_submission,
    list_contradictions,
    shift_secret,
)
from tests.privacy.test_coalition import compute_revealed_functions, describe_sum, list_lane_positions
from tests.protocol.absence_support import ISOLATED, LIVE, ROSTER, create_retry_engine, create_session

pytestmark = pytest.mark.dealing_only

COALITION = set(place_cheaters(ROSTER.neighbors, None, seed=1)).intersection(LIVE).difference(ISOLATED)


@pytest.fixture(scope="module")
def recording():
    session = create_session(
        dict.fromkeys(COALITION, create_retry_engine({"opening_class": RequestingOpening}))
    )
    recording = Recording(session)
    session.close()
    recording.result = session.wait_for_result(LIVE)
    manifest = recording.manifest
    assert manifest.list_counted() == LIVE
    assert len(manifest.guests) == len(ISOLATED) > 1
    assert MaskGraph(manifest).is_ring_root(manifest.root_mask)
    return recording


def test_coalition_learns_only_the_total(recording):
    position = list_lane_positions(recording, is_published=True)[0]
    expected = describe_sum(recording, sorted(recording.dealings.keys() - COALITION), position)
    assert compute_revealed_functions(recording, COALITION, position) == [expected]


def test_control_the_holders_of_a_guest_learn_its_input(recording):
    guest, position = min(recording.manifest.guests), list_lane_positions(recording, is_published=True)[0]
    holders = recording.dealings.keys() & get_holders(ROSTER, guest)
    assert describe_sum(recording, [guest], position) in compute_revealed_functions(
        recording, holders, position
    )


def list_hidden_links(recording, kind):
    """Yield (victim, issuer, the victim's other peers), of whom at most F hold the issuer's dealing."""
    victims = recording.manifest.guests if kind == "guest" else recording.dealings.keys() & LIVE
    for victim in victims:
        issuers = get_mask_issuers(ROSTER, victim)
        for issuer in recording.dealings.keys() & (issuers if kind == "guest" else issuers[8:]):
            peers = set(issuers) - {issuer}
            if len(peers.intersection(ROSTER.neighbors[issuer])) <= FAULT_BOUND:
                yield victim, issuer, peers


@pytest.mark.parametrize("kind", ["ring", "guest"])
@pytest.mark.parametrize(("is_hidden", "expected"), [(True, set()), (False, {"share"})])
def test_victim_with_one_hidden_link_may_have_any_input(recording, kind, is_hidden, expected):
    victim, issuer, key_owners = next(list_hidden_links(recording, kind))
    if is_hidden:
        view = recording.create_view(
            key_owners, [link for link in recording.frames if link != (issuer, victim)]
        )
    else:
        view = recording.create_view({*key_owners, issuer})
    spec = recording.session.spec
    alternative = encode_submission(recording, np.ones(spec.lane_count, np.bool_), spec.maximums)
    difference = subtract_vectors(recording.get_input_vector(victim), alternative)
    blinded = add_blinding(recording, difference, (victim, issuer))
    sharings = shift_secret(recording, view, issuer, recording.get_mask_item(issuer, victim), blinded)
    assert list_contradictions(recording, view, sharings) == expected
    assert np.array_equal(compute_input(recording, sharings, victim), alternative)
