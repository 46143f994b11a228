"""Measures the accuracy of protected sessions, and what liars and attackers on privacy achieve.

Run from the repository root: python -m benchmarks.statistics_protection [SECTION ...]
The layouts are the production ones for 1,000 members. Vectors are added directly. Unless a row says
otherwise, figures are medians (95th percentiles) in percent over generated lanes with 10 to 30 carriers.
"""

import sys
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import numpy as np

from benchmarks.statistics_accuracy import measure_milliseconds
from peermean.crypto.circuit import Circuit
from peermean.statistics.spec import decode_encoded_spec, encode_spec
from peermean.testing.freight import generate_market
from peermean.testing.topic import Topic
from tests.statistics.liars import find_max_withheld_share, list_strategies, run_periods
from tests.statistics.markets import SESSIONS, compute_errors, generate_table, split_modes
from tests.statistics.subtraction import attack_lone_carriers, attack_member

PROCESS_COUNT = 6
SEEDS = (21, 22, 23)
# The lane counts of the generated markets. About 70% of the lanes have 10 to 30 carriers.
CATALOGS = {"large": 2000, "small": 600}
# The participation of the attacked member, and the number of periods that the attacker does not use.
PARTICIPATIONS = {
    "absent in a topic's second session": ([1, 0], 0),
    "new in a topic's second session": ([0, 1], 0),
    "absent once, two later periods": ([1, 1, 1, 0], 2),
    "absent once in 12 periods": ([1] * 6 + [0] + [1] * 5, 0),
    "absent in 6 of 12 periods": ([1, 0] * 6, 0),
}


def format_errors(errors):
    return f"{np.median(errors):.2f} ({np.quantile(errors, 0.95):.1f})"


def format_accuracy(sessions, expected):
    """`expected` has the plain means of each of `sessions`, with NaN on the lanes to ignore."""
    expected = np.concatenate(expected)
    means, margins = (
        np.concatenate([item.get_column(name) for item in sessions])[~np.isnan(expected)]
        for name in ("mean", "margin")
    )
    expected = expected[~np.isnan(expected)]
    coverage = np.mean(np.abs(means - expected) <= margins, where=~np.isnan(means))
    cells = f"{100 * np.nanmedian(margins / means):.1f} | {coverage:.1%} | {np.isnan(means).mean():.1%}"
    return f"{format_errors(compute_errors(means, expected))} | {cells}"


def print_rows(header, measure, cases):
    print(header)
    with ProcessPoolExecutor(PROCESS_COUNT) as executor:
        for case, row in zip(cases, executor.map(measure, *zip(*cases, strict=True)), strict=True):
            print(*case, row, sep=" | ", flush=True)


def thin_out(table, share):
    return replace(
        table, present=table.present & (np.random.default_rng(2).random(table.costs.shape) < share)
    )


# Each maps a table to the tables of consecutive periods, of which the last is measured.
SCENARIOS = {
    "calm": lambda table: [table] * 4,
    "new topic": lambda table: [table],
    "new topic, range 0 to 100,000": lambda table: [table.replace_ranges(0, 100_000)],
    **{
        f"move by {factor - 1:+.0%}": lambda table, factor=factor: [table] * 3 + [table.scale_costs(factor)]
        for factor in (0.4, 0.5, 0.75, 1.3, 1.6, 2, 2.4)
    },
    "turnout doubles": lambda table: [thin_out(table, 0.5)] * 3 + [table],
    "turnout halves": lambda table: [table] * 3 + [thin_out(table, 0.5)],
    "half the spread": lambda table: [table.scale_spread(0.5)] * 4,
    "twice the spread": lambda table: [table.scale_spread(2)] * 4,
    "three times the spread": lambda table: [table.scale_spread(3)] * 4,
    "two modes": lambda table: [split_modes(table)] * 4,
}


def measure_accuracy(catalog, scenario, carriers):
    sessions, expected = [], []
    for seed in SEEDS:
        tables, topic = SCENARIOS[scenario](generate_sized_table(catalog, carriers, seed)), Topic(seed=seed)
        spec = tables[0].create_spec()
        sessions.append([topic.run_session(spec, table.create_submissions(spec)) for table in tables][-1])
        expected.append(np.where(tables[-1].present.sum(axis=0) >= 8, tables[-1].compute_statistic(), np.nan))
    return format_accuracy(sessions, expected)


def generate_sized_table(catalog, carriers, seed):
    member_count = {6: 32, 10: 1000, 100: 6000}[carriers[0]]
    return generate_table(*carriers, CATALOGS[catalog], seed, member_count)


def print_accuracy():
    cases = [(name, (10, 30)) for name in SCENARIOS] + [("two modes", (100, 200)), ("calm", (100, 200))]
    cases += [(name, (6, 9)) for name in ("calm", "new topic", "move by +60%")]
    header = (
        "Catalog | Scenario | Carriers | Error | Margin | Coverage | Withheld of the lanes with 8 or more"
    )
    print_rows(header, measure_accuracy, [(catalog, *case) for catalog in CATALOGS for case in cases])


def measure_liars(catalog, kind, carriers, liar_count):
    """A shift is the distance to the same sessions without liars, in which members draw the same noise."""
    table = generate_sized_table(catalog, carriers, SEEDS[0])
    strategies = list_strategies(has_weights=kind.startswith(("weighted", "penalty", "curve")))
    runs = [run_periods(table, kind, item, liar_count) for item in strategies]
    cells = [
        max((compute_errors(results[index], honest) for results in runs), key=np.median)
        for index, honest in enumerate(run_periods(table, kind))
    ]
    return " | ".join(map(format_errors, cells))


def print_liars():
    cases = [("mean", (10, 30), count) for count in (1, 2, 3, 5, 10)] + [
        ("mean", (6, 9), 1),
        ("mean", (6, 9), 2),
    ]
    cases += [(kind, (10, 30), 1) for kind in list(SESSIONS)[3:]]
    header = "Catalog | Session | Carriers | Liars | Worst shift in the first period | In the 12th"
    print_rows(header, measure_liars, [(catalog, *case) for catalog in CATALOGS for case in cases])


def measure_withholding(catalog, maximum, liar_count):
    table = generate_table(8, 30, CATALOGS[catalog], SEEDS[0])
    table = table.replace_ranges(0, maximum) if maximum else table
    shares = [find_max_withheld_share(table, factor, liar_count) for factor in (-1, 0.4, 0.5, 2.3, 3, 100)]
    return f"{max(shares):.1%}"


def print_withholding():
    cases = [
        (catalog, maximum, count) for catalog in CATALOGS for maximum in (None, 25_000) for count in (5, 10)
    ]
    header = "Catalog | Range from 0 to | Liars | Most lanes with 8 to 30 carriers withheld in one period"
    print_rows(header, measure_withholding, cases)


def measure_subtraction(kind, mode, name):
    participation, skipped_count = PARTICIPATIONS[name]
    score = attack_member(generate_table(lane_count=8000), participation, kind, mode, skipped_count)
    return f"{score.rms_error:.2f} | {score.median_error:.2f} | {score.lane_accuracy:.0%}"


def print_subtraction():
    cases = [
        ("mean", "exact", next(iter(PARTICIPATIONS))),
        *(("mean", "protected", name) for name in PARTICIPATIONS),
    ]
    for kind in ("weighted mean", "penalty price", "curve price", "median"):
        cases.append((kind, "protected", "absent once, two later periods"))
    print_rows(
        "Session | Mode | Member | Cost error, RMS | Median | Lanes identified", measure_subtraction, cases
    )


def print_collusion():
    print("Sessions | Error of four colluders on a lone carrier")
    for session_count in (1, 12, 100):
        print(session_count, format_errors(attack_lone_carriers(100, session_count)), sep=" | ")


def print_costs():
    print(
        "Session | History | Elements | KB of proof | ms: layout | compilation | witness | history | result"
    )
    table, present = generate_table(0, 1000), generate_market(1000, 2000, seed=1).get_submission(0).present
    for kind in SESSIONS:
        spec, topic = table.create_spec(kind), Topic()
        for _ in range(2):
            print(
                kind,
                bool(topic.history),
                *measure_costs(topic, spec, table.create_submissions(spec), present),
                sep=" | ",
            )


def measure_costs(topic, spec, submissions, present):
    encoded_spec, previous = encode_spec(spec), replace(topic)
    session, submission = topic.run_session(spec, submissions), replace(submissions[0], present=present)
    plan, layout = session.plan, session.plan.layout
    blocks = previous.create_plan(spec).layout.circuit.blocks
    durations = [
        measure_milliseconds(function)
        for function in (
            lambda: previous.create_plan(decode_encoded_spec(encoded_spec)).layout,
            lambda: Circuit(list(map(replace, blocks)), layout.circuit.blinding_offset).constraint_system,
            lambda: layout.build_witness(submission, bytes(32), bytes(32)),
            lambda: plan.summarize_history(session.totals, topic.member_count),
            lambda: plan.decode_lanes(session.totals, 250),
        )
    ]
    return layout.length, layout.circuit.parameters.proof_size // 1000, *(f"{item:.1f}" for item in durations)


SECTIONS = {
    "accuracy": print_accuracy,
    "liars": print_liars,
    "withholding": print_withholding,
    "subtraction": print_subtraction,
    "collusion": print_collusion,
    "costs": print_costs,
}

if __name__ == "__main__":
    for section in sys.argv[1:] or SECTIONS:
        start = time.monotonic()
        SECTIONS[section]()
        print(f"({time.monotonic() - start:.0f} s)\n")
