import itertools
import random

import msgspec
import numpy as np
import pytest
import zstandard

from benchmarks.alternatives.iterative_mixing.codec import decode_codes, encode_codes
from benchmarks.alternatives.iterative_mixing.schedule import (
    DAMPING_BITS,
    FRACTION_BITS,
    LIMB_BASE,
    LIMB_COUNT,
    MAX_CODE,
    ScheduleError,
    compute_divisor,
    plan_schedule,
)
from benchmarks.alternatives.iterative_mixing.simulation import mix_values
from peermean.crypto.field import MODULUS
from peermean.membership.graph import generate_graph
from peermean.protocol.core.step import ProtocolViolationError


def create_graph(vertex_count, absent_share=0.0, degree=8, seed=0):
    neighbor_array = np.array(generate_graph(vertex_count, degree, seed), np.int32)
    dealer_mask = np.random.default_rng(seed).random(vertex_count) >= absent_share
    return neighbor_array, dealer_mask


def draw_values(shape, seed=0):
    return np.random.default_rng(seed).integers(0, MODULUS, shape, np.uint32)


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


@pytest.mark.parametrize("band_limit", [MAX_CODE, 4])
def test_kernels_match_the_reference(band_limit):
    graph, mask = create_graph(14)
    schedule = plan_schedule(graph, mask)
    schedule = msgspec.structs.replace(
        schedule, bands=tuple(min(band, band_limit) for band in schedule.bands)
    )
    values = draw_values((14, 37))

    history = mix_values(graph, mask, schedule, values).codes

    for position, limb in itertools.product([0, 36], range(LIMB_COUNT)):
        limbs = values[:, position] // LIMB_BASE**limb % LIMB_BASE
        expected = list(run_reference(graph.tolist(), schedule, limbs.tolist()))
        assert [
            [row[LIMB_COUNT * position + limb] for row in codes.values()] for codes in history
        ] == expected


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
    schedule = plan_schedule(graph, mask)
    values = draw_values((vertex_count, 64))
    values[:, 0], values[:, 1], values[:, 2] = 0, MODULUS - 1, values[:, 2] % 2 * (MODULUS - 1)
    expected = values[mask].sum(axis=0, dtype=np.uint64) % MODULUS

    sums, history, _ = mix_values(graph, mask, schedule, values)

    assert all(np.array_equal(total, expected) for total in sums)
    for codes, band in zip(history[1:], schedule.bands[1:], strict=True):
        assert np.abs(np.array(list(codes.values()))[:, 3:]).max() < band


def test_disconnected_subgraph_has_no_schedule():
    graph, mask = create_graph(100)
    mask[graph[0]] = False

    with pytest.raises(ScheduleError, match="disconnected"):
        plan_schedule(graph, mask)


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
