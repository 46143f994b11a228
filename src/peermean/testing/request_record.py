"""A record of the requests to one exact session, whose sums show which request of each member counts.

Each submission has its revision number in a digit that belongs to its member. The checks therefore need
neither the engine's state nor a search over the pending requests.

| Check | Violation |
|---|---|
| `request` | The session counts a rejected or unknown request, or one before an acknowledged request |
| `status` | A node showed `committed` or `none`, and the session counts neither that nor a later request |
| `repeat` | A member is dropped as a repeat, but allows that, or no other session of the period counts it |
| `refusal` | The session is refused although enough members must have an input |
"""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from peermean.membership.roster import Roster
from peermean.protocol.chain.slot import REPEAT_REASON
from peermean.statistics.submission import Submission
from peermean.testing.history import Response
from peermean.testing.lane_checks import Failure

NO_INPUT = 0
"""The revision of a withdrawal, and of a member without any request."""
DIGIT_BITS = 4
MAX_REVISION = (1 << DIGIT_BITS) - 1
MEMBERS_PER_LANE = 5
MAX_OFFSET = 2 ** (DIGIT_BITS * MEMBERS_PER_LANE)


@dataclass
class Request:
    revision: int
    allows_repeat: bool = False
    response: Response = "unknown"


@dataclass
class OwnerRecord:
    requests: list[Request] = field(default_factory=lambda: [Request(NO_INPUT, response="accepted")])
    """In the order of their starts. A submission's revision is its index."""
    shown_revisions: set[tuple[int, int]] = field(default_factory=set)
    """Each revision that the node showed as settled, with the length of `requests` at that time."""

    def list_possible_revisions(self, start_index: int | None = None) -> set[int]:
        """Return those of the unrejected requests from `start_index`, by default the last accepted one."""
        if start_index is None:
            start_index = max(i for i, item in enumerate(self.requests) if item.response == "accepted")
        return {item.revision for item in self.requests[start_index:] if item.response != "rejected"}


class RequestRecord:
    def __init__(self, roster: Roster, seed: int, cheaters: Collection[int] = ()) -> None:
        self.owners = [OwnerRecord() for _ in roster.members]
        self._roster = roster
        self._seed = seed
        self._honest_owners = {
            member: item for member, item in enumerate(self.owners) if member not in cheaters
        }
        self._digit_lane_count = -(-roster.member_count // MEMBERS_PER_LANE)

    def get_spec_document(self, period: str) -> dict[str, Any]:
        """The last two lanes have random costs, and the last has about the threshold of contributors."""
        names = [f"lane-{index}" for index in range(self._digit_lane_count + 2)]
        lanes = [{"lane": name, "min": 0, "max": 2 * MAX_OFFSET} for name in names]
        terms = {"topic": "freight", "period": period, "mode": "exact", "decimals": 0}
        return {**terms, "statistics": ["mean"], "lanes": lanes}

    def build_submission(self, member: int, revision: int) -> Submission:
        generator = np.random.default_rng([self._seed, member, revision])
        costs = np.append(self._generate_offsets(member), generator.integers(1, MAX_OFFSET, 2))
        lane_index, digit_index = divmod(member, MEMBERS_PER_LANE)
        costs[lane_index] += revision << DIGIT_BITS * digit_index
        costs[-1] *= generator.integers(self._roster.member_count) < self._roster.policy.contributor_threshold
        return Submission(present=costs > 0, costs=costs, volumes=np.sign(costs))

    def find_revision(self, member: int, submission: Submission) -> int:
        return _read_digit(submission.costs[:-2] - self._generate_offsets(member), member)

    def decode_revisions(self, result: dict[str, Any]) -> dict[int, int]:
        """Return the revision that the sums of `result` have for each member that it lists as counted."""
        members = list(map(self._roster.get_index, result["counted"]))
        sums = np.array([round(lane["mean"] * lane["count"]) for lane in result["lanes"][:-2]])
        digits = sums - sum(map(self._generate_offsets, members))
        return {member: _read_digit(digits, member) for member in members}

    def check_result(self, result: dict[str, Any], counted_elsewhere: Collection[int]) -> Iterator[Failure]:
        """`counted_elsewhere` has the members that other sessions of the period count."""
        revisions = self.decode_revisions(result)
        for member, owner in self._honest_owners.items():
            if result["excluded"].get(self._roster.members[member].name) == REPEAT_REASON:
                if member not in counted_elsewhere:
                    yield "repeat", f"member {member} is dropped, but no other session counts it"
                if all(
                    owner.requests[item].allows_repeat
                    for item in owner.list_possible_revisions() - {NO_INPUT}
                ):
                    yield "repeat", f"member {member} is dropped, but has no input without allow_repeat"
                continue
            revision = revisions.get(member, NO_INPUT)
            requests = [(item.revision, item.response) for item in owner.requests[1:]]
            description = f"revision {revision} of member {member} counts after the requests {requests}"
            if revision not in owner.list_possible_revisions():
                yield "request", description
            for shown, request_count in sorted(owner.shown_revisions):
                if revision not in {shown, *owner.list_possible_revisions(request_count)}:
                    yield (
                        "status",
                        f"{description}; its node showed {shown} after {request_count - 1} of them",
                    )

    def check_refusal(self, counted_elsewhere: Collection[int]) -> Iterator[Failure]:
        input_count = sum(
            NO_INPUT not in owner.list_possible_revisions() and member not in counted_elsewhere
            for member, owner in self._honest_owners.items()
        )
        if input_count >= self._roster.policy.minimum_inputs:
            yield "refusal", f"the session is refused with {input_count} acknowledged inputs"

    def _generate_offsets(self, member: int) -> NDArray[np.int64]:
        """Without these, the differencing check would take two sessions' inputs for the same data."""
        return np.random.default_rng([self._seed, member]).integers(1, MAX_OFFSET, self._digit_lane_count)


def _read_digit(values: NDArray[np.int64], member: int) -> int:
    lane_index, digit_index = divmod(member, MEMBERS_PER_LANE)
    return int(values[lane_index]) >> DIGIT_BITS * digit_index & MAX_REVISION
