"""Simulated members, full and light, that submit to many sessions at the same moment."""

import json
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass
from functools import partial
from typing import Any

from peermean.errors import PeermeanError
from peermean.statistics.spec import decode_spec
from peermean.testing.freight import generate_market
from peermean.testing.light_network import LightSimulation


@dataclass
class BurstReport:
    acknowledgement_seconds: dict[int, float]
    """By member, until its last input was committed."""
    sent_bytes: dict[int, int]
    """By member, during the burst."""
    counters: Counter[str]
    """Of all engines, during the burst."""


def announce_sessions(network: LightSimulation, session_count: int, lane_count: int, **fields: Any) -> None:
    """Add new sessions to `network.markets`, and wait until the live nodes have their lane masks."""
    for index in range(session_count):
        market = generate_market(len(network.nodes), lane_count, network.random.getrandbits(32), True)
        document = market.get_spec_document(f"topic-{index}", "1", **fields)
        network.markets[network.announce(decode_spec(json.dumps(document)))] = market
    keys = set(map(bytes.fromhex, network.markets))
    for member in set(network.list_live_members()).intersection(network.full_members):
        entry = network.nodes[member].engine.lifecycle.chain.pipeline.entry
        network.run_until(partial(keys.issubset, entry.context.sessions), 600, 0.2)
        network.run_until(partial(_has_lane_masks, entry.lane_masks), 600, 0.2)


def run_burst(
    network: LightSimulation, members: Collection[int], timeout_seconds: float = 600
) -> BurstReport:
    """Submit to all sessions of `network.markets`. Raise the first error of a request."""
    light_records = {
        member: network.open_light_sessions(member, network.markets)
        for member in members
        if network.roster.is_light(member)
    }
    earlier_bytes, earlier_counters = [node.sent_bytes for node in network.nodes], _sum_counters(network)
    started_at_seconds, pending_counts = network.now_seconds, dict.fromkeys(members, len(network.markets))
    acknowledgement_seconds: dict[int, float] = {}
    errors: list[PeermeanError] = []

    def record_answer(member: int, error: PeermeanError | None) -> None:
        errors.extend(filter(None, [error]))
        pending_counts[member] -= 1
        if not pending_counts[member]:
            acknowledgement_seconds[member] = network.now_seconds - started_at_seconds

    def submit_inputs(member: int) -> None:
        on_done = partial(record_answer, member)
        for index, (session_id, market) in enumerate(network.markets.items()):
            if member in light_records:
                record, engine = light_records[member][index], network.get_light_engine(member)
                engine.submit_input(record, market.get_submission(member), False, on_done)
            else:
                owner = network.nodes[member].engine.owner
                owner.submit_input(session_id, market.get_submission(member), False)
                owner.call_when_input_confirmed(session_id, on_done)

    for member in members:
        network.nodes[member].execute(network.nodes[member].host, partial(submit_inputs, member))
    network.run_until(lambda: errors or not any(pending_counts.values()), timeout_seconds, 0.1)
    if errors:
        raise errors[0]
    sent_bytes = {node.index: node.sent_bytes - earlier_bytes[node.index] for node in network.nodes}
    return BurstReport(acknowledgement_seconds, sent_bytes, _sum_counters(network) - earlier_counters)


def _has_lane_masks(lane_masks: Any) -> bool:
    return not lane_masks.find_incomplete_sessions()


def _sum_counters(network: LightSimulation) -> Counter[str]:
    nodes = (node for node in network.nodes if hasattr(node, "engine"))
    return sum((node.engine.services.counters for node in nodes), Counter())
