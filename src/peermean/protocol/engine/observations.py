"""Adds what the components observe of a member to each admitted session that is unfinished at that time.

A frame can concern several sessions or an unknown one. A member that is only slow or silent is never noted,
since an honest one can be that too.
"""

from collections import Counter

from peermean.protocol.chain.admitted_sessions import AdmittedSessions
from peermean.protocol.components.component import Component
from peermean.protocol.services import Services
from peermean.protocol.sessions.registry import Registry
from peermean.protocol.status import Observation

MAX_OBSERVATIONS_PER_MEMBER = 4
"""Per session and per round, so that one cheater neither displaces the others nor causes many writes."""
MAX_DESCRIPTION_LENGTH = 200


class ObservationRecorder(Component):
    def __init__(self, services: Services, registry: Registry, sessions: AdmittedSessions) -> None:
        super().__init__(services)
        self._registry = registry
        self._sessions = sessions
        self._recent: set[Observation] = set()
        """Those of this round."""
        self._recent_counts: Counter[int] = Counter()
        services.observation_listeners.append(self._record_observation)

    def handle_round(self) -> None:
        self._recent.clear()
        self._recent_counts.clear()

    def _record_observation(self, member: int, description: str) -> None:
        name = self.services.roster.all_members[member].name
        observation = Observation(name, description[:MAX_DESCRIPTION_LENGTH])
        if observation in self._recent or self._recent_counts[member] == MAX_OBSERVATIONS_PER_MEMBER:
            return
        self._recent.add(observation)
        self._recent_counts[member] += 1
        for record in filter(None, map(self._registry.unfinished.get, self._sessions.states)):
            known = [item for item in record.observations if item.member == name]
            if observation not in known and len(known) < MAX_OBSERVATIONS_PER_MEMBER:
                record.add_observations([observation])
                self._registry.save_record(record)
