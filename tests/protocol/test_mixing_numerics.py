import itertools
import random
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
import zstandard

from peermean.crypto.field import MODULUS
from peermean.membership.graph import generate_graph
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.manifest.mixing_graph import build_mixing_graph
from peermean.protocol.manifest.mixing_schedule import (
    DAMPING_BITS,
    FRACTION_BITS,
    LIMB_BASE,
    LIMB_COUNT,
    MAX_CODE,
    MAX_ROUND_COUNT,
    ScheduleError,
    check_schedule_limits,
    compute_divisor,
    derive_schedule,
    plan_graph_schedule,
    plan_schedule,
    verify_schedule,
)
from peermean.protocol.manifest.spectrum import compute_spectrum
from peermean.protocol.phases.mixing.codec import decode_codes, encode_codes
from peermean.protocol.phases.mixing.recurrence import Recurrence, replay_columns, select_positions


def create_graph(vertex_count, absent_share=0.0, degree=8, seed=0):
    neighbor_array = np.array(generate_graph(vertex_count, degree, seed), np.int32)
    dealer_mask = np.random.default_rng(seed).random(vertex_count) >= absent_share
    return SimpleNamespace(neighbor_array=neighbor_array, neighbors=neighbor_array), dealer_mask


def draw_values(shape, seed=0):
    return np.random.default_rng(seed).integers(0, MODULUS, shape, np.uint32)


def run_recurrences(graph, dealer_mask, schedule, values):
    """Return the finished recurrence of each dealer, and the codes of each round."""
    recurrences = {int(i): Recurrence(schedule, values[i]) for i in np.flatnonzero(dealer_mask)}
    history = []
    for _ in range(schedule.round_count):
        codes = {vertex: recurrence.codes for vertex, recurrence in recurrences.items()}
        history.append(codes)
        for vertex, recurrence in recurrences.items():
            recurrence.advance_round([codes[i] for i in graph.neighbor_array[vertex].tolist() if i in codes])
    return recurrences, history


def quantize_reference(residual, divisor, band):
    shift = max(0, divisor.bit_length() - 22)
    clipped = max(-band * divisor, min(band * divisor, residual))
    code = ((clipped >> shift) * (2**44 // (divisor >> shift)) + 2**43) >> 44
    assert abs(code - clipped / divisor) < 0.51
    return code


def run_reference(neighbors, schedule, values):
    """Yield the codes of each round for one limb, with explicit potentials and unbounded integers."""
    codes = [value - LIMB_BASE // 2 for value in values]
    estimates, potentials = [code << FRACTION_BITS for code in codes], [0] * len(values)
    initial_sum = sum(estimates)
    for round_index, (scale, band) in enumerate(zip(schedule.scales, schedule.bands, strict=True)):
        if round_index > 0:
            codes = [
                quantize_reference(
                    x - (schedule.damping * z >> DAMPING_BITS), compute_divisor(schedule, scale), band
                )
                for x, z in zip(estimates, potentials, strict=True)
            ]
        yield codes
        potentials = [potential + scale * code for potential, code in zip(potentials, codes, strict=True)]
        for vertex, others in enumerate(neighbors):
            estimates[vertex] -= sum(potentials[vertex] - potentials[other] for other in others)
        assert sum(estimates) == initial_sum


@pytest.mark.parametrize(
    ("vertex_count", "absent_share"), [(9, 0), (12, 0.2), (40, 0.1), (400, 0), (400, 0.5)]
)
@pytest.mark.parametrize("edge_share", [1.0, 0.5])
def test_spectrum_matches_dense_eigenvalues(vertex_count, absent_share, edge_share):
    graph, mask = create_graph(vertex_count, absent_share)
    edge_mask = np.random.default_rng(1).random(graph.neighbor_array.shape) < edge_share
    adjacency = np.zeros((vertex_count, vertex_count))
    np.put_along_axis(adjacency, graph.neighbor_array, edge_mask, axis=1)
    adjacency = np.maximum(adjacency, adjacency.T)[mask][:, mask]
    expected = np.linalg.eigvalsh(np.diag(adjacency.sum(axis=1)) - adjacency)

    spectrum = compute_spectrum(graph.neighbor_array, mask, edge_mask)

    assert spectrum == pytest.approx((expected[1], expected[-1]), abs=1e-6)


@pytest.mark.parametrize("band_limit", [MAX_CODE, 4])
def test_kernels_and_replay_match_the_reference(band_limit):
    graph, mask = create_graph(14)
    schedule = plan_schedule(graph, mask)
    schedule = msgspec.structs.replace(
        schedule, bands=tuple(min(band, band_limit) for band in schedule.bands)
    )
    values = draw_values((14, 37))

    _, history = run_recurrences(graph, mask, schedule, values)
    replayed = replay_columns(schedule, graph.neighbor_array, mask, values[:, [0, 36]])

    for column, (position, limb) in enumerate(itertools.product([0, 36], range(LIMB_COUNT))):
        limbs = values[:, position] // LIMB_BASE**limb % LIMB_BASE
        expected = list(run_reference(graph.neighbor_array.tolist(), schedule, limbs.tolist()))
        sent = [
            [select_positions(codes[vertex], [0, 36])[column] for vertex in range(14)] for codes in history
        ]
        assert sent == expected
        assert [codes[:, column].tolist() for codes in replayed] == expected


@pytest.mark.parametrize(
    ("vertex_count", "absent_share", "degree"),
    [
        (9, 0, 8),
        (9, 0.3, 8),
        (10, 0, 8),
        (24, 0.15, 8),
        (40, 0, 39),
        (100, 0.3, 8),
        (300, 0.05, 10),
        (4000, 0.15, 8),
    ],
)
def test_every_dealer_rounds_to_the_exact_sum(vertex_count, absent_share, degree):
    graph, mask = create_graph(vertex_count, absent_share, degree)
    schedule = plan_graph_schedule(build_mixing_graph(graph, mask, b"", is_clustered=False))
    check_schedule_limits(schedule)
    values = draw_values((vertex_count, 64))
    values[:, 0], values[:, 1], values[:, 2] = 0, MODULUS - 1, values[:, 2] % 2 * (MODULUS - 1)
    expected = values[mask].sum(axis=0, dtype=np.uint64) % MODULUS

    recurrences, history = run_recurrences(graph, mask, schedule, values)

    assert all(np.array_equal(item.compute_sum(len(recurrences)), expected) for item in recurrences.values())
    for codes, band in zip(history[1:], schedule.bands[1:], strict=True):
        assert np.abs(np.array(list(codes.values()))[:, 3:]).max() < band


def test_schedule_is_verified_against_the_subgraph():
    graph, mask = create_graph(100, 0.15)
    schedule = plan_schedule(graph, mask)
    vertex_count = int(mask.sum())

    assert verify_schedule(graph, mask, schedule)
    assert verify_schedule(
        graph, mask, derive_schedule(schedule.lower_bound - 1, schedule.upper_bound, vertex_count)
    )
    for wrong_schedule in [
        plan_schedule(graph, np.ones(100, bool)),
        derive_schedule(schedule.lower_bound // 2, schedule.upper_bound, vertex_count),
        derive_schedule(schedule.lower_bound, schedule.upper_bound - 8, vertex_count),
        msgspec.structs.replace(schedule, scales=schedule.scales[:-1], bands=schedule.bands[:-1]),
    ]:
        assert not verify_schedule(graph, mask, wrong_schedule)


def test_disconnected_subgraph_has_no_schedule():
    graph, mask = create_graph(100)
    schedule = plan_schedule(graph, mask)
    mask[graph.neighbor_array[0]] = False

    with pytest.raises(ScheduleError, match="disconnected"):
        plan_schedule(graph, mask)
    assert not verify_schedule(graph, mask, schedule)


@pytest.mark.parametrize("lower_bound", [8, 16, 32, 64, 128, 512])
@pytest.mark.parametrize("vertex_count", [9, 4000, 20000])
def test_derived_schedules_are_within_the_limits(lower_bound, vertex_count):
    try:
        check_schedule_limits(derive_schedule(lower_bound, 14 * 64, vertex_count))
    except ScheduleError:
        assert lower_bound < 64


@pytest.mark.parametrize(
    "changes",
    [
        {"scales": (), "bands": ()},
        {"scales": (1,) * (MAX_ROUND_COUNT + 1), "bands": (1,) * (MAX_ROUND_COUNT + 1)},
        {"bands": (0,)},
        {"damping": 2**63},
        {"inverse_step": 0},
        {"scales": (1, 0), "bands": (0, 1)},
        {"scales": (1, 2**55), "bands": (0, MAX_CODE)},
        {"scales": (1, 1), "bands": (0, MAX_CODE + 1)},
    ],
)
def test_schedule_limits_reject(changes):
    with pytest.raises(ProtocolViolationError):
        check_schedule_limits(msgspec.structs.replace(derive_schedule(170, 850, 100), **changes))


@pytest.mark.parametrize("peak", [0, 40, MAX_CODE])
@pytest.mark.parametrize("sign", [1, -1])
def test_codes_round_trip_up_to_the_band(peak, sign):
    codes = np.random.default_rng(0).integers(-peak, peak + 1, 500 * LIMB_COUNT).astype(np.int8) // 2
    codes[499] = sign * peak
    payload = encode_codes(codes)

    assert decode_codes(payload, 500, peak).tolist() == codes.tolist()
    with pytest.raises(ProtocolViolationError, match="trim band"):
        decode_codes(payload, 500, peak - 1)


def test_most_negative_code_is_outside_every_band():
    with pytest.raises(ProtocolViolationError, match="trim band"):
        decode_codes(encode_codes(np.full(LIMB_COUNT, -128, np.int8)), 1, MAX_CODE)


def test_typical_codes_take_under_five_bits():
    codes = np.rint(np.random.default_rng(0).normal(0, 6, 4000)).astype(np.int8)
    assert len(encode_codes(codes)) < 4000 * 5 / 8


def test_decoder_raises_only_protocol_violations():
    generator = random.Random(0)
    valid_payload = encode_codes((draw_values(300 * LIMB_COUNT) >> 26).astype(np.int8))
    for payload in (
        b"",
        valid_payload[:-1],
        zstandard.compress(bytes(10**7)),
        zstandard.compress(bytes(301)),
    ):
        with pytest.raises(ProtocolViolationError):
            decode_codes(payload, 300, 100)
    for _ in range(5000):
        payload = bytearray(valid_payload)
        payload[generator.randrange(generator.choice([12, len(payload)]))] = generator.randrange(256)
        try:
            codes = decode_codes(bytes(payload), 300, 100)
        except ProtocolViolationError:
            continue
        assert len(codes) == 300 * LIMB_COUNT
        assert np.abs(codes.astype(int)).max() <= 100
