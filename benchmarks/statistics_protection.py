"""Measures protected sessions against liars and against subtraction, beside exact ones.

Run from the repository root: python -m benchmarks.statistics_protection [SECTION ...]
The layouts are the production ones for 1,000 members. Vectors are added directly. Unless a row says
otherwise, figures are medians in percent over the generated freight lanes with 10 to 30 carriers.
"""

import itertools
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import msgspec
import numpy as np

from benchmarks.statistics_accuracy import measure_milliseconds
from peermean.statistics.plan import Plan
from peermean.statistics.spec import decode_encoded_spec, decode_spec, encode_spec
from peermean.testing.freight import generate_market
from peermean.testing.topic import Topic
from tests.statistics.liars import claim_maximum, list_strategies, run_periods
from tests.statistics.markets import SESSIONS, compute_errors, generate_table
from tests.statistics.subtraction import attack_member

PERIOD_COUNT = 12
PROCESS_COUNT = 8
GENERATED_SPREAD = 0.18
# Members, seed, spread of the costs, and the fewest and most carriers.
MARKETS = [
    (1000, 21, 0.18, 10, 30),
    (900, 22, 0.18, 10, 30),
    (1000, 23, 0.10, 10, 30),
    (1000, 24, 0.25, 10, 30),
    (1500, 25, 0.18, 10, 30),
    (200, 26, 0.18, 10, 30),
    (64, 27, 0.18, 10, 30),
    (32, 28, 0.18, 6, 9),
]
# The participation of the attacked member, and the number of periods that the attacker does not use.
PARTICIPATIONS = {
    "absent in the alliance's second session": ([1, 0], 0),
    "new in the alliance's second session": ([0, 1], 0),
    "absent once, two later periods": ([1, 1, 1, 0], 2),
    "absent once in 12 periods": ([1] * 6 + [0] + [1] * 5, 0),
    "absent in 6 of 12 periods": ([1, 0] * 6, 0),
}


def format_errors(errors):
    return f"{np.median(errors):.2f} ({np.quantile(errors, 0.95):.1f})"


def print_liars():
    print("Session | No liar | Exact, 1 liar | 1 liar, first period | 12th | 2 liars, first period | 12th")
    with ProcessPoolExecutor(PROCESS_COUNT) as executor:
        for rows in executor.map(measure_liars, SESSIONS):
            print("\n".join(rows), flush=True)


def measure_liars(kind):
    """A shift is the distance to the same sessions without liars, in which members draw the same noise."""
    table = generate_table()
    truth, honest = table.compute_statistic(kind), run_periods(table, kind)
    (exact,) = run_periods(table, kind, (claim_maximum, claim_maximum), 1, period_count=1, mode="exact")
    strategies = list_strategies(has_weights=kind.startswith(("weighted", "penalty", "curve")))
    runs = [[run_periods(table, kind, item, liar_count) for item in strategies] for liar_count in (1, 2)]

    def format_row(label, references):
        cells = [compute_errors(honest[-1], truth), compute_errors(exact, truth)]
        for results, (index, reference) in itertools.product(runs, enumerate(references)):
            cells.append(max((compute_errors(item[index], reference) for item in results), key=np.median))
        return " | ".join([label, *map(format_errors, cells)])

    rows = [format_row(kind, honest)]
    return rows + [format_row("mean, distance from the plain mean", [truth, truth])] * (kind == "mean")


def print_markets():
    print(
        "Members | Seed | Spread | Median carriers | No liar | 1 liar, first period | 12th | 2 liars",
        end=" | ",
    )
    print("12th | Weighted price, 1 liar, first period | 12th | Attacker: absent | new | two later periods")
    with ProcessPoolExecutor(PROCESS_COUNT) as executor:
        for row in executor.map(measure_market, *zip(*MARKETS, strict=True)):
            print(row, flush=True)


def measure_market(member_count, seed, spread, min_count, max_count):
    """Each shift is the largest median, and the largest 95th percentile, of the strongest strategies."""
    arguments = min_count, max_count, 3000, seed, member_count
    table = generate_table(*arguments).scale_spread(spread / GENERATED_SPREAD)
    honest = {kind: run_periods(table, kind) for kind in ("mean", "weighted price")}
    cells = [member_count, seed, f"{spread:.0%}", int(np.median(table.present.sum(axis=0)))]
    cells.append(format_errors(compute_errors(honest["mean"][-1], table.compute_statistic())))
    for kind, liar_count in (("mean", 1), ("mean", 2), ("weighted price", 1)):
        runs = [run_periods(table, kind, item, liar_count) for item in list_strategies(kind != "mean")]
        for results, reference in zip(zip(*runs, strict=True), honest[kind], strict=True):
            quantiles = [np.quantile(compute_errors(item, reference), (0.5, 0.95)) for item in results]
            cells.append("{:.2f} ({:.1f})".format(*np.max(quantiles, axis=0)))
    table = generate_table(min_count, max_count, 12000, seed, member_count).scale_spread(
        spread / GENERATED_SPREAD
    )
    for participation, skipped_count in list(PARTICIPATIONS.values())[:3]:
        score = attack_member(table, participation, skipped_count=skipped_count, seed=seed)
        cells.append(f"{score.rms_error:.2f}, {score.lane_accuracy:.0%}")
    return " | ".join(map(str, cells))


def print_subtraction():
    print("Session | Member | Cost error, RMS | Median | Lanes identified")
    table = generate_table(lane_count=8000)
    cases = [("mean", "exact", "absent in the alliance's second session")]
    cases += [("mean", "protected", name) for name in PARTICIPATIONS]
    for kind in ("weighted mean", "penalty price", "curve price", "median"):
        cases += [(kind, "protected", name) for name in list(PARTICIPATIONS)[2::2]]
    for kind, mode, name in cases:
        participation, skipped_count = PARTICIPATIONS[name]
        score = attack_member(table, participation, kind, mode, skipped_count)
        figures = f"{score.rms_error:.2f} | {score.median_error:.2f} | {score.lane_accuracy:.0%}"
        print(f"{kind}, {mode} | {name} | {figures}", flush=True)


def print_trends():
    print("Session | Correlation of monthly changes at 100 carriers or more, when lanes move by 1% (SD)")
    for kind in ("mean", "trimmed mean", "median", "weighted mean"):
        table, generator = generate_table(100, 1000), np.random.default_rng(0)
        spec, topic, published, expected = table.create_spec(kind), Topic(), [], []
        for _ in range(PERIOD_COUNT):
            lane_factors = generator.normal(1, 0.01, len(table.ranges))
            table = table.scale_costs(lane_factors * generator.normal(1, 0.01, table.costs.shape))
            published.append(
                topic.run_session(spec, table.create_submissions(spec)).get_column(SESSIONS[kind][0])
            )
            expected.append(table.compute_statistic(kind))
        changes = [np.diff(np.log(values), axis=0).ravel() for values in (published, expected)]
        print(f"{kind} | {np.corrcoef(changes)[0, 1]:.3f}", flush=True)


def print_jumps():
    print("Market jump | Passes | Error of the mean in that period | In the next | In the one after")
    table = generate_table()
    spec = table.create_spec()
    for factor in (1.05, 1.1, 1.15, 1.2, 1.25, 1.5, 2, 0.9, 0.85, 0.75):
        topic, moved = Topic(is_first_session=False), table.scale_costs(factor)
        for _ in range(2):
            topic.run_session(spec, table.create_submissions(spec))
        sessions = [topic.run_session(spec, moved.create_submissions(spec)) for _ in range(3)]
        errors = [compute_errors(item.get_column("mean"), moved.compute_statistic()) for item in sessions]
        print(f"{factor - 1:+.0%} | {len(sessions[0].passes)} | " + " | ".join(map(format_errors, errors)))


def print_alliances():
    print("Members | Liars | Passes by period | Published of the lanes with 8+ honest carriers | Under 5")
    for member_count, liar_count in (
        (12, 0),
        (20, 1),
        (40, 0),
        (40, 2),
        (200, 4),
        (1000, 0),
        (1000, 3),
        (1000, 20),
    ):
        market, generator = generate_market(member_count, 2000, seed=2), np.random.default_rng(0)
        spec = decode_spec(msgspec.json.encode(market.get_spec_document("t", "p", mode="protected")))
        submissions = list(map(market.get_submission, range(member_count - liar_count)))
        topic, factors, pass_counts, rates, exposed_count = Topic(member_count), 1.0, [], [], 0
        for _ in range(2 * PERIOD_COUNT):
            factors = factors * generator.normal(1.003, 0.015, spec.lane_count)
            period_submissions = [
                replace(item, costs=np.rint(item.costs * factors).astype(np.int64))
                for item in submissions
                if generator.random() >= 0.05
            ]
            session = topic.run_session(spec, period_submissions, [claim_maximum] * liar_count)
            counts = sum(item.present.astype(int) for item in period_submissions)
            is_published = ~np.isnan(session.get_column("mean"))
            pass_counts.append(len(session.passes))
            rates.append(is_published[counts >= 8].mean())
            exposed_count += is_published[counts + liar_count < 5].sum()
        passes = "".join(map(str, pass_counts))
        rate = f"{np.mean(rates):.1%}, at least {min(rates):.1%}"
        print(f"{member_count} | {liar_count} | {passes} | {rate} | {exposed_count}", flush=True)


def print_costs():
    print(
        "Session | Elements | Proof rows | KB of proof | ms: plan and circuit | witness | result and history"
    )
    market = generate_market(1000, 2000, seed=1)
    for kind, mode in [("mean", "exact"), *((kind, "protected") for kind in SESSIONS)]:
        table = generate_table(0, 1000)
        encoded_spec, topic = encode_spec(table.create_spec(kind, mode)), Topic(is_first_session=False)
        spec = decode_encoded_spec(encoded_spec)
        submissions = table.create_submissions(spec)[:40]
        topic.run_session(spec, submissions)
        history, session = topic.history, topic.run_session(spec, submissions)
        plan, passes, layout = session.plan, session.passes, session.plan.build_next_layout([])
        submission = replace(submissions[0], present=market.get_submission(0).present)

        def compile_layout(encoded_spec=encoded_spec, history=history):
            plan = Plan(decode_encoded_spec(encoded_spec), 1000, 5, history, False)
            return plan.build_next_layout([]).circuit.constraint_system

        def decode_result(plan=plan, passes=passes):
            return plan.decode_lanes(passes, 250), plan.summarize_history(passes)

        def build_witness(layout=layout, submission=submission):
            return layout.build_witness(submission, bytes(32), bytes(32))

        parameters = layout.circuit.parameters
        cells = [layout.length, parameters.row_count, parameters.proof_size // 1000]
        cells += [
            f"{measure_milliseconds(item):.1f}" for item in (compile_layout, build_witness, decode_result)
        ]
        print(" | ".join(map(str, [f"{kind}, {mode}", *cells])), flush=True)


SECTIONS = {
    "liars": print_liars,
    "markets": print_markets,
    "subtraction": print_subtraction,
    "trends": print_trends,
    "jumps": print_jumps,
    "alliances": print_alliances,
    "costs": print_costs,
}

if __name__ == "__main__":
    for section in sys.argv[1:] or SECTIONS:
        start = time.monotonic()
        SECTIONS[section]()
        print(f"({time.monotonic() - start:.0f} s)\n")
