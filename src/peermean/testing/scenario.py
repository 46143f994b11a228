"""A freight session in a simulation, and the comparison of its result with the direct computation."""

import json
from collections.abc import Collection, Iterable
from typing import Any

from msgspec import UNSET

from peermean.protocol.sessions.outcome import verify_outcome
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import decode_spec
from peermean.testing.freight import generate_market
from peermean.testing.simulator import Simulation

COMMIT_MARGIN_SECONDS = 0.05


class FreightSession:
    """Announces a session with fresh data, and commits inputs of `submitters`, by default all live ones."""

    def __init__(
        self,
        simulation: Simulation,
        number: int = 0,
        lane_count: int = 6,
        submitters: Iterable[int] | None = None,
        dense: bool = False,
        market_seed: int | None = None,
        organizer: int = 0,
        **extra_fields: Any,
    ) -> None:
        self.simulation = simulation
        self.organizer = organizer
        member_count = simulation.roster.member_count
        random_seed = simulation.random.getrandbits(32)
        self.market = generate_market(
            member_count, lane_count, random_seed if market_seed is None else market_seed, dense
        )
        self.spec = decode_spec(
            json.dumps(self.market.get_spec_document("freight", str(number), **extra_fields))
        )
        self.id = simulation.announce(self.spec, organizer)
        self.submitters = list(simulation.list_live_members() if submitters is None else submitters)
        simulation.submit_all(
            self.id, {member: self.market.get_submission(member) for member in self.submitters}
        )
        simulation.run_for(COMMIT_MARGIN_SECONDS)

    def close(self) -> None:
        self.simulation.close(self.id, self.organizer)

    def wait_for_result(
        self,
        members: Collection[int],
        timeout_seconds: float = 120.0,
        max_input_members: Collection[int] = (),
    ) -> SessionResult:
        """Return the result. Raise AssertionError unless it is exact, certified and the same on `members`."""
        simulation = self.simulation
        simulation.wait_until_final(self.id, members, timeout_seconds)
        first_member, *other_members = members
        result = simulation.get_result(first_member, self.id)
        verify_outcome(simulation.roster, simulation.nodes[first_member].engine.owner.get_outcome(self.id))
        for member in other_members:
            assert simulation.get_result(member, self.id) == result, f"member {member} has another result"
        expected = self.market.compute_expected(self.list_counted(result), max_input_members)
        for index, lane in enumerate(result.lanes):
            is_published = lane.count >= simulation.roster.policy.contributor_threshold
            mean = expected.get_mean(index) if is_published else None
            expected_mean = mean if "mean" in self.spec.statistics else UNSET
            assert (lane.count, lane.mean) == (expected.counts[index], expected_mean), f"{lane} is wrong"
        return result

    def list_counted(self, result: SessionResult) -> list[int]:
        return [self.simulation.roster.get_index(name) for name in result.counted]
