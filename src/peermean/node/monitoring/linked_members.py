"""What members tell this node about themselves over its links.

`peermean alliance status` needs that for outbound-only members, and possibly for this one.
"""

import asyncio
import time
from typing import TYPE_CHECKING

from peermean.api.monitoring import LinkedMember
from peermean.network.probe import ProbeResponse, decode_probe_response

if TYPE_CHECKING:  # The commands import this module, and must not load the engine.
    from peermean.node.monitoring.clock_monitor import ClockMonitor
    from peermean.node.runtime.engines import EngineGroup


def describe_response(name: str, response: ProbeResponse, clock_offset_seconds: float) -> LinkedMember:
    roster = response.roster
    version, roster_id = (roster.version, roster.roster_id.hex()) if roster else (0, "")
    return LinkedMember(
        name,
        response.release,
        response.is_ready,
        version,
        roster_id,
        clock_offset_seconds,
        response.protocols.newest_version,
    )


async def list_linked_members(engines: "EngineGroup", clock: "ClockMonitor") -> list[LinkedMember]:
    """An outbound-only node has no link to another such member, so it reports only itself."""

    async def ask_member(name: str) -> LinkedMember:
        sent_at = time.time()
        response = await clock.request_status(name) if engines.transport.is_connected(name) else None
        if response is None:
            return LinkedMember(name)
        return describe_response(name, response, response.compute_clock_offset(sent_at, time.time()))

    own_status = decode_probe_response(engines.transport.encode_probe_response())
    members = engines.current.roster.members if engines.current else ()
    names = [member.name for member in members if member.address is None]
    others = [] if engines.own_name in names else await asyncio.gather(*map(ask_member, names))
    return [describe_response(engines.own_name, own_status, 0.0), *others]


async def is_member_ready(engines: "EngineGroup", clock: "ClockMonitor", name: str) -> bool:
    """Return whether member `name` says that it is ready, and has the same newest roster as this node."""
    own_status = decode_probe_response(engines.transport.encode_probe_response())
    response = own_status if name == engines.own_name else await clock.request_status(name)
    return response is not None and response.is_ready and response.roster == own_status.roster
