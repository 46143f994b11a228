"""Spreads roster versions, also to a member that was off through several. It addresses members by name.

| The next version             | A member installs it                                                  |
|------------------------------|-----------------------------------------------------------------------|
| Decided by the chain         | At once, since the decision is its proof                              |
| A file, approved by a quorum | Once a seal names it, or F + 1 members of one neighborhood have it    |

Until then a file is only a candidate, which coordinators propose. Otherwise whoever holds an abandoned file
could send it while the chain decides another amendment, and split the alliance.
"""

from collections import Counter
from collections.abc import Callable
from typing import Annotated

import msgspec

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.errors import InvalidInputError
from peermean.membership.amendments import apply_decision
from peermean.membership.decisions import RosterDecision
from peermean.membership.roster import (
    FAULT_BOUND,
    Roster,
    RosterDocument,
    verify_document,
    verify_succession,
)
from peermean.protocol.core.frames import encode
from peermean.protocol.core.timeouts import (
    IDLE_ROUND_SECONDS,
    INVENTORY_INTERVAL_SECONDS,
    QUIET_INTERVAL_FACTOR,
)
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.lineage.predecessors import PredecessorFetcher

ROSTER_EXCHANGE_TAG = b"rost"
"""In place of a roster version's tag, on a batch of these frames."""
STATUS_INTERVAL_ROUNDS = round(INVENTORY_INTERVAL_SECONDS / IDLE_ROUND_SECONDS)
REQUEST_TIMEOUT_ROUNDS = 2
MAX_REPLIES_PER_ROUND = 32
"""Per peer."""

_RosterId = Annotated[bytes, msgspec.Meta(max_length=DIGEST_SIZE)]


class RosterStatus(msgspec.Struct, array_like=True, frozen=True, tag=0):
    """The sender's newest version."""

    version: int
    roster_id: _RosterId
    needs_reply: bool


class RosterOffer(msgspec.Struct, array_like=True, frozen=True, tag=1):
    previous_id: _RosterId
    roster_id: _RosterId
    is_installed: bool


class RosterFetch(msgspec.Struct, array_like=True, frozen=True, tag=2):
    version: int
    roster_id: _RosterId
    needs_document: bool = False
    """Whether the sender lacks the predecessor, to which a decision would apply."""


class RosterProof(msgspec.Struct, array_like=True, frozen=True, tag=3):
    proof: RosterDecision | RosterDocument


class SignatureRequest(msgspec.Struct, array_like=True, frozen=True, tag=4):
    """The chain that starts with `version` awaits the receiver, whose key a later version has changed."""

    version: int


_Frame = RosterStatus | RosterOffer | RosterFetch | RosterProof | SignatureRequest
_frame_decoder: msgspec.msgpack.Decoder[_Frame] = msgspec.msgpack.Decoder(_Frame)


class RosterExchange:
    """The environment calls `handle_round` every `IDLE_ROUND_SECONDS`, and passes the members' frames."""

    def __init__(self, own_name: str, lineage: Lineage, send_frame: Callable[[str, bytes], None]) -> None:
        self._own_name = own_name
        self._lineage = lineage
        self._send_frame = send_frame
        self._latest_id = b""
        self._neighbor_names: list[str] = []
        self._statuses: dict[str, RosterStatus] = {}
        self._offers: dict[str, RosterOffer] = {}
        """Those of a successor of the newest version. A source is removed when it is asked."""
        self._installed_ids: dict[str, bytes] = {}
        """Per member, the successor that it has installed."""
        self._awaited_names: set[str] = set()
        self._requested_at_round = self._round_count = 0
        self._reply_counts: Counter[str] = Counter()
        self._prompted_names: set[str] = set()
        self._predecessors = PredecessorFetcher(own_name, lineage, self._request_document)
        lineage.listeners.append(self._handle_change)

    @property
    def is_stale(self) -> bool:
        """Whether an honest member has a later version, or another one with the same number."""
        latest = self._lineage.latest
        return self._includes_honest_member(
            [
                name
                for name, status in self._statuses.items()
                if status.version >= latest.version and status.roster_id != latest.roster_id
            ]
        )

    def handle_round(self) -> None:
        self._round_count += 1
        self._reply_counts.clear()
        self._prompted_names.clear()
        if self._round_count - self._requested_at_round > REQUEST_TIMEOUT_ROUNDS:
            self._awaited_names.clear()
            self._request_roster()
        self._predecessors.handle_round([name for name in self._neighbor_names if name in self._statuses])
        self._request_signatures()
        is_due = self._round_count % STATUS_INTERVAL_ROUNDS == 1
        if is_due or self.is_stale:
            includes_current = self._round_count % (QUIET_INTERVAL_FACTOR * STATUS_INTERVAL_ROUNDS) == 1
            for name in self._neighbor_names:
                if includes_current or self.is_stale or not self._is_known_current(name):
                    self._send_status(name)
        if (
            is_due
            and self._round_count > 1
            and len(self._statuses.keys() & self._neighbor_names) <= FAULT_BOUND
        ):
            members = self._lineage.latest.members  # The neighbors may all have left.
            self._send_status(members[self._round_count // STATUS_INTERVAL_ROUNDS % len(members)].name)

    def handle_link_loss(self, name: str) -> None:
        if self._statuses.pop(name, None) is not None and name in self._neighbor_names:
            self._send_status(name)

    def handle_unknown_version(self, name: str) -> None:
        """Call it when a frame of `name` belongs to a version that this member does not run."""
        if name not in self._prompted_names:
            self._prompted_names.add(name)
            self._send_status(name)

    def receive_frame(self, name: str, data: bytes) -> None:
        frame = decode_peer_data(data, _frame_decoder, "roster frame")
        if isinstance(frame, RosterStatus):
            self._handle_status(name, frame)
        elif isinstance(frame, RosterOffer):
            self._handle_offer(name, frame)
        elif isinstance(frame, RosterFetch):
            self._handle_fetch(name, frame)
        elif isinstance(frame, SignatureRequest):
            self._predecessors.handle_signature_request(frame.version)
        elif (
            isinstance(frame.proof, RosterDocument)
            and frame.proof.draft.version < self._lineage.first.version
        ):
            if name == self._predecessors.source_name:
                self._predecessors.add_document(name, frame.proof)
        elif name in self._awaited_names:
            self._awaited_names.remove(name)
            try:
                self._add_proof(frame.proof)
            finally:
                self._request_roster()

    def _handle_change(self) -> None:
        """Offer a new version to the neighbors of its predecessor, and ask them for the next."""
        lineage, latest = self._lineage, self._lineage.latest
        if latest.roster_id != self._latest_id:
            self._latest_id = latest.roster_id
            for table in self._offers, self._installed_ids, self._awaited_names:
                table.clear()
            earlier_names, self._neighbor_names = self._neighbor_names, self._list_neighbor_names()
            ahead_names = [name for name, item in self._statuses.items() if item.version > latest.version]
            for name in earlier_names:
                self._send_offer(name, latest, is_installed=True)
            names = dict.fromkeys([*earlier_names, *self._neighbor_names, *ahead_names])
            for name in names if self._round_count else ():
                self._send_status(name)
        for candidate in lineage.candidates.values():
            for name in self._neighbor_names:
                self._send_offer(name, candidate, is_installed=False)

    def _request_signatures(self) -> None:
        """A member with a replaced key may lack the chain's version, and then drops the chain's frames."""
        lineage = self._lineage
        for version, chain in lineage.chains.items():
            for member in chain.list_missing_signers():
                roster = lineage.rosters[version]
                name, neighbors = roster.members[member].name, roster.neighbors[member]
                is_neighbor = name in self._neighbor_names or roster.find_index(self._own_name) in neighbors
                if is_neighbor and lineage.list_later_keys(roster, member):
                    self._send_frame(name, encode(SignatureRequest(version)))

    def _is_known_current(self, name: str) -> bool:
        """Return whether `name` has reported the newest version, and no later one is on offer."""
        status, lineage = self._statuses.get(name), self._lineage
        has_successor = lineage.candidates or self._offers or self._installed_ids
        return status is not None and status.roster_id == lineage.latest.roster_id and not has_successor

    def _list_neighbor_names(self) -> list[str]:
        """A removed member keeps those of its last version, to learn keys, expulsions and its return."""
        for roster in reversed(self._lineage.rosters.values()):
            if (index := roster.find_index(self._own_name)) is not None:
                return [roster.members[peer].name for peer in roster.neighbors[index]]
        return []

    def _send_status(self, name: str) -> None:
        if name != self._own_name:
            latest, needs_reply = self._lineage.latest, name not in self._statuses
            self._send_frame(name, encode(RosterStatus(latest.version, latest.roster_id, needs_reply)))

    def _send_offer(self, name: str, roster: Roster, is_installed: bool) -> None:
        self._send_frame(name, encode(RosterOffer(roster.draft.previous_id, roster.roster_id, is_installed)))

    def _handle_status(self, name: str, status: RosterStatus) -> None:
        self._statuses[name] = status
        lineage = self._lineage
        if successor := lineage.rosters.get(status.version + 1):
            self._send_offer(name, successor, is_installed=True)
        elif status.version == lineage.latest.version:
            for candidate in lineage.candidates.values():
                self._send_offer(name, candidate, is_installed=False)
        if status.needs_reply or status.version > lineage.latest.version:
            self._send_status(name)

    def _handle_offer(self, name: str, offer: RosterOffer) -> None:
        if offer.previous_id == self._latest_id:
            self._offers[name] = offer
            if offer.is_installed:
                self._installed_ids[name] = offer.roster_id
            self._install_attested_candidate()
            self._request_roster()

    def _request_roster(self) -> None:
        """Ask the source that has waited longest, so that false offers cannot hide a true one."""
        lineage = self._lineage
        name = next(
            (key for key, item in self._offers.items() if item.roster_id not in lineage.candidates), None
        )
        if name is not None and not self._awaited_names:
            self._awaited_names.add(name)
            self._requested_at_round = self._round_count
            fetch = RosterFetch(lineage.latest.version + 1, self._offers.pop(name).roster_id)
            self._send_frame(name, encode(fetch))

    def _request_document(self, name: str, version: int, roster_id: bytes) -> None:
        self._send_frame(name, encode(RosterFetch(version, roster_id, needs_document=True)))

    def _handle_fetch(self, name: str, fetch: RosterFetch) -> None:
        """A member gets no version from before its own first one, which the policy may withhold."""
        lineage = self._lineage
        roster = lineage.candidates.get(fetch.roster_id) or lineage.rosters.get(fetch.version)
        self._reply_counts[name] += 1
        if roster is not None and self._reply_counts[name] <= MAX_REPLIES_PER_ROUND:
            earlier_rosters = (item for item in lineage.rosters.values() if item.version <= roster.version)
            if any(item.find_index(name) is not None for item in earlier_rosters):
                decision = None if fetch.needs_document else roster.document.decision
                self._send_frame(name, encode(RosterProof(decision or roster.document)))

    def _add_proof(self, proof: RosterDecision | RosterDocument) -> None:
        lineage = self._lineage
        try:
            if isinstance(proof, RosterDecision):
                roster = apply_decision(lineage.latest, proof)
            else:
                # The approvals come first, since each of a cheater's member records would cost a pairing.
                if len(proof.approvers) < lineage.latest.quorum or not lineage.latest.verify_approval(
                    proof.draft, proof.approvers, proof.approval_signature
                ):
                    raise InvalidInputError("no quorum has approved it")
                verify_succession(lineage.latest, roster := verify_document(proof))
        except InvalidInputError as error:
            raise ProtocolViolationError(f"the offered roster version is invalid: {error}") from error
        if roster.document.decision:
            lineage.add_roster(roster)
        else:
            lineage.add_candidate(roster)
            self._install_attested_candidate()

    def _install_attested_candidate(self) -> None:
        for roster_id, candidate in list(self._lineage.candidates.items()):
            if self._includes_honest_member(
                [key for key, item in self._installed_ids.items() if item == roster_id]
            ):
                self._lineage.add_roster(candidate)

    def _includes_honest_member(self, names: list[str]) -> bool:
        """Return whether more than F of `names` have a common neighbor in the newest version."""
        if len(names) <= FAULT_BOUND:
            return False
        roster = self._lineage.latest
        indexes = (index for index in map(roster.find_index, names) if index is not None)
        counts = Counter(neighbor for index in indexes for neighbor in roster.neighbors[index])
        return max(counts.values(), default=0) > FAULT_BOUND
