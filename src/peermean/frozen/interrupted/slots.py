"""A slot that 0.3.0 or 0.4.0 had locked or decided at the upgrade opens with that release's layout.

Its inputs were dealt in that layout, and a part of their sum may be public, so it must not run again.
"""

from collections.abc import Callable
from functools import partial

from peermean.crypto.field import FieldVector
from peermean.frozen.sessions import create_plan
from peermean.frozen.statistics.pricing.joint_problem import decode_solution
from peermean.frozen.statistics.pricing.prices import SummedCost
from peermean.frozen.statistics.spec import BooleanArray
from peermean.membership.roster import Roster


class InterruptedLayout:
    """What the phases after a slot's decision need of a session's layout. It encodes no input."""

    def __init__(self, roster: Roster, encoded_spec: bytes, history: bytes, format_version: int) -> None:
        layout = self._layout = create_plan(roster, encoded_spec, history, format_version).layout
        self.circuit = layout.circuit
        self.length = layout.length
        self.position_groups = layout.position_groups
        self.group_count = layout.group_count
        self.needs_price_agreement = layout.needs_price_agreement

    def select_groups(self, partial_sum: FieldVector, opened_groups: BooleanArray) -> BooleanArray:
        """Return the groups to open next, given the sum with `opened_groups` unmasked; none at the end."""
        return self._layout.select_groups(partial_sum, opened_groups)

    def prepare_solver(self, total: FieldVector, opened_groups: BooleanArray) -> Callable[[], bytes]:
        """Return a picklable call that solves for the linked lanes' prices."""
        return partial(_solve_prices, self._layout.read_cost(total, opened_groups))

    def check_prices(self, total: FieldVector, opened_groups: BooleanArray, proposal: bytes) -> bool:
        """Return whether a peer's `proposal` is feasible and optimal. Every machine gives the same answer."""
        try:
            solution = decode_solution(self._layout.constraints, proposal)
        except ValueError:
            return False
        cost = self._layout.read_cost(total, opened_groups)
        return cost.get_problem(solution.farkas_multipliers).is_optimal(solution)


def _solve_prices(cost: SummedCost) -> bytes:
    from peermean.frozen.interrupted.solver import minimize_cost

    return minimize_cost(cost).to_bytes()
