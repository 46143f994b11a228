"""What a node derives from the outcomes of a profit session; see `generate_profit_derivations.py`."""

from pathlib import Path

import msgspec

from peermean.owner.passes.progress import Progress
from peermean.protocol.sessions.outcome import compute_result, read_announcement, render_result
from peermean.statistics.profit.fleet import Fleet
from peermean.statistics.spec import decode_encoded_spec
from peermean.statistics.submission import Submission
from tests.upgrade.derivation_cases import IDENTITY


def get_profit_fixture_path(format_version):
    return Path(__file__).parent / "fixtures" / f"version{format_version}-profit-derivations.xz"


def apply_outcome(progress, case):
    """Return the progress after the pass of `case`. `progress` is None before the first."""
    roster = case.create_roster()
    result = compute_result(roster, case.outcome)
    if progress is not None:
        return progress.apply_pass(result)
    return Progress.from_first_pass(decode_encoded_spec(read_announcement(case.outcome)[1]), result, roster)


def derive_documents(progress, case):
    """Return what follows from the pass of `case`. A node finds the next pass by the digest `next`."""
    fleet = Fleet.from_bytes(Submission.from_bytes(case.submission).fleet)
    answer = progress.search.compute_answer(fleet, IDENTITY.noise_secret, case.persistent_noise)
    prices = msgspec.json.encode(progress.search.compute_prices().tolist())
    return {
        "result": render_result(case.create_roster(), case.outcome),
        "answer": answer.to_bytes(),
        "prices": prices,
        "report": msgspec.json.encode(progress.build_report()),
        "next": progress.next_digest,
    }
