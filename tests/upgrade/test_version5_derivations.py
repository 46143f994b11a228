"""Sessions with varied parameters give what 0.5.0 and 0.6.0 derived; see `generate_derivations.py`.

A failure means that a stored result would change. Raise the outcome's format instead of replacing a fixture.
"""

import sys

import msgspec
import pytest

from peermean.protocol.sessions.contributions import build_contribution_report
from peermean.protocol.sessions.history import HistoryRank, HistoryRecord, merge_records
from peermean.protocol.sessions.outcome import decode_outcome, describe_outcome, render_result
from peermean.statistics.submission import Submission
from tests.upgrade.derivation_cases import IDENTITY, compute_digests, get_fixture_path, read_cases
from tests.upgrade.profit_derivations import apply_outcome, derive_documents, get_profit_fixture_path

FORMAT_VERSIONS = [5, 6]


def check_derivations(case, format_version):
    roster, outcome = case.create_roster(), decode_outcome(case.outcome)
    report = build_contribution_report(roster, IDENTITY, case.outcome, Submission.from_bytes(case.submission))
    documents = {
        "result": render_result(roster, case.outcome),
        "history": describe_outcome(roster, outcome).compute_summary(roster),
        "report": msgspec.json.encode(report),
    }
    assert compute_digests(documents) == case.digests, f"seed {case.seed}, period {case.period}"
    if case.parent_histories:
        records = [
            HistoryRecord(HistoryRank(generation, 0, b""), summary)
            for summary, generation in case.parent_histories
        ]
        assert merge_records(records, format_version) == outcome.progress.history, f"seed {case.seed}"


@pytest.mark.parametrize("format_version", FORMAT_VERSIONS)
def test_results_histories_and_reports_are_unchanged(format_version):
    cases = read_cases(get_fixture_path(format_version))
    assert len(cases) >= 100
    assert sum(case.light_liar_bound > 0 for case in cases) >= 20
    for case in cases:
        check_derivations(case, format_version)


def test_derivations_run_no_replaced_module():
    """Such a module is free to change. The exceptions define the shared vector, or compute nothing."""
    replaced_names = {
        name.replace("frozen.version5", "statistics") for name in sys.modules if "frozen.version5." in name
    }
    replaced_names -= {"peermean.statistics.plan"}
    replaced_names |= {"peermean.statistics.pricing.constraints", "peermean.statistics.pricing.joint_problem"}
    called_names = set()

    def record_call(frame, event, _):
        if event != "call" or (module_name := frame.f_globals.get("__name__")) not in replaced_names:
            return
        if frame.f_back.f_globals["__name__"] not in replaced_names:
            name, instance = frame.f_code.co_name, frame.f_locals.get("self")
            name = name if instance is None else f"{type(instance).__name__}.{name}"
            called_names.add(f"{module_name.removeprefix('peermean.statistics.')}.{name}")

    sys.setprofile(record_call)
    try:
        for case in read_cases(get_fixture_path(5))[::5]:
            check_derivations(case, 5)
    finally:
        sys.setprofile(None)
    assert called_names == {
        "pricing.constraints.PriceConstraints.__init__",  # For `is_linked`.
        "pricing.constraints.find_exposing_couplings",
        "pricing.prices.PublishedPrices.__init__",
        "protected.opening.merge_columns",
    }


@pytest.mark.parametrize("format_version", FORMAT_VERSIONS)
def test_prices_and_passes_of_profit_sessions_are_unchanged(format_version):
    cases, progress = read_cases(get_profit_fixture_path(format_version)), None
    assert len(cases) >= 50
    for case in cases:
        progress = apply_outcome(progress if case.period else None, case)
        documents = derive_documents(progress, case)
        assert compute_digests(documents) == case.digests, f"seed {case.seed}, pass {case.period + 1}"
