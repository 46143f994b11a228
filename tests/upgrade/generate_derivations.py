"""Writes `fixtures/version{2,...,6}-derivations.xz`: random topics, with digests of what the release derived.

    PYTHONPATH=src python PATH/TO/generate_derivations.py FORMAT_VERSION [SEED...]

Run it only in a checkout of the release that introduced FORMAT_VERSION. It computes the stored cases again,
and adds every period of each SEED. The sessions run without the protocol, so they cover far more parameters
than the certified fixtures.
"""

import sys

import msgspec
import numpy as np
from derivation_cases import (
    IDENTITY,
    DerivationCase,
    compute_digests,
    get_fixture_path,
    read_cases,
    write_cases,
)

from peermean.crypto.field import MODULUS, encode_vector
from peermean.errors import PeermeanError
from peermean.protocol.sessions import outcome as outcomes
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.grids import compute_grid
from peermean.statistics.spec import STATISTIC_NAMES, decode_encoded_spec, decode_spec, encode_spec
from peermean.statistics.submission import Submission, remove_limits
from peermean.statistics.validation import validate_spec
from peermean.testing.topic import Topic

# The minimum, the maximum and a typical cost of each kind of lane.
LANE_KINDS = [(400, 6000, 1900), (0, 10**6, 1900), (-500, 6000, 300), (1000, 2500, 2300), (0, 5000, 3)]
LANE_KINDS += [(-6000, -400, -1900), (-9000, 9000, 9), (-5000, 10**5, -500), (1, 9, 3), (0, 10**9, 700)]
EDGE_CASES = {
    5: (
        "one lane",
        "cyclic couplings",
        "slope tables of 0.2.0",
        "expiring lanes",
        "changing ranges",
        "large products",
        "medium catalog",
    ),
    6: ("widths near the capacity", "flat curves", "infeasible substitutes", "slack constraints"),
    7: ("light members",),
    8: ("two halves", "redundant constraints", "falling volumes", "zero costs"),
}
"""The seeds of each of these thousands have its edge cases in turn."""


def get_edge_case(seed):
    edge_cases = EDGE_CASES.get(seed // 1000, (None,))
    return edge_cases[seed % len(edge_cases)]


def apply_edge_case(document, edge_case):
    if edge_case == "one lane":
        return document | {"objective": {"type": "quadratic"}}
    if edge_case == "cyclic couplings":
        couplings = [
            {"lane": "L1", "terms": {"L2": 1, "L0": 0.1}},
            {"lane": "L2", "terms": {"L1": 1, "L3": -0.1}},
        ]
        return document | {"objective": {"type": "quadratic", "couplings": couplings}}
    if edge_case == "slope tables of 0.2.0":
        return document | {"objective": {"type": "curve", "max_slope": 50}, "max_volume": 1, "noise": 0}
    if edge_case == "changing ranges":
        constraints = [{"terms": {f"L{lane}": 1 for lane in range(6)}, "max": 9000}]
        return document | {"objective": {"type": "quadratic", "constraints": constraints}}
    if edge_case == "widths near the capacity":
        widths = [((MODULUS - 1) // count - 1) << shift for shift in (3, 9, 14) for count in (24, 70, 1000)]
        lanes = [{"lane": f"L{lane}", "min": 0, "max": widths[-1 - lane]} for lane in range(8)]
        return document | {"mode": "exact", "statistics": ["mean"], "decimals": 0, "noise": 0, "lanes": lanes}
    if edge_case == "flat curves":
        objective = {"type": "curve", "max_slope": 1e12}
        return document | {"objective": objective, "statistics": [], "max_volume": 1, "noise": 0}
    if edge_case == "infeasible substitutes":
        lanes = [{"lane": f"L{lane}", "min": 400, "max": 6000, "default_price": 6000} for lane in range(8)]
        constraints = [{"terms": {f"L{lane}": 1, f"L{lane + 1}": -1}, "max": 100} for lane in (0, 1, 2, 4, 5)]
        constraints += [{"terms": {lane: 1}, "max": 3000} for lane in ("L3", "L6")]
        objective = document.get("objective", {"type": "quadratic"}) | {"couplings": []}
        return document | {"lanes": lanes, "objective": objective | {"constraints": constraints}}
    if edge_case == "slack constraints":
        constraints = [{"terms": {"L0": 1, "L1": 1, "L2": 1}, "max": 1e10}]
        return document | {"objective": {"type": "quadratic", "constraints": constraints}}
    if edge_case == "redundant constraints":
        lanes = [
            lane | {"min": 0, "max": 10 ** (9 + index % 3)} for index, lane in enumerate(document["lanes"])
        ]
        constraints = [{"terms": {"L0": factor, "L1": factor}, "max": 3000 * factor} for factor in (1, 1, 2)]
        constraints += [{"terms": {"L0": 1, "L1": 1}, "min": 3000}, {"terms": {"L2": 1, "L3": 1}, "max": 8e4}]
        objective = document.get("objective", {"type": "quadratic"}) | {"couplings": []}
        return document | {
            "lanes": lanes,
            "decimals": 0,
            "objective": objective | {"constraints": constraints},
        }
    if edge_case == "falling volumes":
        fields = {"statistics": ["mean", "weighted_mean"], "objective": {"type": "quadratic"}}
        return document | fields | {"mode": "protected", "max_volume": 10**6}
    if edge_case in ("two halves", "zero costs"):
        return document | {"mode": "protected"}
    if edge_case == "large products":
        return document | {"mode": "exact", "statistics": ["weighted_mean"], "max_volume": 2**23 - 1}
    return document


def choose_item(generator, *items):
    return items[generator.integers(len(items))]


def generate_objective(generator, kinds):
    objective = choose_item(
        generator,
        {"type": "quadratic"},
        {"type": "quadratic", "below_cost_penalty": choose_item(generator, 0.2, 3, 100)},
        {"type": "curve", "max_slope": choose_item(generator, 2, 50, 1e9)},
        {"type": "curve", "max_slope": 1000, "grid_size": choose_item(generator, 5, 12, 30)},
    )
    if generator.random() < 0.4:
        costs, factor = kinds[:, 2].tolist(), generator.uniform(0.8, 1.2)
        objective["constraints"] = [
            {"terms": {"L0": 1, "L1": 2}, "max": factor * (costs[0] + 2 * costs[1])},
            {"terms": {"L1": 1, "L2": -1}, "min": factor * (costs[1] - costs[2])},
            {"terms": {"L3": -2}, choose_item(generator, "min", "max"): -2 * factor * costs[3]},
        ][generator.integers(3) :]
        couplings = [{"lane": "L5", "terms": {"L4": 0.5, "L2": 0.5}}, {"lane": "L4", "terms": {"L0": 1.1}}]
        objective["couplings"] = couplings[generator.integers(3) :]
    return objective


def generate_document(generator, format_version, kinds):
    lanes = [
        {"lane": f"L{index}", "min": kind[0], "max": kind[1]} for index, kind in enumerate(kinds.tolist())
    ]
    if format_version > 2 and generator.random() < 0.5:
        lanes[1]["default_price"] = int(kinds[1, generator.integers(3)])
    document = {
        "topic": "Dry  Van",
        "period": "0",
        "lanes": lanes,
        "mode": choose_item(generator, "protected", "protected", "protected", "exact"),
        "decimals": choose_item(generator, 0, 2, 2, 4),
        "statistics": [
            name for name in STATISTIC_NAMES if generator.random() < (0.6 if name == "mean" else 0.2)
        ],
        "max_volume": choose_item(generator, 1, 99, 10**6),
        "trim_count": choose_item(generator, 1, 2, 3),
        "bucket_count": choose_item(generator, 4, 13, 13, 30),
        "noise": choose_item(generator, 0, 0, 0, 0, 0.02),
    }
    if generator.random() < 0.6:
        document["objective"] = generate_objective(generator, kinds)
        if document["objective"]["type"] == "curve":  # Its inputs have no volumes.
            document["max_volume"] = 1
    return document


def generate_submissions(generator, spec, centers, spread, lane_counts, edge_case):
    """The first `lane_counts` members serve each lane. A share of them can form a second, steeper group."""
    shape = max(lane_counts.max(), 1), spec.lane_count
    is_distant = generator.random(shape) < choose_item(generator, 0, 0, 0.1, 0.45)
    factors = generator.lognormal(0, spread, shape) * np.where(
        is_distant, choose_item(generator, 0.3, 2, 8), 1
    )
    if edge_case in ("two halves", "zero costs"):
        is_distant = np.broadcast_to(np.arange(shape[0])[:, np.newaxis] % 2 == 1, shape)
        factors = generator.lognormal(0, 0.08, shape) * np.where(
            is_distant, 3 * (edge_case == "two halves"), 1
        )
    units = np.clip(centers * factors * spec.scale, *spec.bounds)
    costs, present = np.rint(units).astype(np.int64), np.arange(shape[0])[:, np.newaxis] < lane_counts
    weights = generator.lognormal(2, choose_item(generator, 0, 1, 2), shape)
    weights *= np.where(is_distant, choose_item(generator, 1, 30), 1) * choose_item(generator, 1, 1, 1, 20)
    if edge_case == "falling volumes" and int(spec.period) < 2:
        weights *= 50
    if not spec.needs_curves:
        columns = [present, costs, np.ceil(weights).astype(np.int64)]
        if hasattr(Submission, "remainders"):
            columns += [[None] * shape[0], np.round(units - costs, 1)]
        return list(map(Submission, *columns))

    if edge_case == "slope tables of 0.2.0":
        margins = compute_grid(spec, spec.objective.grid_size).T - costs[..., np.newaxis]
        slopes = np.round(weights[..., np.newaxis] * np.tanh(margins / (500 * spec.scale)), 2)
        return list(map(Submission, present, costs, [None] * shape[0], slopes))

    def create_curve(cost, weight):
        width, ratio = 0.2 * abs(cost) + 1, choose_item(generator, 1, 1, 4)
        heights = (3 * ratio, ratio, 0, 1, 3)
        return [
            (cost + (index - 2) * width, width * weight * height / 8) for index, height in enumerate(heights)
        ]

    return [
        tabulate_curves(
            remove_limits(spec),
            {
                spec.lane_names[lane]: create_curve(costs[member, lane] / spec.scale, weights[member, lane])
                for lane in np.flatnonzero(present[member])
            },
        )
        for member in range(shape[0])
    ]


def generate_light_population(generator, member_count):
    from peermean.statistics.vector.threshold import LightPopulation

    light_count = int(member_count * choose_item(generator, 0.1, 0.6, 0.6))
    return LightPopulation(light_count, int(light_count * choose_item(generator, 0, 0.01, 0.25, 0.25)))


def distribute_submissions(generator, submissions, topic):
    """Return a submission or None for every member. Member 0 keeps its own."""
    others = submissions[1:] + [None] * (topic.member_count - len(submissions))
    return [submissions[0], *(others[index] for index in generator.permutation(len(others)))]


def encode_outcome(format_version, spec, progress):
    certificate = [100, b"", [], [b"", b""]]
    fields = {"roster_id": b"", "announcement": [0, 0, encode_spec(spec), b""], "progress": progress}
    return msgspec.msgpack.encode(fields | {"certificate": certificate, "format_version": format_version})


def encode_opening(layout, totals, is_counted):
    is_masked = (layout.position_groups >= 0) & ~totals.opened_groups.take(
        layout.position_groups, mode="clip"
    )
    prices = (
        layout.propose_prices(totals.total, totals.opened_groups) if layout.needs_price_agreement else b""
    )
    counted, opened_groups = (np.packbits(mask).tobytes() for mask in (is_counted, totals.opened_groups))
    return [b"", counted, [], encode_vector(np.where(is_masked, 0, totals.total)), opened_groups, prices, 0]


def run_version2_session(case, topic, spec, submissions):
    progress = [b"session", b"", topic.history, 0, topic.is_first_session]
    session, is_counted = topic.run_session(spec, submissions), np.ones(case.member_count, bool)
    passes = [
        encode_opening(session.plan.build_next_layout(session.passes[:index]), totals, is_counted)
        for index, totals in enumerate(session.passes)
    ]
    case.outcome = encode_outcome(2, spec, [*progress, passes, None, True])
    return {"history": topic.history}


def run_slot_session(case, topic, spec, submissions, format_version, turnout):
    from peermean.protocol.sessions.contributions import build_contribution_report

    progress, roster = [b"session", b"", topic.history, 0], case.create_roster()
    session = topic.run_session(spec, submissions)
    is_counted = np.arange(case.member_count) < max(len(submissions), turnout * case.member_count)
    if case.light_member_count:
        is_counted = np.array([submission is not None for submission in submissions])
    opening = encode_opening(session.plan.layout, session.totals, is_counted)
    case.outcome = encode_outcome(format_version, spec, [*progress, opening, None, format_version])
    case.submission = submissions[0].to_bytes()
    if format_version >= 4:  # It also restricts the summary after a low turnout.
        verified = outcomes.describe_outcome(roster, outcomes.decode_outcome(case.outcome))
        topic.history = verified.compute_summary(roster)
    report = build_contribution_report(roster, IDENTITY, case.outcome, Submission.from_bytes(case.submission))
    return {"history": topic.history, "report": msgspec.json.encode(report)}


def generate_cases(format_version, seed):
    """Yield the periods of one topic. A seed whose specification is invalid has none."""
    generator = np.random.default_rng([format_version, seed])
    lane_count = 21_000 if seed % 50 == 49 else choose_item(generator, 6, 6, 8, 8, 8, 500, 501, 501, 2100)
    if edge_case := get_edge_case(seed):
        lane_count = choose_item(generator, 87, 88, 175, 176, 264) if edge_case == "medium catalog" else 8
    kinds = np.array(LANE_KINDS)[generator.integers(choose_item(generator, 1, 2, 5, 10), size=8)]
    kinds = np.resize(kinds, (lane_count, 3))
    document, spread = (
        generate_document(generator, format_version, kinds),
        choose_item(generator, 0.02, 0.2, 0.6),
    )
    document = apply_edge_case(document, edge_case)
    choices = (24, 70, 1000), (3, 5, 5), (1, 2, 7), (0.0, 0.04, 0.04)
    parameters = [choose_item(generator, *items) for items in choices]
    topic, cost_factor, histories = Topic(*parameters[:3], seed=seed), 1, []
    topic.persistent_noise, topic.is_first_session = parameters[3], generator.random() < 0.3
    if edge_case == "light members":
        topic.light = generate_light_population(generator, topic.member_count)
    lane_counts = np.zeros(lane_count, int)
    lane_counts[:8] = generator.choice(
        [4, 6, 9, 14, 22, choose_item(generator, 22, 22, 70)], min(lane_count, 8)
    )
    for period in range(15 if edge_case == "expiring lanes" else 2 if lane_count > 2100 else 4):
        replacements = {"period": str(period)}
        if generator.random() < 0.15:
            replacements["mode"] = "exact" if document["mode"] == "protected" else "protected"
        lanes = np.arange(lane_count)
        if generator.random() < 0.15:  # The catalog changes its order, and can retire its last lane.
            lanes = np.roll(lanes[: max(lane_count - 1, 6)], 1)
        if edge_case == "one lane":
            lanes = np.arange(1)
        if edge_case == "expiring lanes" and period:  # L7 leaves the catalog, and L1 loses its members.
            lanes, lane_counts[1] = np.arange(7), 0
        replacements["lanes"] = [document["lanes"][lane] for lane in lanes]
        if edge_case == "changing ranges":
            replacements["lanes"] = [
                lane | {"max": lane["max"] + period // 2} for lane in replacements["lanes"]
            ]
        try:
            spec = decode_spec(msgspec.json.encode(document | replacements))
            validate_spec(spec, topic.member_count)
        except PeermeanError:
            return
        spec, case = decode_encoded_spec(encode_spec(spec)), DerivationCase(seed, period, *parameters)
        if edge_case == "light members":
            case.light_member_count, case.light_liar_bound = topic.light
        counts = lane_counts * generator.choice([0, 0.5, 1, 1, 1, 1, 1, 1.5], lane_count)
        counts = np.minimum(counts, topic.member_count).astype(int)[lanes]
        submissions = generate_submissions(
            generator, spec, cost_factor * kinds[lanes, 2], spread, counts, edge_case
        )
        if edge_case == "light members":
            submissions = distribute_submissions(generator, submissions, topic)
        if format_version >= 4 and period == 3 and not edge_case and generator.random() < 0.5:
            from peermean.statistics.protected.history_merging import merge_histories

            case.parent_histories = list(
                zip(histories, (12, 12, choose_item(generator, 1, 11, 13)), strict=True)
            )
            topic.history = merge_histories(*zip(*case.parent_histories, strict=True))
        if format_version == 2:
            documents = run_version2_session(case, topic, spec, submissions)
        else:
            turnout = choose_item(generator, 1, 1, 1, 0.7, 0.5, 0.3) if format_version >= 4 else 1
            documents = run_slot_session(case, topic, spec, submissions, format_version, turnout)
        documents["result"] = outcomes.render_result(case.create_roster(), case.outcome)
        case.digests = compute_digests(documents)
        yield case
        histories.append(topic.history)
        if seed < 8000:
            cost_factor *= choose_item(generator, 1, 1.02, 1.02, 0.75, 1.3, 1.9, 0.3, 6)


def main(format_version, added_seeds):
    path = get_fixture_path(format_version)
    stored_keys = {(case.seed, case.period) for case in read_cases(path)} if path.exists() else set()
    cases = [
        case
        for seed in sorted({seed for seed, _ in stored_keys} | added_seeds)
        for case in generate_cases(format_version, seed)
        if seed in added_seeds or (seed, case.period) in stored_keys
    ]
    write_cases(path, cases)


if __name__ == "__main__":
    main(int(sys.argv[1]), set(map(int, sys.argv[2:])))
