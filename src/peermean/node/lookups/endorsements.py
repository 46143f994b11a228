"""Lets an organizer with a new key confirm a session that its earlier key has announced.

A node that was down, or has lost its disk, cannot tell such a session from one that a stolen key has
announced since. The link to the organizer proves the new key, which could announce the same session again.
"""

from peermean.node.runtime.engines import EngineGroup, RosterEngine
from peermean.node.runtime.peer_requests import EndorsementRequest

REQUEST_TIMEOUT_SECONDS = 5.0


class Endorsements:
    def __init__(self, engines: EngineGroup) -> None:
        self._engines = engines
        engines.peer_requests.handlers[EndorsementRequest] = self._answer_request

    async def request_endorsement(self, version: RosterEngine, session_id: str) -> None:
        """Ask the session's organizer, if only its change of key keeps this node from giving input."""
        if (transition := version.transition) and (name := transition.find_endorser(session_id)):
            request = EndorsementRequest(session_id)
            if await self._engines.peer_requests.send_request(name, request, REQUEST_TIMEOUT_SECONDS):
                transition.record_endorsement(session_id)

    def _answer_request(self, _name: str, request: EndorsementRequest) -> bytes | None:
        transitions = filter(None, (version.transition for version in self._engines.versions))
        return b"1" if any(item.can_endorse(request.session_id) for item in transitions) else None
