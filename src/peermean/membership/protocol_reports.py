"""How a member learns that its release is outdated: from what its neighbors or gateways report.

An outdated release may be unable to decode the roster version that would prove it. So every later release
must keep these fields, and their position in a probe's response and in a gateway's reply.
"""

from collections.abc import Collection, Iterable
from typing import NamedTuple

import msgspec

from peermean.membership.graph import FAULT_BOUND
from peermean.membership.protocols import IMPLIED_PROTOCOL_VERSION, NEWEST_PROTOCOL_VERSION


class ProtocolReport(msgspec.Struct, array_like=True, frozen=True):
    """A node's own claims. The defaults stand for release 0.6.0, which sends no report and ignores one."""

    newest_version: int = IMPLIED_PROTOCOL_VERSION
    """Of its release."""
    active_version: int = IMPLIED_PROTOCOL_VERSION
    """Of its newest roster."""
    proposed_version: int = 0
    """The highest one of a pending proposal that an organizer has approved."""


class UpgradeNotice(NamedTuple):
    message: str
    is_excluded: bool
    """Whether the alliance has activated a version that this release lacks."""


def find_upgrade_notice(reports: Collection[ProtocolReport]) -> UpgradeNotice | None:
    """`reports` are from one neighborhood, so that more than FAULT_BOUND of them include an honest one."""
    if version := _find_unsupported_version(item.active_version for item in reports):
        cause = (
            f"the alliance runs protocol version {version}, so this member cannot take part in new sessions"
        )
        return UpgradeNotice(f"this release of peermean is outdated: {cause}; install a newer one", True)
    if version := _find_unsupported_version(item.proposed_version for item in reports):
        cause = f"the alliance is about to activate protocol version {version}"
    elif version := _find_unsupported_version(item.newest_version for item in reports):
        cause = f"other members run one with protocol version {version}"
    else:
        return None
    advice = "install a newer one before the activation, or this member will miss the sessions after it"
    return UpgradeNotice(f"this release of peermean is outdated: {cause}; {advice}", False)


def _find_unsupported_version(versions: Iterable[int]) -> int | None:
    unsupported = sorted((item for item in versions if item > NEWEST_PROTOCOL_VERSION), reverse=True)
    return unsupported[FAULT_BOUND] if len(unsupported) > FAULT_BOUND else None
