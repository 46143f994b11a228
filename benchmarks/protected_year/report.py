"""The figures of the runs. Unless stated, each is a median over the lanes with 10 to 30 honest carriers."""

import warnings
from collections.abc import Iterator

import numpy as np

from benchmarks.protected_year.replay import get_figure_name
from benchmarks.protected_year.run import JOINING_MONTH, MONTH_COUNT, SKIPPED_MONTH, SessionRecord, Year
from benchmarks.protected_year.topics import LANE_EVENTS, select_event_lanes
from peermean.testing.freight import CENTS_PER_DOLLAR
from tests.statistics.subtraction import read_observations, score_attack

Row = tuple[str, str, str]
"""A description, the measured value and the target."""
BUSY_CARRIER_SHARE = 0.6
CARRIER_COUNTS = {"thin": (6, 9), "bimodal": (100, 200)}
# For each topic, the description of its figure and the largest shift by the number of liars.
LIAR_TARGETS = {
    "drifting": ("the mean", {1: "2.4%", 2: "4.8%", 3: "7.5%", 5: "13%", 10: "39%"}),
    "thin": ("the mean of 6 to 9 carriers", {1: "6.8%", 2: "14.7%"}),
    "prices": ("the weighted price", {1: "3.5%"}),
    "penalty": ("the price with a penalty", {1: "3.5%"}),
}
EVENT_TARGETS = {None: "2% (6.5%)", 0.75: "2.8% (7.5%)", 1.3: "2.8% (7.5%)", 1.6: "4% (9.2%)"}


def get_column(record: SessionRecord, name: str) -> np.ndarray:
    return np.array([getattr(lane, name) for lane in record.result.lanes], np.float64)


def count_carriers(record: SessionRecord) -> np.ndarray:
    return np.count_nonzero(~np.isnan(record.costs), axis=0)


def select_lanes(record: SessionRecord) -> np.ndarray:
    min_count, max_count = CARRIER_COUNTS.get(record.result.topic, (10, 30))
    return (count_carriers(record) >= min_count) & (count_carriers(record) <= max_count)


def compute_true_means(record: SessionRecord, is_weighted: bool = False) -> np.ndarray:
    weights = record.volumes if is_weighted else np.sign(record.volumes)
    with np.errstate(invalid="ignore"):
        return np.nansum(record.costs * weights, axis=0) / np.nansum(weights, axis=0) / CENTS_PER_DOLLAR


def compute_distances(record: SessionRecord, name: str, references: np.ndarray) -> np.ndarray:
    return np.abs(get_column(record, name) / references - 1)[select_lanes(record)]


def format_distances(distances: np.ndarray) -> str:
    median, p95 = np.nanquantile(distances, (0.5, 0.95))
    return f"{median:.2%}; p95 {p95:.2%}"


def describe_accuracy(
    label: str, selections: list[tuple[SessionRecord, np.ndarray | bool]], target: str
) -> Row:
    """Each of `selections` is a session and the lanes to measure in it."""
    columns = [
        np.stack([get_column(record, "mean"), get_column(record, "margin"), compute_true_means(record)])[
            :, select_lanes(record) & lanes
        ]
        for record, lanes in selections
    ]
    means, margins, expected = np.hstack(columns)
    coverage = np.mean(np.abs(means - expected) <= margins, where=~np.isnan(means))
    measured = f"{format_distances(np.abs(means / expected - 1))}; margin {np.nanmedian(margins / means):.2%}"
    measured += f" covers {coverage:.1%}; {np.isnan(means).mean():.1%} withheld"
    return f"Distance from the plain mean {label}", measured, target


def list_liar_rows(year: Year) -> Iterator[Row]:
    """A shift is the distance to a replay of the same sessions without liars, with the same noise."""
    for topic, (label, targets) in LIAR_TARGETS.items():
        for month in (0, MONTH_COUNT - 1):
            record = year.records[topic][month]
            if record.liar_count != year.liar_count:
                raise AssertionError(
                    f"{topic} counts {record.liar_count} of {year.liar_count} liars in month {month + 1}"
                )
            shifts = compute_distances(record, get_figure_name(record.opened), record.figures_without_liars)
            yield (
                f"Shift of {label} in month {month + 1}",
                format_distances(shifts),
                targets.get(year.liar_count, ""),
            )


def describe_lanes(year: Year) -> Row:
    """The targets are for lanes on which one liar moves a plain mean by 12.5%."""
    record = year.records["drifting"][0]
    counts, lanes = count_carriers(record), select_lanes(record)
    maximums = record.opened.spec.maximums / CENTS_PER_DOLLAR
    shifts = ((maximums / compute_true_means(record) - 1) / (counts + 1))[lanes]
    measured = f"{lanes.sum():,}; {np.median(counts[lanes]):g}; {np.median(shifts):.1%}"
    return "Measured lanes; their median of carriers; shift of a plain mean by one liar", measured, "12.5%"


def list_accuracy_rows(honest: Year) -> Iterator[Row]:
    records = honest.records["drifting"]
    yield describe_accuracy(
        "in the months without events",
        [(item, True) for month, item in enumerate(records) if month and month not in LANE_EVENTS],
        "1.3% (4.7%); 3.8% covers 95%",
    )
    yield describe_accuracy("for a new topic", [(records[0], True)], "2% (6.5%); covers 90%")
    for month, factor in LANE_EVENTS.items():
        label = f"on lanes that move by {factor - 1:+.0%}" if factor else "on new lanes"
        selection = records[month], select_event_lanes(honest.settings.lanes, month)
        yield describe_accuracy(label, [selection], f"{EVENT_TARGETS[factor]}; covers 90%")
    bimodal = [(item, True) for item in honest.records["bimodal"][1:]]
    yield describe_accuracy("with two modes and 100 carriers or more", bimodal, "3.2%")
    record = honest.records["prices"][-1]
    error = np.nanmedian(compute_distances(record, "price", compute_true_means(record, is_weighted=True)))
    yield "Distance from the uncapped volume-weighted price without a liar", f"{error:.2%}", ""
    min_count = round(BUSY_CARRIER_SHARE * honest.settings.nodes)
    is_busy = count_carriers(records[0]) >= min_count
    changes = [
        np.delete(np.diff(np.log(values), axis=0), np.subtract(list(LANE_EVENTS), 1), axis=0)[
            :, is_busy
        ].ravel()
        for values in ([get_column(item, "mean") for item in records], list(map(compute_true_means, records)))
    ]
    correlation = np.ma.corrcoef(np.ma.masked_invalid(changes))[0, 1]
    yield (
        f"Correlation of monthly changes at {min_count} carriers or more, without the events",
        f"{correlation:.3f}",
        "0.9",
    )


def list_attack_rows(year: Year) -> Iterator[Row]:
    carriers = year.topics.lone_carriers
    lone_costs = year.records["collusion"][0].costs[carriers, np.arange(len(carriers))]
    errors = np.abs(np.nanmean(year.topics.estimates, axis=0) / lone_costs - 1)
    yield "Error of four colluders on a lone carrier after the year", format_distances(errors), "2.3% or more"
    records = year.records["unchanged"]
    for label, member, months in (
        ("an absent", year.skipping_member, (SKIPPED_MONTH - 1, SKIPPED_MONTH)),
        ("a new", year.new_member, (JOINING_MONTH, JOINING_MONTH - 1)),
    ):
        pair = [records[month] for month in months]
        references, costs = CENTS_PER_DOLLAR * compute_true_means(pair[1]), pair[0].costs[member]
        parts = [item.opened.part for item in pair]
        with warnings.catch_warnings(action="ignore"):
            observations = np.stack([read_observations(item, references) for item in parts])
        lanes = select_lanes(pair[1]) & ~np.isnan(get_column(pair[0], "mean") + get_column(pair[1], "mean"))
        deviations = (costs / references - 1)[lanes]
        score = score_attack(
            observations[..., lanes], np.array([True, False]), ~np.isnan(deviations), deviations
        )
        errors = f"{score.rms_error:.2f} RMS; {score.median_error:.2f} median"
        yield f"Attacker's relative error on {label} member's cost", errors, "0.7 or more"
        level = np.nanmean(deviations)
        remaining_error = score.rms_error * np.sqrt(np.nanmean(deviations**2)) / np.nanstd(deviations)
        description = f"The same relative to guessing the mean and that member's cost level of {level:+.0%}"
        yield description, f"{remaining_error:.2f} RMS", ""
        yield "That member's lanes identified", f"{score.lane_accuracy:.0%} of {lanes.sum()}", "72% or less"


def list_coverage_rows(year: Year) -> Iterator[Row]:
    records = [record for records in year.records.values() for record in records]
    withheld_shares, thin_count, unbounded_count = [], 0, 0
    for record in records:
        counts, means = count_carriers(record), compute_true_means(record)
        is_withheld = np.isnan(get_column(record, "mean"))
        withheld_shares.append(is_withheld[counts >= 8].sum() / max((counts >= 8).sum(), 1))
        thin_count += np.sum(~is_withheld & (counts + record.liar_count < 5))
        lower, upper = get_column(record, "lower"), get_column(record, "upper")
        unbounded_count += np.sum((means < lower - 1e-6) | (means > upper + 1e-6))
    yield "Most passes of a session", str(max(item.result.protections.pass_count for item in records)), "1"
    yield "Lanes with 8 or more carriers withheld, in the worst session", f"{max(withheld_shares):.2%}", "1%"
    yield "Published lanes with fewer than 5 counted members", str(thin_count), "0"
    yield "True means outside lower and upper", str(unbounded_count), "0"
    length = year.records["drifting"][-1].opened.layout.length
    yield f"Field elements for {year.settings.lanes:,} lanes with history", f"{length:,}", "3,500 for 2,000"
    counted = f"{year.input_count - year.excluded_count:,} of {year.input_count:,}"
    yield "Standing submissions that were counted", counted, "all"


def list_rows(year: Year) -> Iterator[Row]:
    if year.liar_count:
        yield from list_liar_rows(year)
    else:
        yield describe_lanes(year)
        yield from list_accuracy_rows(year)
        yield from list_attack_rows(year)
    yield from list_coverage_rows(year)
