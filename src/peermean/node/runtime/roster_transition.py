"""What a superseded roster version may still do, as decided by the newest installed one.

Honest nodes install a version at different times, so a node accepts every valid announcement of an older
version, and runs every slot. It only withholds its own input, and disconnects removed members. A session is
*late* if its announcement arrived after the node had installed the next version. The node records that order
at the installation, so no clock error changes it. No session is late for a version that the chain has
decided, because its seal refuses those.

| In the newest version                           | An older session gets new input                         |
|-------------------------------------------------|---------------------------------------------------------|
| The policy is stricter, or its organizer is out | Never                                                   |
| Its organizer has another key, or lost its role | Unless it is late, and no organizer's key endorses it   |
| Another member is out                           | If late, only from the owner, within the transition     |

`admission` keeps removed members connected while a session needs them, and for TRANSITION_SECONDS after that
or after their removal if they may lack an outcome. A removed organizer extends that only with the sessions
that were admitted in time, so not by announcing further ones.
"""

from collections.abc import Iterator, Sequence

from peermean.membership.roster import Roster
from peermean.protocol.engine.engine import Engine
from peermean.protocol.lineage.restrictions import create_restriction_error, find_restriction, format_hint
from peermean.protocol.sessions.registry import SessionRecord

TRANSITION_SECONDS = 7 * 86_400
SUPERSEDED_AT_KEY = "node/superseded-at"
_SET_BACK_AT_KEY = "node/set-back-at"
"""The clock readings that preceded every stored start of the transition, separated by spaces."""
_TIMELY_KEY = "node/timely-sessions"
"""The IDs of the sessions that were unfinished at the installation, separated by spaces."""
_CHECKED_KEY = "node/drained"
"""Present once the engine has been ready while superseded, so that its disk check needs no removed member."""
_IDLE_SINCE_KEY = "node/idle-since"
"""When the last session that needed the removed members ended. It is empty while there is one."""
_ENDORSEMENT_PREFIX = "node/endorsement/"
"""Per unfinished session, the signing key that has endorsed it."""


class RosterTransition:
    """`successor_installed_at` is the Unix time at which the version after that of `engine` was installed.

    It decides which sessions are late only if an earlier release `has_run_successor` and recorded no order.
    """

    def __init__(
        self,
        engine: Engine,
        latest_roster: Roster,
        successor_installed_at: float,
        has_run_successor: bool = True,
    ) -> None:
        self.latest_roster = latest_roster
        self._engine = engine
        self._host = engine.services.host
        self._roster = engine.services.roster
        self._registry = engine.lifecycle.registry
        self._removed_indexes = {
            index
            for index, member in enumerate(self._roster.members)
            if latest_roster.find_index(member.name) is None
        }
        # The first time stands, because a roster file that is copied again can have any time.
        stored_time = self._host.read(SUPERSEDED_AT_KEY)
        now_seconds = self._host.get_unix_seconds()
        self._superseded_at = float(stored_time) if stored_time else min(successor_installed_at, now_seconds)
        if not stored_time:
            self._host.write(SUPERSEDED_AT_KEY, repr(self._superseded_at).encode())
        if (timely_ids := self._host.read(_TIMELY_KEY)) is None:
            timely_ids = " ".join(
                session_id.hex()
                for session_id, record in self._registry.unfinished.items()
                if not has_run_successor or record.announced_at < successor_installed_at
            ).encode()
            self._host.write(_TIMELY_KEY, timely_ids)
        self._timely_ids = set(timely_ids.decode().split())
        lineage = engine.services.lineage
        next_version = lineage.find_next_chain_version(self._roster.version)
        self._has_decided_successor = bool(next_version and lineage.rosters[next_version].document.decision)

    @property
    def has_ended(self) -> bool:
        return self._host.get_unix_seconds() >= self._select_start_time() + TRANSITION_SECONDS

    def check_input_allowed(self, session_id: str, is_standing: bool) -> None:
        """Raise ConflictError if this node must give no new input to the session."""
        record = self._registry.unfinished.get(bytes.fromhex(session_id))
        if record is not None and (reason := self._find_restriction(record, is_standing)):
            raise create_restriction_error(session_id, self._roster, self.latest_roster, reason)

    def find_endorser(self, session_id: str) -> str | None:
        """Return the organizer of a late session, if it is one of the newest version with another key."""
        record = self._registry.unfinished.get(bytes.fromhex(session_id))
        if record is None or not self._lacks_endorsement(record):
            return None
        return self._roster.members[record.organizer].name if self._find_key(record.organizer) else None

    def record_endorsement(self, session_id: str) -> None:
        """It lasts while the newest version lists the endorsing key as an organizer's."""
        record = self._registry.unfinished.get(bytes.fromhex(session_id))
        if record is not None and (key := self._find_key(record.organizer)):
            self._host.write(_ENDORSEMENT_PREFIX + session_id, key)

    def can_endorse(self, session_id: str) -> bool:
        return any(
            key.hex() == session_id and record.is_owner_announcement
            for key, record in self._registry.unfinished.items()
        )

    def update_state(self) -> bool:
        """Record the progress, and return whether the version needs all of its members."""
        host, is_ready = self._host, self._engine.is_retired or self._engine.owner.is_ready
        if is_ready and host.read(_CHECKED_KEY) is None:
            host.write(_CHECKED_KEY, b"")
        for key in host.list_recent_keys(_ENDORSEMENT_PREFIX):
            if self._registry.is_finished(bytes.fromhex(key.removeprefix(_ENDORSEMENT_PREFIX))):
                host.delete_prefix(key)
        has_sessions = any(map(self._needs_all_members, self._registry.unfinished.values()))
        is_marked_busy = host.read(_IDLE_SINCE_KEY) == b""
        if has_sessions != is_marked_busy:
            host.write(_IDLE_SINCE_KEY, b"" if has_sessions else b"%d" % self._host.get_unix_seconds())
        return has_sessions or (host.read(_CHECKED_KEY) is None and not self.has_ended)

    @property
    def serves_removed_members(self) -> bool:
        """Whether a session needs them, or TRANSITION_SECONDS have not passed since that or their removal."""
        idle_since = self._host.read(_IDLE_SINCE_KEY)
        return (
            idle_since == b""
            or self._host.get_unix_seconds() < int(idle_since or 0) + TRANSITION_SECONDS
            or not self.has_ended
        )

    def list_lagging_neighbors(self, serving_rosters: Sequence[Roster] = ()) -> Iterator[str]:
        """Yield the names of the removed neighbors that may still lack an outcome.

        One that has reported a lag counts as long as one of `serving_rosters` lists it.
        """
        catch_up = self._engine.lifecycle.catch_up
        for index in self._removed_indexes.intersection(self._engine.services.neighbors):
            name = self._roster.members[index].name
            is_served = self.serves_removed_members or (
                index in catch_up.peer_inventories
                and any(roster.find_index(name) is not None for roster in serving_rosters)
            )
            if is_served and not catch_up.has_peer_caught_up(index):
                yield name

    def _find_restriction(self, record: SessionRecord, is_standing: bool) -> str | None:
        organizer_name, hint = self._roster.members[record.organizer].name, format_hint(self.latest_roster)
        if record.organizer not in self._removed_indexes and self._lacks_endorsement(record):
            return f"does not list {organizer_name} as an organizer with the key that announced it; {hint}"
        spec = self._registry.get_spec(record)
        if reason := find_restriction(self._roster, self.latest_roster, record.organizer, spec):
            return reason
        if self._removed_indexes and self._is_late(record):
            if self._is_after_transition(record):
                return f"has removed members that could read its result; {hint}"
            if is_standing:
                return "has removed members that could read its result; submit yourself if you accept that"
        return None

    def _needs_all_members(self, record: SessionRecord) -> bool:
        if self._is_after_transition(record):
            return False
        if record.organizer not in self._removed_indexes and not self._lacks_endorsement(record):
            return True
        is_late = self._is_late(record)
        if not is_late and self._engine.chain.sessions.find_session(record.session_id) is not None:
            return True
        # A node that installed later may have given its input to a late session, which must then end.
        return not self.has_ended and (not is_late or self._engine.chain.is_session_closed(record))

    def _lacks_endorsement(self, record: SessionRecord) -> bool:
        if not self._is_late(record) or self._is_authorized(record.organizer):
            return False
        endorsing_key = self._host.read(_ENDORSEMENT_PREFIX + record.session_id.hex())
        return endorsing_key is None or endorsing_key != self._find_key(record.organizer)

    def _is_late(self, record: SessionRecord) -> bool:
        return not self._has_decided_successor and record.session_id.hex() not in self._timely_ids

    def _is_after_transition(self, record: SessionRecord) -> bool:
        """A late session's time before the start is wrong, unless it is that of a skipped sequence number."""
        if not (self._is_late(record) and self.has_ended):
            return False
        delay_seconds = record.announced_at - self._select_start_time()
        return delay_seconds >= TRANSITION_SECONDS or (delay_seconds < 0 and not record.is_backfilled)

    def _select_start_time(self) -> float:
        """Return the latest stored start that has passed. If none has, store the current time as another.

        The clock is then slow, or was fast at the installation, so neither reading may replace the other.
        """
        now_seconds, stored = self._host.get_unix_seconds(), self._host.read(_SET_BACK_AT_KEY) or b""
        start_times = (self._superseded_at, *map(float, stored.split()))
        if past_times := [seconds for seconds in start_times if seconds <= now_seconds]:
            return max(past_times)
        self._host.write(_SET_BACK_AT_KEY, b"%b %r" % (stored, now_seconds))
        return now_seconds

    def _is_authorized(self, organizer: int) -> bool:
        return self._find_key(organizer) == self._roster.members[organizer].signing_key

    def _find_key(self, organizer: int) -> bytes | None:
        """Return the signing key of `organizer` in the newest version, if it is an organizer there."""
        roster = self.latest_roster
        index = roster.find_index(self._roster.members[organizer].name)
        return roster.members[index].signing_key if index is not None and index in roster.organizers else None
