"""Sessions with varied parameters give what their release derived; see `generate_derivations.py`.

`python -m benchmarks.frozen_mutations` measures which changes of the package `frozen` these cases detect.
"""

import msgspec
import pytest

from peermean.frozen.contributions import build_contribution_report
from peermean.frozen.histories import compute_summary, merge_histories
from peermean.frozen.results import compute_result
from peermean.frozen.structures import decode_outcome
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


@pytest.mark.parametrize("format_version", [2, 3, 4])
def test_results_histories_and_reports_are_unchanged(format_version):
    cases = read_cases(get_fixture_path(format_version))
    assert len(cases) >= 100
    for case in cases:
        check_derivations(case)
