"""Light members join and leave through roster proposals, which the operator of every honest node approves.

Half of those that leave are suspended, so their acknowledged inputs count. The others are expelled, so theirs
must not. A new member takes part from the next run on, because a session keeps the members of its version.
"""

import argparse
import asyncio
import math
import random
import time
from collections.abc import Collection
from typing import Any, NamedTuple

import msgspec

from benchmarks.burst.api import NodeRequests
from benchmarks.burst.light import LightMembers
from benchmarks.rendezvous import Rendezvous
from peermean.api.proposals import ProposalRequest
from peermean.cluster.plan import ClusterPlan

PROPOSER = 0
"""An organizer, which never pauses."""
_PATH = "/v1/roster/proposals"


class Change(NamedTuple):
    joined: list[int]
    suspended: list[int]
    expelled: list[int]


class Turnover:
    """The proposals of one run. The hosts call each method together."""

    def __init__(
        self, options: argparse.Namespace, plan: ClusterPlan, light: LightMembers, rendezvous: Rendezvous
    ) -> None:
        first_index = plan.node_count + plan.light_member_count + options.earlier_joins
        joined = list(range(first_index, first_index + options.joins))
        self.departed = random.Random(first_index).sample(light.list_honest_members(), options.departures)
        suspended, expelled = self.departed[::2], self.departed[1::2]
        count = math.ceil((options.joins + options.departures) / options.changes_per_proposal)
        self.changes = [
            Change(joined[index::count], suspended[::-1][index::count], expelled[index::count])
            for index in range(count)
        ]
        self.changes = [change for change in self.changes if any(change)]
        self.durations_seconds: list[float] = []
        """From each proposal's approvals until the first node of this host has installed its version."""
        self._plan = plan
        self._light = light
        self._rendezvous = rendezvous
        self._approvals: list[asyncio.Task[Any]] = []

    def list_expelled(self, includes_last: bool) -> set[int]:
        """The last change races the close, so the inputs of its expelled members may count or not."""
        changes = self.changes if includes_last else self.changes[:-1]
        return {member for change in changes for member in change.expelled}

    async def apply_changes(self, requests: NodeRequests, approvers: Collection[int]) -> None:
        """Apply all changes but the last, one after the other."""
        for change in self.changes[:-1]:
            proposal_id = await self._propose_change(requests, change)
            await self._approve_change(requests, approvers, change, proposal_id, time.time())

    async def propose_last_change(self, requests: NodeRequests) -> str | None:
        return await self._propose_change(requests, self.changes[-1]) if self.changes else None

    async def approve_last_change(
        self, requests: NodeRequests, approvers: Collection[int], proposal_id: str | None, approved_at: float
    ) -> None:
        if proposal_id is not None:
            await self._approve_change(requests, approvers, self.changes[-1], proposal_id, approved_at)
        await asyncio.gather(*self._approvals)

    async def _propose_change(self, requests: NodeRequests, change: Change) -> str:
        plan, proposal_id = self._plan, None
        if PROPOSER in requests.nodes:
            request = ProposalRequest(
                add=[
                    msgspec.to_builtins(plan.get_any_identity(member).describe_light_member())
                    for member in change.joined
                ],
                suspend=list(map(plan.get_any_name, change.suspended)),
                expel=list(map(plan.get_any_name, change.expelled)),
            )
            proposal_id = (
                await requests.request_json(PROPOSER, "POST", _PATH, msgspec.json.encode(request))
            )["id"]
        return (await self._rendezvous.gather(proposal_id))[0]

    async def _approve_change(
        self,
        requests: NodeRequests,
        approvers: Collection[int],
        change: Change,
        proposal_id: str,
        approved_at: float,
    ) -> None:
        """Wait until the first of `approvers` to answer has the version. A paused node approves later."""
        path = f"{_PATH}/{proposal_id}"

        async def approve_and_wait(index: int) -> tuple[int, int]:
            proposal = await requests.request_json(index, "POST", f"{path}/approve")
            while proposal["status"] != "applied":
                proposal = await requests.request_json(index, "GET", f"{path}?wait=30")
            return index, proposal["roster_version"]

        if not approvers:
            return
        await asyncio.sleep(approved_at - time.time())
        tasks = [asyncio.create_task(approve_and_wait(index)) for index in approvers]
        self._approvals += tasks
        index, version = await next(asyncio.as_completed(tasks))
        self.durations_seconds.append(time.time() - approved_at)
        if local_members := list(filter(self._light.is_local, change.joined)):
            roster_file = await requests.request_bytes(index, "GET", f"/v1/roster?version={version}")
            for member in local_members:
                await self._light.create_member(member, roster_file)
        departed = {*change.suspended, *change.expelled}
        remaining = [member for member in self._light.active_members if member not in departed]
        self._light.active_members = remaining + change.joined
