"""No constraint is redundant, and the lies that matter do not verify."""

import numpy as np
import pytest

from peermean.crypto.field import MODULUS
from peermean.crypto.range_proof import Prover, verify_proof
from peermean.statistics.layout import build_layout
from peermean.statistics.spec import Objective
from peermean.statistics.submission import create_extreme_submission
from tests.statistics.support import create_spec, create_submissions

SESSIONS = {
    "mean": {},
    "weighted": {"statistics": ("weighted_mean",), "max_volume": 10_000},
    "ranks": {"statistics": ("median",)},
    "slopes": {"statistics": (), "objective": Objective("quadratic", below_cost_penalty=2, grid_size=3)},
}
PRESENCE_ROW = 0


def create_layout(name, lane_count=1):
    return build_layout(create_spec([(0, 2**19 - 1)] * lane_count, decimals=0, **SESSIONS[name]), 1000, 5)


def generate_mutations(values):
    """Yield a lane's variables doubled, with one changed, or with one digit's weight moved to another."""
    yield 2 * values
    for index, unit in enumerate(np.eye(len(values), dtype=np.int64)):
        yield values + unit * (1 - 2 * values[index])
        yield values + 2 * unit
        for source in np.flatnonzero(values == 1).tolist():
            if source != index and abs(source - index) < 16:
                yield values + unit * pow(2, source - index, MODULUS) - (np.arange(len(values)) == source)


@pytest.mark.parametrize("name", SESSIONS)
def test_every_constraint_is_the_only_one_to_reject_some_forged_witness(name):
    layout = create_layout(name)
    circuit = layout.circuit
    constraint_count = len(layout._blocks[0].block.definition.constraints)
    sole_rejectors = set()
    for submission in create_submissions([[0], [500_000], [123_457], [393_215]], [[1], [10_000], [777], [9]]):
        witness = layout.build_witness(submission, bytes(32))
        for values in generate_mutations(witness.blocks[0][:, 0].astype(np.int64)):
            witness.blocks[0][:, 0] = values % MODULUS
            residuals = circuit.constraint_system.evaluate_residuals(circuit.build_rows(witness))
            if len(violated := np.flatnonzero(residuals.any(axis=1))) == 1:
                sole_rejectors.add(violated[0])
    assert sole_rejectors == set(range(constraint_count))


def is_verified(circuit, witness):
    prover = Prover(circuit, witness, bytes(32))
    seed = prover.commitment[:32]
    fingerprint = circuit.create_challenge(seed).compute_fingerprint(prover.output)
    return verify_proof(circuit, prover.commitment, seed, fingerprint, prover.prove(seed))


@pytest.mark.parametrize("name", SESSIONS)
@pytest.mark.parametrize(
    ("row", "value"),
    [(PRESENCE_ROW, 0), (PRESENCE_ROW, 2), (1, 10**9), (-4, MODULUS - 1)],
    ids=["value without presence", "counted twice", "far out of range", "negative"],
)
def test_proofs_of_forged_witnesses_do_not_verify(name, row, value):
    layout = create_layout(name, lane_count=6)
    witness = layout.build_witness(create_extreme_submission(layout.spec), bytes(32))
    assert is_verified(layout.circuit, witness)
    witness.blocks[0][row, 0] = value
    assert not is_verified(layout.circuit, witness)


@pytest.mark.parametrize("slopes", [[1.0, -1.0, 1.0], [0.0, 0.0, 1.01], [-1.01, 0.0, 0.0]])
def test_a_concave_or_too_steep_curve_has_no_valid_witness(slopes, monkeypatch):
    monkeypatch.setattr("peermean.statistics.layout.limit_submission", lambda spec, submission: submission)
    spec = create_spec([(0, 9)], statistics=(), objective=Objective("curve", max_slope=1, grid_size=3))
    layout = build_layout(spec, 1000, 5)
    submission = create_extreme_submission(spec)
    submission.slopes[0] = slopes
    assert not is_verified(layout.circuit, layout.build_witness(submission, bytes(32)))


def test_all_digits_set_is_exactly_the_maximum():
    spec = create_spec([(0, width) for width in (1, 2, 255, 256, 257, 2_013_266, 2**40 + 1)], decimals=0)
    layout = build_layout(spec, 1000, 1)
    witness = layout.build_witness(create_extreme_submission(spec), bytes(32))
    honest_output = layout.circuit.compute_output(witness)
    for block, (_, cost) in zip(witness.blocks, layout._means._costs, strict=True):
        block[: 1 + len(cost.digits)] = 1
    assert layout.circuit.is_satisfied(witness)
    assert np.array_equal(layout.circuit.compute_output(witness), honest_output)
