"""Reports each stored result whose session the chain has ended again after a joint restore.

A disk that returns after the gap's confirmation can have such a result. A stored result never changes, so
this node then differs from the others until its disk is replaced.
"""

from collections.abc import Iterable, Iterator

from peermean.protocol.engine.engine import Engine
from peermean.protocol.lineage.succession import Gap
from peermean.protocol.sessions.registry import SessionRecord

MAX_NAMED_SESSION_COUNT = 5


class ForgottenResultMonitor:
    def __init__(self) -> None:
        self._skipped_results: dict[tuple[bytes, int], list[SessionRecord]] = {}
        """By roster ID and slot number, so that the records are scanned at most twice per gap."""

    def list_warnings(self, engines: Iterable[Engine]) -> list[str]:
        session_ids = [item.session_id.hex() for engine in engines for item in self._iterate_results(engine)]
        if not session_ids:
            return []
        names = ", ".join(session_ids[:MAX_NAMED_SESSION_COUNT])
        if (further_count := len(session_ids) - MAX_NAMED_SESSION_COUNT) > 0:
            names += f" and {further_count:,} more"
        return [
            f"the other members have lost this node's result of session {names} in a joint restore, and have "
            "ended that session again. Do not share this result, because its difference from a later one of "
            "the period can reveal an input. To get their outcome, keep a backup, and then restore one from "
            "after the joint restore or start on an empty disk"
        ]

    def _iterate_results(self, engine: Engine) -> Iterator[SessionRecord]:
        """The checkpoint omits the skipped slots, so another slot has consumed a session that it has."""
        if (gap := engine.chain.succession.gap) is None:
            return
        for record in self._list_skipped_results(engine, gap):
            if engine.chain.eligibility.is_sequence_consumed(record) and not (
                gap.is_recovered(record.organizer, record.sequence)
                or record.session_id in gap.finished_fork_ids
            ):
                yield record

    def _list_skipped_results(self, engine: Engine, gap: Gap) -> list[SessionRecord]:
        """An unconfirmed gap has ended none of its sessions again, but the earlier gaps may have."""
        stop_number = gap.slot_number if gap.is_confirmed else gap.first_skipped_number
        if (key := (engine.services.roster.roster_id, stop_number)) not in self._skipped_results:
            self._skipped_results[key] = [
                record
                for record in engine.lifecycle.registry.list_records()
                if record.refusal is None
                and record.slot_number is not None
                and record.slot_number < stop_number
                and gap.is_skipped(record.slot_number)
            ]
        return self._skipped_results[key]
