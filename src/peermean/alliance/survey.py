"""The state of the alliance as one member sees it now, and the margin to each quorum.

The command's own process probes the members, so a survey works while the node is down, and neither opens nor
delays any of its links. Only outbound-only members are asked through the node, which has a link to each.
Light members are off most of the time and belong to no quorum, so they are only counted.
"""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Literal

import msgspec
from msgspec.structs import replace

from peermean.alliance.member_directory import MemberDirectory, is_listed
from peermean.api.monitoring import LinkedMember
from peermean.client import Client
from peermean.crypto.sharing.parameters import READ_QUORUM, WRITE_QUORUM
from peermean.errors import ForbiddenError, PeermeanError
from peermean.membership.activation import can_activate, get_activation_threshold
from peermean.membership.identity import Identity
from peermean.membership.member import Member
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.network.limits import reserve_descriptors
from peermean.network.probe import Prober, ProbeResult, ProbeStatus
from peermean.node.monitoring.linked_members import describe_response

MAX_CONCURRENT_PROBES = 512
"""All members that are down then time out together, in an alliance of 1,000 that still has its quorums."""
NODE_POLL_SECONDS = 5.0
"""How long the node waits for a paused outbound-only member."""

MemberState = Literal["ready", "not ready", "other roster", "outdated", "unreachable", "unknown"]


class MemberStatus(msgspec.Struct, frozen=True):
    """`release` and the clock are the member's own claims. The offset is relative to this host's clock."""

    name: str
    state: MemberState
    detail: str = ""
    release: str | None = None
    clock_offset_seconds: float | None = None
    newest_protocol_version: int | None = None


class QuorumMargin(msgspec.Struct, frozen=True):
    """The vote counts members, and a shard counts share indexes, of which one member can hold several.

    The quorum is missing if `margin` plus `unknown_count` is negative.
    """

    name: str
    available_count: int
    required_count: int
    margin: int
    unknown_count: int

    @property
    def is_missing(self) -> bool:
        return self.margin + self.unknown_count < 0

    def describe_counts(self) -> str:
        return f"{self.name}: {self.available_count} available, {self.required_count} required"


class ActivationStatus(msgspec.Struct, frozen=True):
    """How many full members answer with a release that runs `protocol_version`, and which do not."""

    protocol_version: int
    ready_count: int
    required_count: int
    is_available: bool
    unready_names: list[str]

    def describe_progress(self) -> str:
        counts = f"{self.ready_count:,} nodes are ready for protocol version {self.protocol_version}"
        if self.is_available:
            command = f"peermean roster propose --protocol-version {self.protocol_version}"
            return f"{counts}; activate it with `{command}`"
        return f"{counts}; its activation needs {self.required_count:,}, including an organizer's"


class AllianceStatus(msgspec.Struct, frozen=True):
    roster_version: int
    light_member_count: int
    members: list[MemberStatus]
    quorums: list[QuorumMargin]
    protocol_version: int
    activation: ActivationStatus | None


def survey_alliance(member: MemberDirectory, timeout_seconds: float) -> AllianceStatus:
    roster = load_own_roster(member)
    members = survey_members(member, roster, roster.members, timeout_seconds)
    abstentions = {}
    with contextlib.suppress(PeermeanError), _create_client(member, timeout_seconds) as client:
        abstentions = client.get_node().abstaining_holders
    margins = compute_margins(roster, members, abstentions)
    members = [
        replace(item, detail=f"has lost its shares of a session that is {abstentions[item.name]}")
        if item.state == "ready" and item.name in abstentions
        else item
        for item in members
    ]
    return AllianceStatus(
        roster.version,
        len(roster.light_members),
        members,
        margins,
        roster.protocol.version,
        compute_activation(roster, members),
    )


def survey_members(
    member: MemberDirectory, roster: Roster, members: Sequence[Member], timeout_seconds: float
) -> list[MemberStatus]:
    """Return the status of each of `members`, which are full members of `roster`."""
    with ThreadPoolExecutor(1) as executor:
        request = executor.submit(request_linked_members, member, timeout_seconds)
        results = asyncio.run(probe_members(member.identity, members, timeout_seconds))
    linked = request.result()
    return [describe_member(roster, *pair, linked) for pair in zip(members, results, strict=True)]


async def probe_members(
    identity: Identity, members: Sequence[Member], timeout_seconds: float
) -> list[ProbeResult]:
    prober = Prober(identity, timeout_seconds)
    probe_count = max(reserve_descriptors(MAX_CONCURRENT_PROBES), 1)
    semaphore = asyncio.Semaphore(probe_count)
    # A probe resolves and connects in a thread, and the default pool has at most 32.
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(probe_count))

    async def probe_member(member: Member) -> ProbeResult:
        async with semaphore:
            return await prober.probe_member(member)

    return await asyncio.gather(*map(probe_member, members))


def request_linked_members(member: MemberDirectory, timeout_seconds: float) -> dict[str, LinkedMember]:
    """Return the node's view of itself and of the outbound-only members, or nothing if it is down."""
    timeout_seconds += NODE_POLL_SECONDS
    with contextlib.suppress(PeermeanError), _create_client(member, timeout_seconds) as client:
        return {item.name: item for item in client.list_linked_members()}
    return {}


def _create_client(member: MemberDirectory, timeout_seconds: float) -> Client:
    config = member.config
    return Client(config.api_url, config.token, timeout_seconds, config.api_certificate_file)


def describe_member(
    roster: Roster, member: Member, result: ProbeResult, linked: Mapping[str, LinkedMember]
) -> MemberStatus:
    """`linked` takes precedence, because a router may not forward the probe of the member's own address."""
    if item := linked.get(member.name):
        if item.release is None:
            return MemberStatus(member.name, "unreachable", "outbound-only, and silent")
    elif result.status is ProbeStatus.OUTBOUND_ONLY:
        return MemberStatus(member.name, "unknown", "outbound-only, and this node has no link to ask it")
    elif result.response is None:
        cause = "no TCP connection" if result.status is ProbeStatus.UNREACHABLE else result.status
        return MemberStatus(member.name, "unreachable", ": ".join(filter(None, (cause, result.detail))))
    else:
        item = describe_response(member.name, result.response, result.clock_offset_seconds or 0.0)
    state: MemberState = "ready" if item.is_ready else "not ready"
    detail, version = "", item.roster_version
    if version < roster.version or (version == roster.version and item.roster_id != roster.roster_id.hex()):
        state, detail = "other roster", f"version {version} ({item.roster_id[:16]})"
    if item.newest_protocol_version < roster.protocol.version:
        state, detail = "outdated", f"lacks protocol version {roster.protocol.version}, and must upgrade"
    elif item.newest_protocol_version < NEWEST_PROTOCOL_VERSION and not detail:
        detail = f"not ready for protocol version {NEWEST_PROTOCOL_VERSION}"
    return MemberStatus(
        member.name, state, detail, item.release, item.clock_offset_seconds, item.newest_protocol_version
    )


def compute_activation(roster: Roster, members: Sequence[MemberStatus]) -> ActivationStatus | None:
    """`members` are all full members, in the roster's order. Return None if the next version is unknown."""
    version = roster.protocol.version + 1
    ready = {index for index, item in enumerate(members) if (item.newest_protocol_version or 0) >= version}
    if version > NEWEST_PROTOCOL_VERSION and len(ready) <= FAULT_BOUND:
        return None
    unready_names = [item.name for index, item in enumerate(members) if index not in ready]
    return ActivationStatus(
        version, len(ready), get_activation_threshold(roster), can_activate(roster, ready), unready_names
    )


def compute_margins(
    roster: Roster, members: Sequence[MemberStatus], abstentions: Mapping[str, str] | None = None
) -> list[QuorumMargin]:
    """`members` are all full members, in the roster's order. `abstentions` are `NodeInfo.abstaining_holders`.

    A shard's margins are those of the oldest session that needs the quorum.
    """
    stages = [(abstentions or {}).get(member.name) for member in members]
    ready, unknown = (
        [index for index, member in enumerate(members) if member.state == state]
        for state in ("ready", "unknown")
    )
    margins = [QuorumMargin("vote", len(ready), roster.quorum, len(ready) - roster.quorum, len(unknown))]
    for index, shard in enumerate(roster.shard_assignment.shards):
        for name, quorum, usable_stages in (
            ("read", READ_QUORUM, (None,)),
            ("write", WRITE_QUORUM, (None, "closed")),
        ):
            count, unknown_count = (
                shard.count_share_indexes([item for item in holders if stages[item] in usable_stages])
                for holders in (ready, unknown)
            )
            margins.append(
                QuorumMargin(f"shard {index} {name}", count, quorum, count - quorum, unknown_count)
            )
    return margins


def load_own_roster(member: MemberDirectory) -> Roster:
    roster = member.load_latest_roster()
    if roster is None or member.config.light or not is_listed(roster, member.identity):
        raise ForbiddenError(
            "only a full member of the newest roster can probe the others; run `peermean doctor`"
        )
    return roster
