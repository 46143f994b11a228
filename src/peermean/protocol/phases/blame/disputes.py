"""From accusations to suspects: which members may have introduced a wrong state.

States are ordered by round, and within a round by the position of their source in `list_sources`. An honest
member sends a wrong state only after it has received an earlier one, which it reports. An accusation whose
target reported nothing earlier is a root dispute, and the accused or the accuser is Byzantine. If F + 1
accusers are in one neighborhood, it is the accused. Otherwise both are suspects, since a liar could excuse
itself with a false accusation.

A paused or overloaded member reports nothing. It is no root if an earlier root's error can have reached it.
"""

from collections import defaultdict
from collections.abc import Mapping

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.step import Context, ProtocolViolationError
from peermean.protocol.manifest.mixing_graph import MixingGraph
from peermean.protocol.phases.blame.messages import Accusation, StateOrigin
from peermean.protocol.phases.mixing.streams import list_sources


def get_state_order(context: Context, graph: MixingGraph, origin: StateOrigin) -> tuple[int, int]:
    return origin.round_index, list_sources(context, graph, origin.vertex).index(origin.source)


def check_accusation(graph: MixingGraph, accuser: int, accusation: Accusation) -> None:
    """Raise ProtocolViolationError unless `accuser` can have received the states in `accusation`."""
    if not 1 <= len(accusation.wrong_states) <= FAULT_BOUND:
        raise ProtocolViolationError(f"an accusation names 1 to {FAULT_BOUND} states")
    for origin in accusation.wrong_states:
        if not (
            0 <= origin.vertex < len(graph.neighbors)
            and graph.is_within_two_hops(accuser, origin.vertex)
            and origin.source != accuser
            and origin.source in (origin.vertex, *graph.neighbors[origin.vertex])
            and origin.round_index >= 0
        ):
            raise ProtocolViolationError(f"member {accuser} cannot have received {origin}")


def find_root_disputes(
    context: Context, graph: MixingGraph, accusations: Mapping[int, Accusation]
) -> dict[int, set[int]]:
    """Return the accusers of each member that sent a wrong state before it received one, earliest first."""
    ordered = sorted(
        (get_state_order(context, graph, origin), accuser, origin.source, origin.vertex)
        for accuser, accusation in accusations.items()
        for origin in accusation.wrong_states
    )
    first_wrong_inputs = {accuser: order for order, accuser, *_ in reversed(ordered)}
    disputes = defaultdict(set)
    root_orders: dict[int, tuple[int, int]] = {}
    for order, accuser, accused, vertex in ordered:
        if accused in first_wrong_inputs:
            is_root = first_wrong_inputs[accused] >= order
        else:
            is_root = not any(
                root_order < order and graph.is_within_distance(root, vertex, order[0] - root_order[0])
                for root, root_order in root_orders.items()
            )
        if is_root:
            disputes[accused].add(accuser)
            root_orders.setdefault(vertex, order)
    return dict(disputes)


def list_suspects(graph: MixingGraph, disputes: Mapping[int, set[int]]) -> list[int]:
    """Return the parties to `disputes` that may be Byzantine, those that certainly are first."""
    proven = [
        accused
        for accused, accusers in disputes.items()
        if any(
            len(accusers.intersection(graph.neighbors[center])) > FAULT_BOUND
            for center in (accused, *graph.neighbors[accused])
        )
    ]
    unproven = [
        member
        for accused, accusers in disputes.items()
        if accused not in proven
        for member in (accused, *sorted(accusers))
    ]
    return list(dict.fromkeys(proven + unproven))
