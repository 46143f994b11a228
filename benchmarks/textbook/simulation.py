"""Simulates the published protocol in one process, to reproduce its failures and the observer attack.

python -m benchmarks.textbook.simulation
"""

import argparse
import json
from dataclasses import dataclass

import numpy as np

from benchmarks.textbook.protocol import FAULT_BOUND, MASK_AMPLITUDE, ROUND_COUNT, MaskGenerator, update_state
from peermean.membership.graph import generate_graph
from peermean.testing.placement import place_cheaters

DEGREE = 8
LAST_CRASH_ROUND = 30


@dataclass(frozen=True)
class Scenario:
    mask_amplitude: float = MASK_AMPLITUDE
    is_filtered: bool = True
    crashed_fraction: float = 0.0
    cheater_fraction: float = 0.0


SCENARIOS = {
    "masks": Scenario(is_filtered=False),
    "masks, crashes": Scenario(is_filtered=False, crashed_fraction=0.05),
    "filter": Scenario(mask_amplitude=0),
    "filter, cheaters": Scenario(mask_amplitude=0, cheater_fraction=0.05),
    "masks, filter": Scenario(),
    "masks, filter, cheaters": Scenario(cheater_fraction=0.05),
}


@dataclass(frozen=True)
class Trace:
    """`messages[round, node, lane]` is what an honest node sent to all its neighbors."""

    inputs: np.ndarray
    neighbors: np.ndarray
    messages: np.ndarray
    is_correct: np.ndarray

    def compute_worst_error(self) -> float:
        """Return the largest relative error of any correct node and lane, against the correct nodes' mean."""
        expected = self.inputs[self.is_correct].mean(axis=0)
        return float(np.abs(self.messages[-1, self.is_correct] / expected - 1).max())


def generate_inputs(node_count: int, lane_count: int, seed: int, spread: float = 0.3) -> np.ndarray:
    """Return lognormal costs with a median of 2,000."""
    return 2000 * np.random.default_rng(seed).lognormal(0, spread, (node_count, lane_count))


def run_simulation(inputs: np.ndarray, scenario: Scenario, seed: int) -> Trace:
    """Run synchronous rounds. A node substitutes its own message for that of a crashed neighbor."""
    node_count = len(inputs)
    graph = generate_graph(node_count, DEGREE, seed)
    neighbors = np.array(graph)
    generator = np.random.default_rng([seed, 1])
    crash_rounds = np.full(node_count, ROUND_COUNT)
    crashed = generator.choice(node_count, round(scenario.crashed_fraction * node_count), replace=False)
    crash_rounds[crashed] = generator.integers(1, LAST_CRASH_ROUND, len(crashed))
    cheaters = place_cheaters(graph, round(scenario.cheater_fraction * node_count), seed)
    is_cheater = np.isin(np.arange(node_count), cheaters)

    masks = MaskGenerator(inputs.size, [seed, 2], scenario.mask_amplitude)
    messages = np.empty((ROUND_COUNT, *inputs.shape))
    state = inputs.astype(np.float64).ravel()
    for round_index in range(ROUND_COUNT):
        masks.perturb_state(state)
        messages[round_index] = sent = state.reshape(inputs.shape)
        is_live = (crash_rounds > round_index)[neighbors.T, np.newaxis]
        received = np.where(is_live, sent[neighbors.T], sent)
        if cheaters:
            received = _insert_drift(received, is_cheater[neighbors.T, np.newaxis])
        state = update_state(state, tuple(received.reshape(DEGREE, -1)), scenario.is_filtered)
    return Trace(inputs, neighbors, messages, ~is_cheater & (crash_rounds == ROUND_COUNT))


def _insert_drift(received: np.ndarray, is_from_cheater: np.ndarray) -> np.ndarray:
    """Replace each cheater's message by the upper edge of its receiver's trim band."""
    band_edge = np.sort(np.where(is_from_cheater, -np.inf, received), axis=0)[-FAULT_BOUND]
    return np.where(is_from_cheater, band_edge, received)


def recover_input(sent: np.ndarray, received: np.ndarray, is_filtered: bool) -> np.ndarray:
    """Return a node's input from `sent[round, lane]` and `received[round, neighbor, lane]` alone.

    The observer repeats each update. What the node then sent beyond that is its perturbation, and the
    perturbations add up to zero.
    """
    incoming = tuple(np.ascontiguousarray(messages).ravel() for messages in received[:-1].swapaxes(0, 1))
    states = update_state(sent[:-1].ravel(), incoming, is_filtered)
    return sent.sum(axis=0) - states.reshape(len(sent) - 1, -1).sum(axis=0)


def compute_observer_error(trace: Trace, is_filtered: bool) -> float:
    """Apply `recover_input` to every node, and return the largest absolute error."""
    recovered = [
        recover_input(trace.messages[:, node], trace.messages[:, neighbors], is_filtered)
        for node, neighbors in enumerate(trace.neighbors)
    ]
    return float(np.abs(np.array(recovered) - trace.inputs).max())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=900)
    parser.add_argument("--lanes", type=int, default=40)
    parser.add_argument("--spread", type=float, default=0.3, help="standard deviation of log(cost)")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    inputs = generate_inputs(arguments.nodes, arguments.lanes, arguments.seed, arguments.spread)
    for name, scenario in SCENARIOS.items():
        trace = run_simulation(inputs, scenario, arguments.seed)
        report = {"scenario": name, "worst_error_percent": 100 * trace.compute_worst_error()}
        if trace.is_correct.all():
            report["observer_error"] = compute_observer_error(trace, scenario.is_filtered)
        print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
