"""Where a run's time goes: when the nodes finished each phase, what they did meanwhile, and who was last.

A node finishes a phase with its last session. It counts unless it was paused during the submissions, for the
acknowledgements, or since the close, for the other phases.
"""

import math
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np

from benchmarks.burst.pauses import Pause, find_paused_nodes
from benchmarks.burst.tracing import Trace
from benchmarks.burst.uplinks import RunUplinks

PHASES = (
    "acknowledgements",
    "freeze",
    "lane masks",
    "snapshot certificates",
    "manifest",
    "totals",
    "results",
)
"""The first is timed from the first submission, and the others from the first close."""
ACTIVITIES = ("computing", "awaiting a core", "sending", "on disk", "waiting")
"""The first four can overlap. Waiting is the rest of each sampling interval."""
PERIODS = ("before the close", "until its results", "afterwards")
PERCENTILES = (50, 90, 100)
MIN_SHOWN_SHARE = 0.01


def compute_windows(host_finish_times: list[list[dict[str, float]]]) -> dict[str, list[float]]:
    """Return `PERCENTILES` of each phase's finish time, over the nodes of all hosts."""
    nodes = [node for finish_times in host_finish_times for node in finish_times]
    return {
        phase: np.percentile(seconds, PERCENTILES, method="higher").tolist()
        for phase in PHASES
        if (seconds := [node[phase] for node in nodes if phase in node])
    }


class NodePhases:
    """The record of one honest node. `finished_at` has Unix times."""

    def __init__(
        self,
        index: int,
        trace: Trace,
        finished_at: Mapping[str, float],
        pauses: list[Pause],
        submitted_at: float,
        closed_at: float,
    ) -> None:
        self._index = index
        self._trace = trace
        self._results_at = finished_at["results"]
        self._closed_at = closed_at
        self._origins = dict.fromkeys(PHASES, closed_at) | {PHASES[0]: submitted_at}
        self._pauses = [pause for pause in pauses if pause.node == index]
        self.finish_seconds = {
            phase: unix_seconds - self._origins[phase]
            for phase, unix_seconds in finished_at.items()
            if not find_paused_nodes(self._pauses, self._origins[phase], unix_seconds)
        }

    def describe_phases(self, windows: dict[str, list[float]], uplinks: RunUplinks) -> dict[str, Any]:
        """Per phase, return the shares of `ACTIVITIES` until 90% had finished, and until this node had."""
        times, *totals, frame_bytes = np.array(self._trace.samples).T
        totals.insert(2, uplinks.compute_busy_seconds(self._index, times, frame_bytes))
        waiting_seconds = np.maximum(np.diff(times) - np.diff(totals).sum(axis=0), 0)
        totals.append(np.concatenate([[0], waiting_seconds.cumsum()]))

        def compute_shares(phase: str, start_seconds: float, end_seconds: float) -> list[float] | None:
            start, end = self._origins[phase] + start_seconds, self._origins[phase] + end_seconds
            if end <= start or find_paused_nodes(self._pauses, start, end):
                return None
            return [
                float(np.diff(np.interp([start, end], times, values))[0]) / (end - start) for values in totals
            ]

        phases, start_seconds = {}, 0.0
        for phase, (median_seconds, end_seconds, _) in windows.items():
            seconds = self.finish_seconds.get(phase)
            phases[phase] = {
                "seconds": seconds,
                "shares": compute_shares(phase, start_seconds, end_seconds),
                "tail_shares": None if seconds is None else compute_shares(phase, median_seconds, seconds),
                "was_paused": any(pause.start < self._origins[phase] for pause in self._pauses),
            }
            if phase != PHASES[0]:
                start_seconds = max(start_seconds, end_seconds)
        return phases

    def count_bytes(self, resolution_seconds: float) -> dict[str, list[int]]:
        """Return the bytes of each frame type in each of `PERIODS`."""
        byte_counts: dict[str, list[int]] = {}
        for (name, interval), (_, byte_count) in self._trace.traffic.items():
            sent_at = (interval + 0.5) * resolution_seconds
            period = 0 if sent_at < self._closed_at else 1 + (sent_at - resolution_seconds > self._results_at)
            byte_counts.setdefault(name, [0] * len(PERIODS))[period] += byte_count
        return byte_counts


def build_phases(nodes: list[dict[str, Any]]) -> dict[str, dict[str, Any]]:
    """Each phase's shares are from when 90% had finished the earlier phases until 90% had finished it."""
    phases = {}
    for phase in nodes[0]["phases"]:
        finishers = [node for node in nodes if node["phases"][phase]["seconds"] is not None]
        last = max(finishers, key=lambda node: node["phases"][phase]["seconds"])
        shares = list(filter(None, (node["phases"][phase]["shares"] for node in nodes)))
        phases[phase] = {
            "seconds": _compute_percentiles(node["phases"][phase]["seconds"] for node in finishers),
            "node_count": len(finishers),
            "shares": _name_shares(np.mean(shares, axis=0) if shares else None),
            "last": {key: last[key] for key in ("index", "role", "link_class", "uplink_mbit")}
            | {
                "megabytes_sent": round(last["megabytes_sent"], 1),
                "was_paused": last["phases"][phase]["was_paused"],
                "shares": _name_shares(last["phases"][phase]["tail_shares"]),
            },
        }
    return phases


def build_link_classes(nodes: list[dict[str, Any]]) -> dict[str, dict[str, Any]]:
    """Compare the slow and the outbound-only nodes with the others, and with the time of their own bytes."""
    classes = {}
    for name in sorted({node["link_class"] for node in nodes}):
        members = [node for node in nodes if node["link_class"] == name]
        classes[name] = {
            phase: _compute_percentiles(node["phases"].get(phase, {}).get("seconds") for node in members)
            for phase in (PHASES[0], PHASES[-1])
        }
        classes[name]["own bytes"] = _compute_percentiles(
            8 * node["megabytes_sent"] / (node["uplink_mbit"] or math.inf) for node in members
        )
    return classes


def build_megabytes(nodes: list[dict[str, Any]]) -> dict[str, dict[str, list[float]]]:
    """Return the MB in each of `PERIODS` by frame type, the largest first, after their sum `all`.

    The median and the maximum are taken per type and period. The busiest node has sent the most in all.
    """
    names = sorted({name for node in nodes for name in node["bytes"]})
    sizes = (
        np.array([[node["bytes"].get(name, [0] * len(PERIODS)) for name in names] for node in nodes]) / 1e6
    )
    sizes = np.concatenate([sizes.sum(axis=1, keepdims=True), sizes], axis=1)
    columns = {
        "mean": sizes.mean(axis=0),
        "median": np.median(sizes, axis=0),
        "busiest": sizes[sizes[:, 0].sum(axis=1).argmax()],
        "max": sizes.max(axis=0),
    }
    return {
        ["all", *names][row]: {column: values[row].round(3).tolist() for column, values in columns.items()}
        for row in np.argsort(-columns["mean"].sum(axis=1), kind="stable")
    }


def format_phases(report: dict[str, Any]) -> list[str]:
    """Return Markdown tables of the phases and the bytes."""
    rows = [["Phase", "50%, s", "90%, s", "Last, s", *(f"{name}, %" for name in ACTIVITIES), "Last node"]]
    for phase, item in report["phases"].items():
        shares = [f"{100 * item['shares'][name]:.0f}" if item["shares"] else "" for name in ACTIVITIES]
        rows.append(
            [phase, *(f"{value:.2f}" for value in item["seconds"]), *shares, _explain_last(item["last"])]
        )
    lines = ["Acknowledgements from the first submission, the rest from the close:", *_format_table(rows)]
    if len(report["link_classes"]) > 1:
        lines += [
            f"Seconds (50%, 90%, last) of {name}: {item}" for name, item in report["link_classes"].items()
        ]
    totals = report["megabytes"]["all"]
    rows = [["Frame type", *totals]] + [
        [name, *(" / ".join(f"{value:.2f}" for value in values) for values in item.values())]
        for name, item in report["megabytes"].items()
        if sum(item["mean"]) >= MIN_SHOWN_SHARE * sum(totals["mean"])
        or item["max"][1] >= 5 * MIN_SHOWN_SHARE * totals["max"][1]
    ]
    return [*lines, f"MB per node {' / '.join(PERIODS)}:", *_format_table(rows)]


def _explain_last(node: dict[str, Any]) -> str:
    """Name its main activity since half of the nodes had finished."""
    facts = [node["role"], f"{node['megabytes_sent']} MB"]
    if node["link_class"] != "regular":
        facts.append(node["link_class"])
    if "slow" in node["link_class"]:
        facts.append(f"{node['uplink_mbit']} Mbit/s")
    if node["was_paused"]:
        facts.append("paused earlier")
    if shares := node["shares"]:
        activity = max(shares, key=shares.get)
        facts.append(f"{shares[activity]:.0%} {activity}")
    return f"{node['index']}: {', '.join(facts)}"


def _name_shares(shares: Iterable[float] | None) -> dict[str, float] | None:
    if shares is None:
        return None
    return {name: round(float(share), 3) for name, share in zip(ACTIVITIES, shares, strict=True)}


def _compute_percentiles(seconds: Iterable[float | None]) -> list[float]:
    values = [value for value in seconds if value is not None]
    return np.percentile(values, PERCENTILES, method="higher").round(2).tolist() if values else []


def _format_table(rows: list[list[str]]) -> list[str]:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    rows = [rows[0], ["-" * width for width in widths], *rows[1:]]
    return [f"| {' | '.join(map(str.ljust, row, widths))} |" for row in rows]
