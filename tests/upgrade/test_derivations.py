"""Sessions with varied parameters give what their release derived; see `generate_derivations.py`.

`python -m benchmarks.frozen_mutations` measures which changes of the package `frozen` these cases detect.
"""

import msgspec
import pytest

from peermean.frozen.contributions import build_contribution_report
from peermean.frozen.histories import compute_summary, merge_histories
from peermean.frozen.interrupted.slots import InterruptedLayout
from peermean.frozen.results import compute_result
from peermean.frozen.sessions import read_slot_session
from peermean.frozen.structures import decode_outcome
from peermean.testing.topic import open_groups
from tests.upgrade.derivation_cases import IDENTITY, compute_digests, get_fixture_path, read_cases


def check_derivations(case):
    roster = case.create_roster()
    documents = {
        "result": msgspec.json.encode(compute_result(roster, case.outcome)),
        "history": compute_summary(roster, case.outcome),
    }
    if case.submission:
        report = build_contribution_report(roster, IDENTITY, case.outcome, case.submission)
        documents["report"] = msgspec.json.encode(report)
    assert compute_digests(documents) == case.digests, f"seed {case.seed}, period {case.period}"
    if case.parent_histories:
        merged = merge_histories(*zip(*case.parent_histories, strict=True))
        assert merged == decode_outcome(case.outcome).progress.history, f"seed {case.seed}"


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


@pytest.mark.parametrize("format_version", [2, 3, 4])
def test_results_histories_and_reports_are_unchanged(format_version):
    cases = read_cases(get_fixture_path(format_version))
    assert len(cases) >= 100
    for case in cases:
        check_derivations(case)


@pytest.mark.parametrize("format_version", [3, 4])
def test_interrupted_slot_opens_the_same_groups_and_accepts_the_same_prices(format_version):
    assert sum(map(check_interrupted_opening, read_cases(get_fixture_path(format_version)))) >= 20
