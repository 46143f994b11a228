"""The certified roster versions that one member has, and its chains. All of its engines share one object."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple, Protocol

from peermean.crypto.signatures import verify_signature
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.lineage.signers import Signers, compute_signers
from peermean.protocol.lineage.succession import starts_chain
from peermean.protocol.lineage.summaries import SummaryStore
from peermean.statistics.spec import SessionSpec

MAX_CANDIDATE_COUNT = 4
"""Each needs the approval of a quorum, which honest members give to one draft per version."""


class ClosedSession(NamedTuple):
    """A session that has a snapshot of every shard, and no manifest yet."""

    session_id: bytes
    period_digest: bytes
    repeater_ids: frozenset[bytes]
    """The members whose input allows a repeat."""


class LinkedChain(Protocol):
    """What a chain needs of the member's other chains."""

    @property
    def is_retired(self) -> bool:
        """Whether the chain is sealed, and this member has the outcome of each of its sessions."""

    @property
    def is_about_to_seal(self) -> bool: ...

    @property
    def has_gap(self) -> bool: ...

    @property
    def lacks_own_announcement(self) -> bool:
        """Whether any neighbor has reported more of this member's announcements. A cheater can claim that."""

    @property
    def needs_restart(self) -> bool:
        """Whether a witness has shown a later record of this member, so that the chain drops frames."""

    def request_renewal(self) -> None:
        """Have the chain sealed after a gap or a change of light members. Call it before an announcement."""

    def queue_update(self) -> None: ...

    def list_closed_sessions(self) -> list[ClosedSession]: ...

    def list_missing_signers(self) -> list[int]:
        """Return the members that have yet to confirm that the chain's sessions have no result."""

    def has_period(self, period_digest: bytes) -> bool:
        """Return whether this member knows a session of that topic and period in the chain."""

    def find_counted_ids(self, session_id: bytes) -> frozenset[bytes] | None:
        """Return the members that the session has counted, or None until this member knows its end."""

    def has_announced(self, spec: SessionSpec, ignores_deadline: bool) -> bool:
        """Return whether this member has a session with `spec` in the chain, unless refused or cancelled."""

    def repeat_announcement(self, spec: SessionSpec) -> bool:
        """Announce an overtaken session in this chain, unless that is forbidden. Return False to retry."""


class Lineage:
    """`store_roster` makes a verified neighbor of the installed versions durable.

    `identity` has the member's newest keys.
    """

    def __init__(
        self, identity: Identity, store_roster: Callable[[Roster], None], rosters: Iterable[Roster] = ()
    ) -> None:
        self.rosters: dict[int, Roster] = {}
        """By version, oldest first."""
        self.chains: dict[int, LinkedChain] = {}
        """By first version, oldest first."""
        self.candidates: dict[bytes, Roster] = {}
        """By ID, the approved files that succeed `latest`. Another member has installed each."""
        self.sealed_ids: set[bytes] = set()
        """The IDs of the versions that a seal names."""
        self.summaries = SummaryStore()
        self.listeners: list[Callable[[], None]] = []
        """Called when `rosters`, `candidates` or `sealed_ids` has changed."""
        self.starts_engines = False
        """Whether an added version gets its engine. A single engine cannot renew its chain."""
        self.read_earlier_result: Callable[[bytes], bytes | None] = lambda _: None
        """Returns a session's outcome from `fetch-earlier`, which no engine has. A node replaces it."""
        self._identity = identity
        self._store_roster = store_roster
        self._chain_versions: list[int] = []
        self._signers: dict[bytes, Signers] = {}
        """A cache, by the ID of the sessions' roster version."""
        self.set_rosters(rosters)

    @property
    def first(self) -> Roster:
        return next(iter(self.rosters.values()))

    @property
    def latest(self) -> Roster:
        return next(reversed(self.rosters.values()))

    def set_rosters(self, rosters: Iterable[Roster]) -> None:
        """Take the verified, consecutive `rosters`, oldest first."""
        by_version = {roster.version: roster for roster in rosters}
        if by_version != self.rosters:
            self.rosters = by_version
            self._signers.clear()
            self._chain_versions = [version for version, item in by_version.items() if starts_chain(item)]
            self.candidates = {
                key: item for key, item in self.candidates.items() if item.version > self.latest.version
            }
            self._notify_listeners()

    def add_roster(self, roster: Roster) -> None:
        """Install the verified `roster` if it succeeds `latest`."""
        if roster.draft.previous_id == self.latest.roster_id:
            self._store_roster(roster)
            self.set_rosters([*self.rosters.values(), roster])

    def add_predecessors(self, rosters: Sequence[Roster]) -> None:
        """Install the verified, consecutive `rosters` if the last one precedes `first`."""
        if rosters[-1].roster_id == self.first.draft.previous_id:
            for roster in reversed(rosters):
                self._store_roster(roster)
            self.set_rosters([*rosters, *self.rosters.values()])

    def add_candidate(self, roster: Roster) -> None:
        """Keep the verified file `roster`, which succeeds `latest`, until a chain decides on it."""
        if roster.roster_id in self.sealed_ids:
            self.add_roster(roster)
        elif roster.roster_id not in self.candidates and len(self.candidates) < MAX_CANDIDATE_COUNT:
            self.candidates[roster.roster_id] = roster
            self._notify_listeners()

    def handle_seal(self, roster_id: bytes) -> None:
        if roster_id not in self.sealed_ids:
            self.sealed_ids.add(roster_id)
            if candidate := self.candidates.get(roster_id):
                self.add_roster(candidate)

    def find_signing_key(self, roster: Roster, member: int, key_generation: int) -> bytes | None:
        """Return a key with which `member` writes to the sessions of `roster`.

        Generation 0 is the key that `roster` lists. Any other is the number of the later version that has
        introduced a key, so it also orders the keys of roster format 1.
        """
        if key_generation == 0:
            return roster.members[member].signing_key
        if key_generation <= roster.version:
            return None
        name = roster.members[member].name
        key = self._find_listed_key(key_generation, name)
        return key if key != self._find_listed_key(key_generation - 1, name) else None

    def list_later_keys(self, roster: Roster, member: int) -> dict[int, bytes]:
        """Return the keys of `member` after that in `roster`, by generation."""
        versions = range(roster.version + 1, self.latest.version + 1)
        keys = {version: self.find_signing_key(roster, member, version) for version in versions}
        return {version: key for version, key in keys.items() if key is not None}

    def verify_any_key(self, roster: Roster, member: int, statement: bytes, signature: bytes) -> bool:
        """Return whether `member` has signed with its key in `roster`, or with a later one if it is full."""
        if verify_signature(roster.all_members[member].signing_key, statement, signature):
            return True
        later_keys = () if roster.is_light(member) else self.list_later_keys(roster, member).values()
        return any(verify_signature(key, statement, signature) for key in later_keys)

    def is_key_replaced(self, roster: Roster, member: int, statement: bytes, signature: bytes) -> bool:
        """Return whether the verified `signature` of `member` is by another key than its newest one."""
        later_keys = list(self.list_later_keys(roster, member).values())
        return bool(later_keys) and not verify_signature(later_keys[-1], statement, signature)

    def select_writer(self, roster: Roster, identity: Identity) -> tuple[Identity, int]:
        """Return the member's newest keys for the sessions of `roster`, and their generation."""
        for generation, key in reversed(
            self.list_later_keys(roster, roster.get_index(identity.name)).items()
        ):
            if key == self._identity.signing_key:
                return self._identity, generation
        return identity, 0

    def find_signers(self, roster: Roster) -> Signers:
        """Return whom the sessions of `roster` await as of `latest`."""
        if roster.roster_id not in self._signers:
            self._signers[roster.roster_id] = compute_signers(
                roster, self.iterate_later_rosters(roster.version)
            )
        return self._signers[roster.roster_id]

    def find_own_identity(self, signing_key: bytes) -> Identity | None:
        """Return this member's current or retired identity that has `signing_key`."""
        return self._identity.find_identity(signing_key)

    def is_retired(self, version: int) -> bool:
        return version in self.chains and self.chains[version].is_retired

    def find_next_chain_version(self, version: int) -> int | None:
        """Return the first installed version after `version` that starts a chain."""
        return next((item for item in self._chain_versions if item > version), None)

    def iterate_later_rosters(self, version: int) -> Iterator[Roster]:
        return (roster for roster in self.rosters.values() if roster.version > version)

    def iterate_later_chains(self, version: int) -> Iterator[tuple[int, LinkedChain]]:
        return (item for item in self.chains.items() if item[0] > version)

    def request_renewal(self) -> None:
        for chain in list(self.chains.values())[-1:]:
            chain.request_renewal()

    def update_chains(self) -> None:
        for chain in self.chains.values():
            if not chain.is_retired:
                chain.queue_update()

    def _find_listed_key(self, version: int, name: str) -> bytes | None:
        if (roster := self.rosters.get(version)) is None:
            return None
        if (index := roster.find_index(name)) is not None:
            return roster.members[index].signing_key
        return next((item.signing_key for item in roster.draft.suspended if item.name == name), None)

    def _notify_listeners(self) -> None:
        self.update_chains()
        for listener in self.listeners:
            listener()
