"""Fetches the earlier versions in whose pending sessions a member with a replaced key may have an input.

A member whose first version continues a chain also fetches those up to the chain's start, to have an engine.
After a joint restore, a chain may await the member's signature although its summary has no pending session.
The neighbors then request it, and the member fetches that chain's versions too.

Each version is pinned by its successor's `previous_id`, but its proof is not. So one source sends all of
them, and they are installed only once each has been verified against its predecessor.
"""

from collections.abc import Callable, Sequence

from peermean.decoding import ProtocolViolationError
from peermean.errors import InvalidInputError
from peermean.membership.member import compute_member_id
from peermean.membership.roster import (
    Roster,
    RosterDocument,
    compute_roster_id,
    verify_document,
    verify_succession,
)
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.lineage.succession import starts_chain

TIMEOUT_ROUNDS = 5


class PredecessorFetcher:
    """`send_fetch(name, version, roster_id)` asks a member for a whole roster document."""

    def __init__(
        self, own_name: str, lineage: Lineage, send_fetch: Callable[[str, int, bytes], None]
    ) -> None:
        self.source_name: str | None = None
        self._own_id = compute_member_id(own_name)
        self._lineage = lineage
        self._send_fetch = send_fetch
        self._rosters: list[Roster] = []
        """The first installed version and the fetched ones, newest first."""
        self._attempt_count = self._silent_round_count = 0
        self._requested_versions: set[int] = set()

    def handle_signature_request(self, version: int) -> None:
        if 0 < version < self._lineage.first.version:
            self._requested_versions.add(version)

    def handle_round(self, source_names: Sequence[str]) -> None:
        self._silent_round_count += 1
        if self.source_name is not None and self._silent_round_count <= TIMEOUT_ROUNDS:
            self._send_request(self.source_name)  # The source drops those beyond its limit per round.
            return
        self.source_name, self._rosters = None, [self._lineage.first]
        if source_names and self._needs_predecessor():
            self._attempt_count += 1
            self._request_predecessor(source_names[self._attempt_count % len(source_names)])

    def add_document(self, name: str, document: RosterDocument) -> None:
        """Take the answer of `name`, which must be `source_name`. A repeated one is ignored."""
        if document.draft.version >= self._rosters[-1].version:
            return
        self.source_name = None
        try:
            if compute_roster_id(document) != self._rosters[-1].draft.previous_id:
                raise InvalidInputError("its successor names another one")
            verify_succession(roster := verify_document(document), self._rosters[-1])
            self._rosters.append(roster)
            if self._needs_predecessor():
                self._request_predecessor(name)
            elif not starts_chain(roster):
                raise InvalidInputError(f"version {roster.version} has sessions, but starts no chain")
            else:
                self._lineage.add_predecessors(self._rosters[:0:-1])
        except InvalidInputError as error:
            raise ProtocolViolationError(f"the earlier roster version is invalid: {error}") from error

    def _needs_predecessor(self) -> bool:
        return not (self._lineage.chains or starts_chain(self._rosters[-1])) or any(
            summary.first_version < self._rosters[-1].version
            and (summary.pending_ids or summary.first_version in self._requested_versions)
            and self._own_id in summary.list_member_ids()
            for summary in self._lineage.summaries.summaries.values()
        )

    def _request_predecessor(self, name: str) -> None:
        self.source_name, self._silent_round_count = name, 0
        self._send_request(name)

    def _send_request(self, name: str) -> None:
        self._send_fetch(name, self._rosters[-1].version - 1, self._rosters[-1].draft.previous_id)
