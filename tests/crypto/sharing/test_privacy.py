"""Counts the linear equations about secrets that an adversary's view implies.

A view is a matrix with a row per observed value and a column per variable. Its coefficients come from the
production functions, applied to unit vectors. The adversary knows every issuer's mask.
"""

import dataclasses

import numpy as np
import pytest

from peermean.crypto.extension import compute_extension_powers, multiply_extension_elements
from peermean.crypto.field import MODULUS
from peermean.crypto.fingerprint import derive_point
from peermean.crypto.sharing import fingerprints
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.entry import InputDealer
from peermean.crypto.sharing.fingerprints import (
    Statement,
    compute_binding_fingerprints,
    derive_binding_points,
)
from peermean.crypto.sharing.holder import split_share
from peermean.crypto.sharing.shamir import interpolate_rows, list_secret_points
from peermean.decoding import ProtocolViolationError
from tests.crypto.sharing.harness import SEED, DealtSharing, Shard, build_bit_batch


def compute_rank(matrix):
    matrix, rank = matrix.astype(np.int64) % MODULUS, 0
    for index, row in enumerate(matrix):
        if row.any():
            column, rank = np.flatnonzero(row)[0], rank + 1
            others = index + 1 + np.flatnonzero(matrix[index + 1 :, column])
            normalized = row * pow(int(row[column]), -1, MODULUS) % MODULUS
            matrix[others] = (matrix[others] - np.outer(matrix[others, column], normalized)) % MODULUS
    return rank


def count_leaked_equations(views, is_secret):
    """The variables without `is_secret` are uniform."""
    view = np.vstack(views)
    return compute_rank(view) - compute_rank(view[:, ~is_secret])


class LinearSharing(DealtSharing):
    """The variables are the elements of the basis, row by row."""

    def __init__(self, number=0, role=Role.INPUT):
        super().__init__(random_seed=bytes([number]) * 32, role=role)
        context = self.context
        self.row_identity = np.eye(context.basis_size, dtype=np.uint32)
        self.encoder = interpolate_rows(
            [*list_secret_points(context.row_count), *range(16)], self.row_identity, range(64)
        )
        self.identity = np.eye(sum(context.column_counts), dtype=np.uint32)
        columns = np.split(np.arange(len(self.identity)), context.column_counts[:1])
        self.parts = [self.identity[:, indexes] for indexes in columns]
        self.kept_columns = np.concatenate(
            list(split_share(self.sharing, self.sharing.session_indexes, np.concatenate(columns)).values())
        )
        is_secret = np.zeros((context.basis_size, len(self.identity)), bool)
        for indexes, length in zip(columns, context.aligned_lengths, strict=True):
            is_secret[: context.row_count, indexes[: length // context.row_count]] = True
        self.is_secret = is_secret.ravel()

    def observe_shares(self, indexes, columns=slice(None)):
        return np.kron(self.encoder[indexes], self.identity[columns])

    def observe_joint_fingerprints(self, statement):
        weights = statement.compute_joint_fingerprints(self.context, self.batch, self.identity)
        return np.kron(self.row_identity, weights.T)

    def observe_entry(self):
        """Return the view of 16 holders and a verifier."""
        points = derive_binding_points(self.sharing.commitment.compute_point_seed(self.context))
        views = [
            np.kron(self.row_identity, compute_binding_fingerprints(part, points).T) for part in self.parts
        ]
        return np.vstack(
            [*views, self.observe_joint_fingerprints(self.statement), self.observe_shares(range(8, 24))]
        )


@pytest.mark.parametrize(("role", "statement_count"), [(Role.INPUT, 1), (Role.UNPACKED_LANE_MASK, 4)])
def test_entry_leaks_only_with_a_17th_share_or_further_statements(role, statement_count):
    model = LinearSharing(role=role)
    view = model.observe_entry()
    assert count_leaked_equations([view], model.is_secret) == 0
    assert count_leaked_equations([view, model.observe_shares([40])], model.is_secret) > 0
    statements = [Statement(bytes([number]), (SEED, SEED)) for number in range(statement_count)]
    answers = map(model.observe_joint_fingerprints, statements)
    assert count_leaked_equations([view, *answers], model.is_secret) > 0


def test_opened_lane_mask_positions_reveal_no_others():
    model = LinearSharing(role=Role.UNPACKED_LANE_MASK)
    assert (
        count_leaked_equations(
            [model.observe_entry(), model.observe_shares(range(64), [1, 6])], model.is_secret
        )
        == 2
    )


@pytest.mark.parametrize(
    ("openings", "blinding_columns", "leaks"),
    [
        pytest.param([(1, 1, 1)], [], False, id="one opening"),
        pytest.param([(1, 0, 1)], [], False, id="one opening of a single input"),
        pytest.param([(1, 0, 1)], range(2, 14), True, id="all blinding columns kept"),
        pytest.param([(1, 0, 1)], range(2, 6), True, id="proof blinding kept"),
        pytest.param([(1, 1, 1), (1, 0, 1)], [], True, id="two openings"),
    ],
)
def test_opening_of_two_inputs_and_a_lane_mask(openings, blinding_columns, leaks):
    models = [LinearSharing(number) for number in range(3)]
    views = [
        np.kron(unit, model.observe_entry()) for unit, model in zip(np.eye(3, dtype=int), models, strict=True)
    ]
    shares = models[0].observe_shares(range(20), [*models[0].kept_columns, *blinding_columns])
    views += [np.kron(coefficients, shares) for coefficients in openings]
    assert (count_leaked_equations(views, np.kron([True, True, False], models[0].is_secret)) > 0) == leaks


@pytest.mark.parametrize(("ignores_index", "expected"), [(False, 0), (True, 3)])
def test_offsets_leak_only_with_one_stream_for_two_indexes(ignores_index, expected):
    """An eavesdropper sees every offset of a shard of 9 members. A constant polynomial changes none."""
    model = LinearSharing()
    seeds = [
        model.context.derive_stream_seeds(0 if ignores_index else index, bytes([index % 9]) * 32)[0]
        for index in range(64)
    ]
    variables = np.eye(68, dtype=np.int64)[[*range(4), *(4 + seeds.index(seed) for seed in seeds)]]
    offsets = model.encoder[16:] @ variables[:20] - variables[20:]
    assert count_leaked_equations([offsets], np.arange(68) < 4) == expected


def test_streams_depend_on_every_field_of_the_context():
    context = DealtSharing().context
    changes = {
        "session_ids": (b"a", b"b"),
        "aligned_lengths": (4, 4),
        "dealer": b"a",
        "owner": b"a",
        "version": 2,
        "role": Role.INPUT,
        "shard": 1,
        "holder_keys": context.holder_keys[::-1],
    }
    contexts = [
        context,
        *(
            dataclasses.replace(context, **{field.name: changes[field.name]})
            for field in dataclasses.fields(context)
            if field.compare
        ),
    ]
    assert len({seed for item in contexts for seed in item.derive_stream_seeds(0, SEED)}) == 2 * len(contexts)


@pytest.mark.parametrize(("point_pairs", "leaks"), [([(0, 0), (1, 1)], False), ([(0, 1), (1, 0)], True)])
def test_one_response_for_two_points_would_leak(point_pairs, leaks):
    """Such a response shows fingerprints with one point's row weights and the other's slot weights."""
    positions = np.arange(6 * 32)
    powers = [compute_extension_powers(derive_point(seed), len(positions)).T.copy() for seed in (b"a", b"b")]
    views = [table.T * (positions % 4 == row) for table in powers for row in range(4)]
    for row_point, slot_point in point_pairs:
        factors = powers[row_point][positions - positions % 32], powers[slot_point][positions % 32]
        views.append(np.transpose(list(map(multiply_extension_elements, *factors))))
    assert (count_leaked_equations(views, positions < 5 * 32) > 0) == leaks


def test_member_answers_one_statement_only():
    batch, witnesses = build_bit_batch(5)
    member = InputDealer(Shard().create_context(batch, Role.INPUT), batch, witnesses, SEED, range(16), SEED)
    first, second = (member.create_statement(header, SEED) for header in (b"first", b"second"))
    with pytest.raises(ProtocolViolationError):
        member.compute_joint_fingerprints(Statement(b"first", (SEED, SEED)))
    for answer, error in (
        (member.compute_joint_fingerprints, ProtocolViolationError),
        (member.prove_ranges, ValueError),
    ):
        assert answer(first) == answer(first)
        with pytest.raises(error, match="second"):
            answer(second)


def test_point_whose_fourth_power_is_in_a_subfield_is_redrawn(monkeypatch):
    model, root_of_11 = LinearSharing(), np.array([0, 1, 0, 0], np.uint32)
    first_seed = model.statement.challenge_seed
    monkeypatch.setattr(
        fingerprints, "derive_point", lambda seed: root_of_11 if seed == first_seed else derive_point(seed)
    )
    assert compute_rank(model.observe_joint_fingerprints(model.statement)) == 20
    redrawn = dataclasses.replace(model.statement)
    assert compute_rank(model.observe_joint_fingerprints(redrawn)) == 80
