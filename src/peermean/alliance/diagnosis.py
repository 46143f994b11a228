"""The checks of `peermean doctor`. They need no running node, and do not disturb one."""

import asyncio
import contextlib
import errno
import math
import os
import shutil
import statistics
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Literal

import msgspec

from peermean.alliance.collusion import compute_exposure, compute_shift_risk
from peermean.alliance.member_directory import MemberDirectory, is_listed
from peermean.alliance.risks import estimate_tolerated_absence
from peermean.alliance.survey import (
    MemberStatus,
    QuorumMargin,
    compute_activation,
    compute_margins,
    describe_member,
    probe_members,
    request_linked_members,
    survey_members,
)
from peermean.api.config import NodeConfig
from peermean.api.documents import Health, NodeInfo
from peermean.api.monitoring import MAX_CLOCK_OFFSET_SECONDS, Alert, LinkedMember, describe_clock_offset
from peermean.client import Client
from peermean.errors import CertificateMismatchError, PeermeanError, UnavailableError
from peermean.light.app_address import find_running_app
from peermean.membership.identity import Identity
from peermean.membership.member import Member
from peermean.membership.protocol_reports import find_upgrade_notice
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.network.probe import ProbeResult, ProbeStatus, RosterSummary
from peermean.network.tls import VERSION_MISMATCH_MESSAGE

MIN_FREE_BYTES = 256 * 2**20
LOW_FREE_BYTES = 2 * 2**30
ASSUMED_CHEATER_SHARE = 0.05
REQUIRED_NEIGHBOR_COUNT = 2 * FAULT_BOUND + 1

Severity = Literal["ok", "warning", "error"]

_PROBE_FAILURES = {
    ProbeStatus.UNREACHABLE: (
        "unreachable-peer",
        "no TCP connection: the node is down, or a firewall blocks it",
    ),
    ProbeStatus.UNRESPONSIVE: ("unresponsive-peer", "no TLS handshake: the node is paused or overloaded"),
    ProbeStatus.WRONG_CERTIFICATE: (
        "wrong-certificate",
        "the node there has another key than the roster lists",
    ),
    ProbeStatus.REJECTED: ("rejected", "the node does not know our key: its roster or ours is stale"),
    ProbeStatus.WRONG_PROTOCOL: ("wrong-protocol", "the server there is not a compatible peermean node"),
    ProbeStatus.WRONG_VERSION: ("wrong-version", VERSION_MISMATCH_MESSAGE),
}


class Finding(msgspec.Struct, frozen=True):
    """`error` needs action by this member; `warning` concerns a peer or a shrinking margin."""

    severity: Severity
    code: str
    subject: str
    message: str


def diagnose_member(
    config_file: Path, timeout_seconds: float, probes_all_members: bool = False
) -> list[Finding]:
    try:
        member = MemberDirectory(config_file)
    except PeermeanError as error:
        return [Finding("error", "invalid-configuration", "configuration", str(error))]
    if member.config.light:
        return diagnose_light_member(member, config_file)
    findings, neighbor_health, abstentions = [check_disk(member.config.state_directory)], {}, {}
    try:
        with Client(
            member.config.api_url, member.config.token, timeout_seconds, member.config.api_certificate_file
        ) as client:
            node, health = client.get_node(), client.get_health()
            findings += check_node(member.config, node, health)
            with contextlib.suppress(UnavailableError):  # A starting node has not loaded its sessions.
                findings += map(describe_alert, client.list_alerts())
        neighbor_health, abstentions = node.neighbors, node.abstaining_holders
    except CertificateMismatchError as error:
        findings.append(Finding("error", "api-certificate", "node", str(error)))
    except PeermeanError as error:
        findings.append(Finding("error", "node-down", "node", str(error)))
    try:
        roster = member.load_latest_roster()
    except PeermeanError as error:
        return [*findings, Finding("error", "invalid-roster", "roster", str(error))]
    findings.append(check_membership(roster, member.identity))
    if roster is not None and is_listed(roster, member.identity):
        findings += describe_risks(roster)
        probes_all_members |= "down" in neighbor_health.values()  # Only they can show a missing quorum.
        linked = request_linked_members(member, timeout_seconds) if probes_all_members else None
        findings += asyncio.run(
            check_peers(roster, member.identity, timeout_seconds, linked, neighbor_health, abstentions)
        )
        if roster.protocol.version < NEWEST_PROTOCOL_VERSION:
            findings += check_activation(
                roster, survey_members(member, roster, roster.members, timeout_seconds)
            )
    return findings


def diagnose_light_member(member: MemberDirectory, config_file: Path) -> list[Finding]:
    """It asks through the member's app if that is running, because a gateway keeps one link per member."""
    findings = [check_disk(member.config.state_directory)]
    try:
        if member.load_latest_roster() is None:
            return [*findings, check_membership(None, member.identity)]
    except PeermeanError as error:
        return [*findings, Finding("error", "invalid-roster", "roster", str(error))]
    try:
        with Client.from_config(config_file) as client:
            node = client.get_node()
        warnings = node.warnings if node.ready else node.warnings[1:]
        findings += [Finding("warning", "node-warning", "member", warning) for warning in warnings]
        failure = None if node.ready else node.warnings[0]
    except PeermeanError as error:
        failure = str(error)
    if failure is None:
        findings.append(Finding("ok", "ok", "gateways", "enough of them answer"))
    else:
        findings.append(Finding("error", "too-few-gateways", "gateways", failure))
    if address := find_running_app(member.config.state_directory):
        findings.append(Finding("ok", "ok", "app", f"running at {address.api_url}"))
    elif member.config.standing_submissions:
        message = "standing submissions are made only while `peermean app` runs"
        findings.append(Finding("warning", "app-not-running", "app", message))
    member = MemberDirectory(config_file)  # The request may have installed a roster and a rotated key.
    return [*findings, check_membership(member.load_latest_roster(), member.identity)]


def check_disk(state_directory: Path, min_free_bytes: int = MIN_FREE_BYTES) -> Finding:
    if not state_directory.exists():
        message = f"{state_directory} does not exist; the node will start as after a lost disk"
        return Finding("warning", "missing-state", "disk", message)
    try:
        free_bytes = shutil.disk_usage(state_directory).free
        with tempfile.TemporaryFile(dir=state_directory, buffering=0) as file:
            file.write(bytes(4096))
            os.fsync(file.fileno())
    except OSError as error:
        code = "disk-full" if error.errno in (errno.ENOSPC, errno.EDQUOT) else "disk-error"
        return Finding("error", code, "disk", f"cannot write to {state_directory}: {error.strerror}")
    message = f"{free_bytes // 2**20:,} MiB free in {state_directory}"
    if free_bytes < min_free_bytes:
        return Finding("error", "disk-full", "disk", f"only {message}")
    if free_bytes < LOW_FREE_BYTES:
        return Finding("warning", "disk-low", "disk", f"only {message}")
    return Finding("ok", "ok", "disk", message)


def check_node(config: NodeConfig, node: NodeInfo, health: Health) -> Iterator[Finding]:
    if node.storage_error is not None:
        yield Finding("error", "storage-failure", "node", node.storage_error)
    elif node.ready:
        yield Finding("ok", "ok", "node", f"ready at {config.api_url}")
    else:
        yield Finding("warning", "node-not-ready", "node", f"the node's status is {health.status}")
    if node.name in node.duplicate_keys:
        message = "another node has this member's key; stop it, or rotate the key if it is not yours"
        yield Finding("error", "duplicate-key", node.name, message)
    for name in node.silent_links:
        message = (
            "the connection is open but silent: the peer is paused, or a relay or firewall drops its data"
        )
        yield Finding("warning", "silent-link", name, message)
    for warning in node.warnings:
        yield Finding("warning", "node-warning", "node", warning)


def describe_alert(alert: Alert) -> Finding:
    severity: Severity = "error" if alert.kind == "delayed" else "warning"
    return Finding(
        severity, alert.kind, f"session {alert.session[:12]}", f"{alert.topic} {alert.period}: {alert.reason}"
    )


def check_membership(roster: Roster | None, identity: Identity) -> Finding:
    if roster is None:
        return Finding(
            "error", "missing-roster", "roster", "none is installed; run `peermean roster install`"
        )
    label = f"version {roster.version} ({roster.roster_id.hex()[:16]})"
    if is_listed(roster, identity):
        return Finding("ok", "ok", "roster", f"{label} with {roster.member_count} members")
    if any(member.name == identity.name for member in roster.all_members):
        message = f"{label} lists {identity.name} with another key than key_file holds"
        return Finding("error", "wrong-certificate", "roster", message)
    suspended_names = (member.name for member in roster.draft.list_suspended_records())
    state = "suspends" if identity.name in suspended_names else "omits"
    return Finding("error", "not-a-member", "roster", f"{label} {state} {identity.name}")


def describe_risks(roster: Roster) -> list[Finding]:
    member_count, degree, assignment = roster.member_count, roster.policy.degree, roster.shard_assignment
    absent_count = estimate_tolerated_absence(roster)
    cheater_count = math.ceil(ASSUMED_CHEATER_SHARE * member_count)
    absence = (
        f"at degree {degree}, 95% of the sessions finish with {absent_count} of {member_count} members "
        f"({absent_count / member_count:.0%}) absent at random; the others are delayed"
    )
    integrity = (
        f"if {cheater_count} of {member_count} members collude at random positions, the chance that they "
        f"can shift a sum undetected is at most {compute_shift_risk(assignment, cheater_count):.2g}"
    )
    exposure = compute_exposure(assignment)
    privacy = (
        f"the keys and disks of {exposure.one_member_key_count} chosen members can expose another member's "
        f"inputs, and those of {exposure.all_members_key_count} expose every member"
    )
    messages = {"absence": absence, "integrity": integrity, "privacy": privacy}
    return [Finding("ok", "ok", subject, message) for subject, message in messages.items()]


async def check_peers(
    roster: Roster,
    identity: Identity,
    timeout_seconds: float,
    linked: Mapping[str, LinkedMember] | None,
    neighbor_health: Mapping[str, str],
    abstentions: Mapping[str, str],
) -> list[Finding]:
    """Probe this member's own public address, and its neighbors. With `linked`, probe all members.

    An outbound-only neighbor cannot be probed, so the node's `neighbor_health` judges it.
    """
    own_index = roster.get_index(identity.name)
    neighbors = roster.neighbors[own_index]
    indexes = (own_index, *neighbors) if linked is None else range(roster.member_count)
    results = await probe_members(identity, [roster.members[index] for index in indexes], timeout_seconds)
    findings = [
        _interpret_probe(roster, roster.members[index], result, neighbor_health)
        for index, result in zip(indexes, results, strict=True)
    ]
    usable_count = sum(
        finding.severity == "ok"
        for index, finding in zip(indexes, findings, strict=True)
        if index in neighbors
    )
    if usable_count < REQUIRED_NEIGHBOR_COUNT:
        message = f"{usable_count} of {len(neighbors)} are usable; a session needs {REQUIRED_NEIGHBOR_COUNT}"
        findings.append(Finding("error", "too-few-neighbors", "neighbors", message))
    findings += check_clock(results)
    responses = (
        result.response for index, result in zip(indexes, results, strict=True) if index in neighbors
    )
    if notice := find_upgrade_notice([item.protocols for item in responses if item]):
        findings.append(
            Finding("error" if notice.is_excluded else "warning", "outdated", "release", notice.message)
        )
    if linked is not None:
        members = [
            describe_member(roster, *pair, linked) for pair in zip(roster.members, results, strict=True)
        ]
        findings.append(check_quorums(compute_margins(roster, members, abstentions)))
    return findings


def check_activation(roster: Roster, members: Sequence[MemberStatus]) -> Iterator[Finding]:
    if activation := compute_activation(roster, members):
        code = "activation-available" if activation.is_available else "ok"
        yield Finding("ok", code, "protocol", activation.describe_progress())


def check_clock(results: Sequence[ProbeResult]) -> Iterator[Finding]:
    offsets = [-item.clock_offset_seconds for item in results if item.clock_offset_seconds is not None]
    if (
        len(offsets) >= REQUIRED_NEIGHBOR_COUNT
        and abs(offset := statistics.median(offsets)) > MAX_CLOCK_OFFSET_SECONDS
    ):
        message = (
            f"this host's clock is {describe_clock_offset(offset)} compared with the peers'; synchronize it"
        )
        yield Finding("error", "wrong-clock", "clock", message)


def check_quorums(quorums: Sequence[QuorumMargin]) -> Finding:
    hint = "see `peermean alliance status`"
    if missing := [quorum for quorum in quorums if quorum.is_missing]:
        message = f"{len(missing)} of {len(quorums)} are missing, such as {missing[0].describe_counts()}"
        return Finding("error", "no-quorum", "quorum", f"{message}; {hint}")
    smallest = min(quorums, key=lambda quorum: quorum.margin)
    message = f"the smallest margin has {smallest.describe_counts()}"
    if smallest.margin <= 0:
        return Finding("warning", "quorum-at-risk", "quorum", f"{message}; {hint}")
    return Finding("ok", "ok", "quorum", message)


def _interpret_probe(
    roster: Roster, member: Member, result: ProbeResult, neighbor_health: Mapping[str, str]
) -> Finding:
    if result.status is ProbeStatus.OUTBOUND_ONLY:
        if neighbor_health.get(member.name) == "down":
            return Finding(
                "warning", "unreachable-peer", member.name, "outbound-only, and not connected to this node"
            )
        return Finding("ok", "ok", member.name, "outbound-only, so not probed")
    if result.response and result.response.protocols.newest_version < roster.protocol.version:
        message = f"its release lacks protocol version {roster.protocol.version}, and must be upgraded"
        return Finding("warning", "outdated-peer", member.name, message)
    if result.status is ProbeStatus.REACHABLE:
        return _compare_rosters(roster, member, result.roster)
    code, explanation = _PROBE_FAILURES[result.status]
    detail = f" ({result.detail})" if result.detail else ""
    return Finding("warning", code, member.name, f"{member.address}: {explanation}{detail}")


def _compare_rosters(roster: Roster, member: Member, summary: RosterSummary | None) -> Finding:
    if summary is None or summary.roster_id == roster.roster_id:
        return Finding("ok", "ok", member.name, f"reachable at {member.address}")
    if summary.version > roster.version:
        message = (
            f"has roster version {summary.version}, we have {roster.version}; install the newer versions"
        )
        return Finding("error", "stale-roster", member.name, message)
    if summary.version < roster.version:
        message = f"has roster version {summary.version} and must install version {roster.version}"
        return Finding("warning", "stale-peer-roster", member.name, message)
    message = f"has a different roster with version {summary.version} ({summary.roster_id.hex()[:16]})"
    return Finding("error", "forked-roster", member.name, message)
