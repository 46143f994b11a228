"""The layout with which the engine that deals after the close opens a slot of 0.3.0 or 0.4.0."""

import pytest

from peermean.frozen.interrupted.slots import InterruptedLayout
from peermean.frozen.sessions import read_slot_session
from peermean.frozen.structures import decode_outcome
from peermean.testing.topic import open_groups
from tests.upgrade.derivation_cases import get_fixture_path, read_cases

pytestmark = pytest.mark.dealing_only


def check_interrupted_opening(case):
    """Return whether the case has linked prices."""
    roster, outcome = case.create_roster(), decode_outcome(case.outcome)
    _, totals = read_slot_session(roster, outcome)
    arguments = outcome.announcement.encoded_spec, outcome.progress.history, outcome.format_version
    layout, sums = InterruptedLayout(roster, *arguments), (totals.total, totals.opened_groups)
    reopened, _ = open_groups(layout, totals.total)
    assert reopened.opened_groups.tolist() == totals.opened_groups.tolist(), f"seed {case.seed}"
    assert layout.needs_price_agreement == bool(outcome.progress.opening.prices)
    if layout.needs_price_agreement:
        assert layout.check_prices(*sums, outcome.progress.opening.prices)
        assert layout.check_prices(*sums, layout.prepare_solver(*sums)())
        assert not layout.check_prices(*sums, outcome.progress.opening.prices[:-1])
    return layout.needs_price_agreement


@pytest.mark.parametrize("format_version", [3, 4])
def test_interrupted_slot_opens_the_same_groups_and_accepts_the_same_prices(format_version):
    assert sum(map(check_interrupted_opening, read_cases(get_fixture_path(format_version)))) >= 20
