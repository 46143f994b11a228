"""Asks the neighbors for the sessions that a topic and period have had under other roster versions.

A node can lack such sessions for long: after a lost disk it fetches each version on its own, from neighbors
that may have left, and with a replaced key it runs no earlier version at all. Until it has them, it asks
before it takes an input or announces. It believes F + 1 neighbors of one version, of whom one is honest, and
needs 2F + 1 answers from those of the version in which it wants to act. A node that has lost state or a
roster file may lack the newest versions, so it always asks about those.

A chain's summary replaces that chain's neighbors, unless it has a pending session of the period. So the
members that a node needs do not accumulate with the versions. Without a summary it asks those neighbors too,
and if it cannot run the version, it needs 2F + 1 answers, as far as they are still members. If at most F of
them remain, all may cheat, so only a first input awaits them, and only if the chain lacks a summary.

Fewer answers do not suffice even if they are identical, because an honest neighbor may lack the version too.
A report of fewer than F + 1 neighbors counts if `period_evidence` verifies it. So one holder of an
outcome suffices. While the chain lacks a summary, a first input asks every member for one.
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from functools import lru_cache
from typing import Annotated, Literal

import msgspec

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.errors import ConflictError, PeermeanError, UnavailableError
from peermean.membership.member import compute_member_id
from peermean.membership.roster import FAULT_BOUND
from peermean.node.archive.earlier_result_store import EarlierResultStore
from peermean.node.archive.session_index import SessionIndex
from peermean.node.lookups.earlier_versions import EarlierVersions
from peermean.node.lookups.light_registers import LightRegisterPoll
from peermean.node.lookups.period_evidence import fetch_counted_names, has_successor
from peermean.node.runtime.engines import EngineGroup, RosterEngine
from peermean.node.runtime.host import get_key_prefix
from peermean.node.runtime.peer_requests import PeriodSessionsRequest
from peermean.node.runtime.state_loss import has_lost_state
from peermean.protocol.core.frames import ForkRequest, encode
from peermean.protocol.engine.engine_set import STARTED_KEY
from peermean.protocol.sessions.outcome import read_contributors
from peermean.protocol.sessions.registry import SessionRecord, compute_period_digest
from peermean.session_rows import SessionFilter, SessionRow
from peermean.statistics.names import normalize_session_name
from peermean.statistics.spec import SessionSpec

REQUEST_TIMEOUT_SECONDS = 5.0
MAX_CACHED_PERIODS = 64


class PeriodSession(msgspec.Struct, array_like=True, frozen=True):
    """A session of a roster version that lists the requesting member."""

    session_id: Annotated[bytes, msgspec.Meta(min_length=DIGEST_SIZE, max_length=DIGEST_SIZE)]
    roster_version: int
    state: Literal["open", "running", "refused", "counted", "not-counted"]
    """The last two say whether the result counts the requesting member."""
    is_closable_only_by_requester: bool = False
    """Whether it is open, has no `closes_at`, and has the requesting member as its organizer."""


_reply_decoder = msgspec.msgpack.Decoder(list[PeriodSession])


class PeriodLookup:
    def __init__(
        self, engines: EngineGroup, index: SessionIndex, earlier_results: EarlierResultStore
    ) -> None:
        self.earlier_versions = EarlierVersions(engines)
        self._engines = engines
        self._started_keys = {
            key for key in engines.store.list_recent_keys("roster/") if key.endswith(STARTED_KEY)
        }
        self._index = index
        self._light_registers = LightRegisterPoll(engines)
        self._earlier_results = earlier_results
        self._get_denying_names: Callable[[str], set[str]] = lru_cache(MAX_CACHED_PERIODS)(lambda _: set())
        """Per normalized name, the members that have listed no session. A retry does not ask them again."""
        engines.peer_requests.handlers[PeriodSessionsRequest] = self._answer_request

    async def restore_locks(
        self, version: RosterEngine, session_id: str, is_standing: bool = False, allow_repeat: bool = False
    ) -> None:
        """Lock the session's period for each session of another version that counts this member.

        A correction awaits no single neighbor, because its delay or rejection would keep the earlier input.
        """
        lifecycle = version.engine.lifecycle
        record = lifecycle.registry.unfinished.get(bytes.fromhex(session_id))
        if record is None or version.engine.chain.is_session_closed(record):
            return
        is_correction, is_checked_by_chain = record.has_input, self._is_checked_by_chain(version)
        sessions = await self._fetch_sessions(
            version,
            record.topic,
            record.period,
            verifies_reports=not is_correction,
            needs_replies=is_standing or not is_checked_by_chain,
            includes_refusals=is_standing,
        )
        counting_ids = {item.session_id for item in sessions if item.state == "counted"}
        counting_ids.update(self._list_counting_ids(version, record))
        if not (counting_ids or is_correction or is_checked_by_chain) and self._may_lack_earlier_inputs():
            counting_ids = await self._fetch_counting_ids(version, record)
        for counting_id in counting_ids:
            lifecycle.submissions.locks.restore_lock(
                SessionRecord(counting_id, 0, 0, record.topic, record.period, 0.0, None)
            )
        # An engine that is ready restores the locks of its running sessions itself.
        ready_versions = {item.roster.version for item in self._engines.versions if item.is_ready}
        for item in () if counting_ids else sessions:
            if self._may_count_previous_key(item) and not (
                is_correction
                or (allow_repeat and version.engine.owner.get_spec(session_id).mode == "exact")
                or (is_checked_by_chain and await self._lacks_light_input(item))
            ):
                raise ConflictError(
                    f"session {item.session_id.hex()} is open for the same topic and period under roster "
                    f"version {item.roster_version}, and may count an input of your previous node; "
                    "withdraw from it, or ask its organizer to close or cancel it"
                )
            is_unchecked = item.state == "running" and item.roster_version not in ready_versions
            if is_unchecked and not is_checked_by_chain:
                raise _create_lagging_error(item)
            if is_standing:
                self._check_withdrawal_known(item)
        for other_version in () if counting_ids or is_correction else self._engines.versions:
            if other_version is not version:
                other_version.engine.owner.restore_period_locks(record.compute_period_digest())

    def _is_checked_by_chain(self, version: RosterEngine) -> bool:
        """Whether the manifest drops a counted member anyway. The lookup then only spares it a vain input."""
        return not self._engines.lineage.summaries.list_missing_versions(version.roster.version)

    def _list_counting_ids(self, version: RosterEngine, record: SessionRecord) -> list[bytes]:
        """Return the period's sessions in earlier chains that have counted this member."""
        summaries, own_id = self._engines.lineage.summaries, compute_member_id(self._engines.own_name)
        sessions = summaries.iterate_sessions(record.compute_period_digest(), version.roster.version)
        return [item.session_id for summary, item in sessions if own_id in summary.list_counted_ids(item)]

    def _may_lack_earlier_inputs(self) -> bool:
        is_listed = self._engines.is_membership_unchecked or self.earlier_versions.list_neighbor_groups()
        return bool(is_listed) or self._may_lack_versions()

    async def _fetch_counting_ids(self, version: RosterEngine, record: SessionRecord) -> set[bytes]:
        """Ask every full member for a certified outcome of the period that counts this member."""
        normalized_name = normalize_session_name(record.topic, record.period)
        denying_names = self._get_denying_names(normalized_name)
        names = {member.name for member in self._engines.installed_rosters[-1].members}
        names -= denying_names | {self._engines.own_name}
        request = PeriodSessionsRequest(normalized_name)
        replies = await self._collect_replies(request, version.roster.version, [names], names)
        denying_names.update(name for name, reply in replies.items() if not reply)
        return {item.session_id for item in await self._verify_replies(replies, normalized_name)}

    def _is_withdrawn(self, session_id: bytes) -> bool:
        """Return whether this node has a committed withdrawal from the session."""
        for engine in self._engines.engines:
            if engine.lifecycle.registry.get_record(session_id) and engine.owner.is_withdrawn(
                session_id.hex()
            ):
                return engine.owner.get_status(session_id.hex()).input_state == "none"
        return False

    async def _lacks_light_input(self, session: PeriodSession) -> bool:
        roster = await self.earlier_versions.find_roster(session.roster_version)
        return await self._light_registers.is_register_empty(roster, session.session_id)

    def _may_count_previous_key(self, session: PeriodSession) -> bool:
        """Exempt a session that only the previous key can end, which could as well announce another one."""
        return (
            session.state == "open"
            and not session.is_closable_only_by_requester
            and session.roster_version < self._engines.installed_rosters[-1].version
            and self._find_running_version(session.roster_version) is None
            and not self._is_withdrawn(session.session_id)
        )

    def _check_withdrawal_known(self, session: PeriodSession) -> None:
        """Raise unless this node has `session`, without which it cannot check for a withdrawal."""
        if (version := self._find_running_version(session.roster_version)) is None:
            raise ConflictError(
                f"it is paused because this node does not run roster version {session.roster_version}, and "
                f"the input to session {session.session_id.hex()} of this topic and period may have been "
                "withdrawn; submit yourself to be counted"
            )
        _require_announcement(version, session)

    def _find_running_version(self, roster_version: int) -> RosterEngine | None:
        """A version that lists a replaced key does not count, since its disk lacks that key's requests."""
        versions = (item for item in self._engines.versions if not item.is_key_replaced)
        return next((item for item in versions if item.roster.version == roster_version), None)

    async def find_earlier_announcement(self, version: RosterEngine, spec: SessionSpec) -> str | None:
        """Return the session, unless refused, that this member has announced with `spec` before `version`."""
        other_versions = {item.roster.version: item for item in self._engines.versions if item is not version}
        if not other_versions:
            return None
        if session_id := _find_own_session(other_versions.values(), spec):
            return session_id
        for item in await self._fetch_sessions(version, spec.topic, spec.period):
            if item.roster_version in other_versions and item.state != "refused":
                _require_announcement(other_versions[item.roster_version], item)
        return _find_own_session(other_versions.values(), spec)  # It may have arrived meanwhile.

    async def has_unfetched_session(self, topic: str, period: str) -> bool:
        """Return whether an earlier version has a session of the period, which this node may lack."""
        current = self._engines.current
        return current is not None and bool(
            await self._fetch_sessions(current, topic, period, includes_refusals=True)
        )

    async def _fetch_sessions(
        self,
        version: RosterEngine,
        topic: str,
        period: str,
        verifies_reports: bool = False,
        needs_replies: bool = True,
        includes_refusals: bool = False,
    ) -> list[PeriodSession]:
        """Return the period's sessions in the other versions, or nothing if this node knows them all.

        Summaries omit refused sessions. `includes_refusals` also asks the remaining neighbors of summarized
        versions without an engine, but needs no reply of theirs.
        """
        normalized_name = normalize_session_name(topic, period)
        with suppress(*() if needs_replies else (UnavailableError,)):
            await self.earlier_versions.wait_for_first_attempt()
        period_digest = compute_period_digest(topic, period)
        may_lack_sessions = self._may_lack_sessions(
            version, normalized_name
        ) or self._is_listed_without_engine(period_digest)
        if not (may_lack_sessions or self._may_lack_versions()):
            return []
        summarized_versions = self._list_summarized_versions(period_digest) - {version.roster.version}
        former_groups = self.earlier_versions.list_neighbor_groups()
        earlier_groups = {
            key: group for key, group in former_groups.items() if key not in summarized_versions
        }
        groups = (former_groups if includes_refusals else earlier_groups) | {
            item.roster.version: item.list_live_neighbors()
            for item in self._engines.versions
            if item.roster.version not in summarized_versions
        }
        request = PeriodSessionsRequest(normalized_name)
        needs_every_reply = verifies_reports and (earlier_groups or self._may_lack_versions())
        awaited_names = groups[version.roster.version] if needs_every_reply else set()
        replies = await self._collect_replies(request, version.roster.version, groups.values(), awaited_names)
        sessions = _merge_replies(replies, groups.values())
        needs_proof = verifies_reports and not any(item.state == "counted" for item in sessions)
        if needs_proof and (verified := await self._verify_replies(replies, normalized_name)):
            return verified
        if not may_lack_sessions:
            latest_version = self._engines.installed_rosters[-1].version
            return [item for item in sessions if item.roster_version > latest_version]
        is_last_guard = verifies_reports and not self._is_checked_by_chain(version)
        required_counts = {version.roster.version: 2 * FAULT_BOUND + 1} | {
            number: min(len(group), 2 * FAULT_BOUND + 1)
            for number, group in earlier_groups.items()
            if len(group) > FAULT_BOUND or is_last_guard
        }
        for number, required_count in required_counts.items() if needs_replies else ():
            _require_replies(number, len(groups[number] & replies.keys()), required_count)
        sessions += self._list_summarized_sessions(period_digest, version.roster.version)
        return sessions + self._list_fetched_sessions(normalized_name)

    def _is_listed_without_engine(self, period_digest: bytes) -> bool:
        """Return whether the period has a session in a chain that lists this member, such as a light one."""
        store, own_id = self._engines.lineage.summaries, compute_member_id(self._engines.own_name)
        return any(
            self._find_running_version(summary.first_version) is None and own_id in summary.list_member_ids()
            for summary, _ in store.iterate_sessions(
                period_digest, self._engines.installed_rosters[-1].version
            )
        )

    def _list_summarized_versions(self, period_digest: bytes) -> set[int]:
        """Return the versions of the chains whose summary has no pending session of the period."""
        store = self._engines.lineage.summaries
        sessions = store.iterate_sessions(period_digest, self._engines.installed_rosters[-1].version)
        pending_versions = {summary.last_version for summary, item in sessions if item.counted is None}
        return {
            number
            for summary in store.summaries.values()
            if summary.last_version not in pending_versions
            for number in range(summary.first_version, summary.last_version + 1)
        }

    def _list_summarized_sessions(self, period_digest: bytes, own_version: int) -> list[PeriodSession]:
        """Return the period's results in the summaries of the other chains that list this member."""
        store, own_id = self._engines.lineage.summaries, compute_member_id(self._engines.own_name)
        sessions = store.iterate_sessions(period_digest, self._engines.installed_rosters[-1].version)
        return [
            PeriodSession(
                item.session_id,
                summary.first_version,
                "counted" if own_id in summary.list_counted_ids(item) else "not-counted",
            )
            for summary, item in sessions
            if item.counted is not None
            and summary.first_version != own_version
            and own_id in summary.list_member_ids()
        ]

    async def _verify_replies(
        self, replies: dict[str, list[PeriodSession]], normalized_name: str
    ) -> list[PeriodSession]:
        reports = await asyncio.gather(
            *(self._verify_reply(*item, normalized_name) for item in replies.items())
        )
        return list(filter(None, reports))

    async def _verify_reply(
        self, name: str, reply: list[PeriodSession], normalized_name: str
    ) -> PeriodSession | None:
        """Return a session that provably counts this member. Raise ConflictError if a later version may."""
        requests, latest = self._engines.peer_requests, self._engines.installed_rosters[-1]
        later_states = {item.state for item in reply if item.roster_version > latest.version}
        if later_states & {"running", "counted"} and await has_successor(requests, name, latest):
            raise ConflictError(
                f"{name} reports that a session of a later roster version may count you for this period; "
                f"install version {latest.version + 1} first"
            )
        item = next((item for item in reply if item.state == "counted"), None)
        roster = await self.earlier_versions.find_roster(item.roster_version, name) if item else None
        if item is None or roster is None:
            return None
        names = await fetch_counted_names(requests, name, roster, item.session_id, normalized_name)
        return item if self._engines.own_name in names else None

    def _list_fetched_sessions(self, normalized_name: str) -> list[PeriodSession]:
        """Return the period's results from `fetch-earlier`, of the versions that list this member."""
        running_versions = {item.roster.version for item in self._engines.versions}
        return [
            item
            for row in self._index.find_rows(SessionFilter(normalized_name=normalized_name))
            if row.roster_version not in running_versions
            and (item := self._describe_session(row, self._engines.own_name))
        ]

    def _may_lack_versions(self) -> bool:
        installed_keys = {get_key_prefix(roster) + STARTED_KEY for roster in self._engines.installed_rosters}
        return not self._started_keys <= installed_keys or has_lost_state(self._engines.store)

    def _may_lack_sessions(self, version: RosterEngine, normalized_name: str) -> bool:
        if not self.earlier_versions.is_complete or self.earlier_versions.list_neighbor_groups():
            return True
        return any(
            not item.is_ready
            or item.engine.owner.skipped_session_count
            or any(
                normalize_session_name(record.topic, record.period) == normalized_name
                for record in item.engine.lifecycle.registry.unfinished.values()
            )
            for item in self._engines.versions
            if item is not version
        )

    async def _collect_replies(
        self,
        request: PeriodSessionsRequest,
        own_version: int,
        groups: Collection[set[str]],
        awaited_names: set[str],
    ) -> dict[str, list[PeriodSession]]:
        """Wait for every neighbor, or until all but F of each group, and more than 2F, have answered.

        A session that too few of those report needs the other replies. Omit the sessions of `own_version`.
        Always wait for `awaited_names`, because a single one of them may know a session.
        """
        replies: dict[str, list[PeriodSession]] = {}

        async def ask_neighbor(name: str) -> None:
            data = await self._engines.peer_requests.send_request(name, request, REQUEST_TIMEOUT_SECONDS)
            with suppress(ProtocolViolationError):
                reply = decode_peer_data(data or b"", _reply_decoder, "session list")
                replies[name] = [item for item in reply if item.roster_version != own_version]

        def has_unattested_session() -> bool:
            attested_ids = {item.session_id for item in _merge_replies(replies, groups)}
            return any(item.session_id not in attested_ids for reply in replies.values() for item in reply)

        def is_complete(group: set[str]) -> bool:
            required_count = max(len(group) - FAULT_BOUND, 2 * FAULT_BOUND + 1)
            return len(group & replies.keys()) >= min(required_count, len(group))

        tasks = {asyncio.create_task(ask_neighbor(name)) for name in set[str]().union(*groups)}
        try:
            while tasks and (
                not all(map(is_complete, groups))
                or awaited_names - replies.keys()
                or has_unattested_session()
            ):
                _, tasks = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:
                task.cancel()
        return replies

    def _answer_request(self, name: str, request: PeriodSessionsRequest) -> bytes | None:
        if not self._engines.is_loaded:
            return None
        rows = self._index.find_rows(SessionFilter(normalized_name=request.normalized_name))
        try:
            return encode([item for row in rows if (item := self._describe_session(row, name))])
        except PeermeanError:
            return None  # An outcome is damaged.

    def _describe_session(self, row: SessionRow, requester_name: str) -> PeriodSession | None:
        version = self._find_running_version(row.roster_version)
        roster = version.roster if version else self._earlier_results.find_roster(row.roster_version)
        if roster is None or (roster.find_index(requester_name), roster.find_light_index(requester_name)) == (
            None,
            None,
        ):
            return None
        requester_index = roster.get_any_index(requester_name)
        if row.status == "refused":
            return PeriodSession(row.id, roster.version, "refused")
        if row.status == "open":
            record = version.engine.lifecycle.registry.get_record(row.id) if version else None
            needs_requester = bool(
                record and record.organizer == requester_index and record.closes_at is None
            )
            return PeriodSession(row.id, roster.version, "open", needs_requester)
        if row.status != "done":
            return PeriodSession(row.id, roster.version, "running")
        outcome = self._earlier_results.read_outcome(row.id.hex())
        if outcome is None and version is not None:
            outcome = version.engine.owner.get_outcome(row.id.hex())
        if outcome is None:
            raise UnavailableError(f"the outcome of session {row.id.hex()} is damaged")
        self._engines.transport.charge_bytes(requester_name, len(outcome))
        is_counted = requester_index in read_contributors(roster, outcome)
        return PeriodSession(row.id, roster.version, "counted" if is_counted else "not-counted")


def _find_own_session(versions: Iterable[RosterEngine], spec: SessionSpec) -> str | None:
    """Skip an open session to which the newest version forbids input, because it must be announced again."""
    for version in versions:
        engine = version.engine
        if record := engine.lifecycle.registry.find_own_session(engine.services.own_index, spec):
            with suppress(ConflictError):
                if not engine.chain.is_session_closed(record):
                    version.check_input_allowed(record.session_id.hex())
                return record.session_id.hex()
    return None


def _require_announcement(version: RosterEngine, session: PeriodSession) -> None:
    """Unless `version` has the announcement, fetch it ahead of the others and raise UnavailableError."""
    registry, services = version.engine.lifecycle.registry, version.engine.services
    if registry.get_record(session.session_id) is None:
        registry.attested_ids.add(session.session_id)
        for neighbor in services.neighbors:
            version.engine.lifecycle.downloader.send_request(neighbor, ForkRequest(session.session_id))
        raise _create_lagging_error(session)


def _require_replies(version: int, reply_count: int, required_count: int) -> None:
    if reply_count < required_count:
        raise UnavailableError(
            f"{reply_count} neighbors of roster version {version} have listed the period's sessions under "
            f"other versions, and this node needs {required_count}; retry"
        )


def _merge_replies(
    replies: dict[str, list[PeriodSession]], groups: Iterable[set[str]]
) -> list[PeriodSession]:
    return [
        item
        for group in groups
        for item in list_attested_sessions([replies[name] for name in group & replies.keys()])
    ]


def list_attested_sessions(replies: list[list[PeriodSession]]) -> list[PeriodSession]:
    """Return each session in the latest state that F + 1 of `replies` have reached."""
    reports: defaultdict[tuple[bytes, int], list[PeriodSession]] = defaultdict(list)
    for reply in replies:
        for key, item in {(item.session_id, item.roster_version): item for item in reply}.items():
            reports[key].append(item)
    sessions = []
    for key, items in reports.items():
        closed_counts = Counter(item for item in items if item.state != "open")
        final_items = [
            item for item, count in closed_counts.items() if count > FAULT_BOUND and item.state != "running"
        ]
        if final_items:
            sessions.append(final_items[0])
        elif closed_counts.total() > FAULT_BOUND:
            sessions.append(PeriodSession(*key, "running"))
        elif len(items) > FAULT_BOUND:
            flag_count = sum(item.is_closable_only_by_requester for item in items)
            sessions.append(PeriodSession(*key, "open", flag_count > FAULT_BOUND))
    return sessions


def _create_lagging_error(session: PeriodSession) -> UnavailableError:
    return UnavailableError(
        f"session {session.session_id.hex()} has the same topic and period under roster version "
        f"{session.roster_version}, with which this node has not caught up; retry"
    )
