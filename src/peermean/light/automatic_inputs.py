"""A light member's side of standing submissions and of the answers to later passes. Only its app makes them.

Its commands also use this class, which records what each manual request means for the automatic ones.
"""

import contextlib
from collections.abc import Container

from peermean.api.documents import SessionInfo
from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError, NotFoundError
from peermean.files.costs.submissions import ParsedFile
from peermean.light.earlier_results import EarlierResultSessions
from peermean.light.process import LightProcess
from peermean.light.state_copies import read_store_id
from peermean.light.store import COMPLETE_KEY
from peermean.owner.automation.export_store import ExportStore
from peermean.owner.automation.sessions import AutomaticInput
from peermean.owner.automation.standing_notices import NoticeStore, describe_changes
from peermean.owner.consent import ConsentStore
from peermean.protocol.sessions.exposure import StandingRequest
from peermean.session_rows import SessionFilter
from peermean.statistics.names import normalize_name, normalize_session_name
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission

_CONFIRMED_TOPIC_PREFIX = "light/confirmed-topic/"
"""The value is the ID that the store had at the owner's latest submission to the topic."""


class AutomaticLightSessions(EarlierResultSessions):
    """It implements `AutomaticSessions`."""

    def __init__(self, process: LightProcess) -> None:
        super().__init__(process)
        self.standing_notices = NoticeStore(self._store)
        self.exports = ExportStore(self._store)
        self._consent = ConsentStore(self._store, self._find_withdrawn_session)
        self.manual_request_listeners.append(self._record_manual_request)
        self.commit_listeners.append(lambda key: self._consent.revoke_withdrawal(key, self.get_spec(key)))

    def list_unfinished_sessions(self) -> list[SessionInfo]:
        unfinished = [key for key, info in self._listed.items() if not info.is_final]
        return [self.get_session(key) for key in unfinished if key in self._session_rosters]

    def list_inputs_without_origin(self, topics: Container[str]) -> list[str]:
        """No release has made an automatic input of a light member without recording that."""
        return []

    def accepts_automatic_input(self, session_id: str) -> bool:
        engine, record = self._find_record(session_id)
        return engine.submissions.accepts_automatic_input(record)

    def is_session_open(self, session_id: str) -> bool:
        return self.get_session(session_id).status == "open"

    def is_withdrawn(self, session_id: str) -> bool:
        engine, record = self._find_record(session_id)
        return engine.submissions.is_withdrawn(record)

    def has_automatic_call(self, session_id: str) -> bool:
        engine, record = self._find_record(session_id)
        return engine.inputs.find_automatic_savepoint(record.session_id) is not None

    async def request_endorsement(self, session_id: str) -> None:
        await self._check_state_copies()

    def select_standing_terms(self, session_id: str, checks_period_format: bool) -> SessionSpec:
        spec = self.get_spec(session_id)
        self._check_not_withdrawn(session_id, spec)
        approved = self._consent.select_approved_terms(session_id, self.get_spec)
        if checks_period_format:
            self._consent.check_period_format(spec, self.get_spec)
        return approved

    async def submit_automatic_input(self, session_id: str, automatic: AutomaticInput) -> None:
        spec = self.get_spec(session_id)
        parsed, standing, unapproved_count = automatic.project_input(spec)
        receipt = await self._store_automatic_input(
            session_id, parsed, standing, lambda: self._check_not_withdrawn(session_id, spec)
        )
        automatic.on_stored(parsed.submission)
        unfinished_ids = {session.id for session in self.list_unfinished_sessions()}
        notice = describe_changes(receipt, unapproved_count)
        self.standing_notices.save_notice(spec.topic, session_id, notice, unfinished_ids)
        await self.wait_until_durable()

    async def submit_pass_answer(
        self, session_id: str, answer: Submission, standing: StandingRequest
    ) -> None:
        later_pass = self.get_spec(session_id).later_pass
        topic = self.get_spec(later_pass.first_session if later_pass else session_id).topic
        await self._store_automatic_input(
            session_id, ParsedFile(answer), standing, lambda: self._check_topic_confirmed(topic)
        )
        await self.wait_until_durable()

    def _record_manual_request(self, session_id: str, has_input: bool) -> None:
        spec = self.get_spec(session_id)
        self.standing_notices.delete_notice(spec.topic, session_id)
        if not has_input:
            self._consent.record_withdrawal(session_id, spec)
            return
        self.exports.mark_overridden(session_id)
        self._consent.approve_terms(session_id, spec)
        self._consent.prepare_revocation(session_id, spec)
        self._store.write(_get_topic_key(spec.topic), read_store_id(self._store))

    def _check_topic_confirmed(self, topic: str) -> None:
        """The store gets a new ID whenever it notices a copy, which may have withdrawals and approvals."""
        is_confirmed = self._store.read(_get_topic_key(topic)) == read_store_id(self._store)
        if not (is_confirmed or self._store.read(COMPLETE_KEY)):
            raise ConflictError(
                "it is paused because this member's directory was restored, or a copy of it was in use; "
                f"submit to a session of topic {topic!r} yourself, which resumes it"
            )

    def _check_not_withdrawn(self, session_id: str, spec: SessionSpec) -> None:
        """Raise ConflictError if the owner has withdrawn from the period, or another copy may have."""
        self._check_topic_confirmed(spec.topic)
        self._consent.check_not_withdrawn(spec)
        query = SessionFilter(normalized_name=normalize_session_name(spec.topic, spec.period))
        other_ids = {row.id.hex() for row in self.find_rows(query)} - {session_id}
        if other_ids and not self._store.read(COMPLETE_KEY):
            raise ConflictError(
                f"it is paused because this member's directory may lack your withdrawal from session "
                f"{min(other_ids)} of this topic and period; submit yourself to be counted"
            )

    def _find_withdrawn_session(self, normalized_name: str) -> str | None:
        for row in self.find_rows(SessionFilter(normalized_name=normalized_name)):
            with contextlib.suppress(NotFoundError):
                if self.is_withdrawn(row.id.hex()):
                    return row.id.hex()
        return None


def _get_topic_key(topic: str) -> str:
    return _CONFIRMED_TOPIC_PREFIX + compute_digest("topic", normalize_name(topic))[:16].hex()
