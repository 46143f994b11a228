"""A coalition within the bound, with the TLS plaintext of every link, learns only what the result says."""

import pytest

from peermean.testing.resources import Resources
from tests.privacy.equations import find_functions
from tests.privacy.recording import Observer, Recording
from tests.privacy.support import (
    VICTIM,
    capture_basis,
    capture_shard,
    is_input_revealed,
    is_withheld_sum_revealed,
    list_excess_functions,
    list_positions,
    list_result_functions,
    place_coalition,
)


@pytest.fixture(scope="module", params=[(9, 0), (20, 0.25), (40, 0)], ids=["9", "20, outbound-only", "40"])
def recorded(request):
    """One holder is absent until the close, so the verifiers store and serve its offsets."""
    member_count, outbound_only_share = request.param
    with pytest.MonkeyPatch.context() as monkeypatch:
        recording = Recording(
            monkeypatch, member_count, resources=Resources(outbound_only_share=outbound_only_share)
        )
        recording.simulation.run_for(1)
        recording.simulation.pause(absent := 7)
        session = recording.open_session(lane_count=24, market_seed=0)
        recording.simulation.resume(absent)
        recording.finish_session(session)
    return recording, session


@pytest.mark.parametrize("kind", ["count", "published", "withheld"])
def test_coalition_learns_only_the_opened_totals(recorded, kind):
    recording, session = recorded
    coalition, position = place_coalition(recording), list_positions(session, kind)[0]
    functions = find_functions(Observer(recording, coalition), session, position)
    assert functions == list_result_functions(recording, session, coalition, position)
    is_determined = any(key.position == position for form, _ in functions for key in form)
    assert is_determined == (kind != "withheld")


def test_control_issuer_with_17_share_indexes_learns_about_the_input(recorded):
    recording, session = recorded
    shard, issuer = (
        recording.assignment.get_home_shard(VICTIM),
        recording.assignment.placements[VICTIM].issuers[0],
    )
    others = set(recording.members) - {VICTIM}
    assert list_excess_functions(Observer(recording, {issuer, *capture_shard(shard, others)}), session)
    assert is_input_revealed(Observer(recording, {issuer, *capture_basis(shard, others)}), session)


def test_control_lane_mask_shard_reads_a_withheld_lane(recorded):
    recording, session = recorded
    coalition = capture_shard(recording.assignment.lane_mask_shard, set(recording.members) - {VICTIM})
    assert is_withheld_sum_revealed(Observer(recording, coalition), session)
