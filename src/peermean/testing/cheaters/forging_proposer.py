"""As a proposer, adds a finished, open, repeated or unknown session, or replaces the histories.

Defense: every voter checks the composition against its checkpoint, closes and histories, so the slot decides
a retry. A member waits only for a bounded time for an announcement or a history.
"""

import msgspec
from msgspec.structs import replace

from peermean.protocol.core.participant import Participant
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.context import InstanceContext
from peermean.protocol.phases.composition.messages import Composition
from peermean.protocol.phases.composition.phase import CompositionExchange
from peermean.protocol.sessions.history import HISTORY_PREFIX, HistoryRecord, compute_summary_digest
from peermean.protocol.sessions.registry import Registry
from peermean.testing.cheaters._leadership import create_generator, create_proposing_slot_class

UNKNOWN_ID = bytes(32)


class _Exchange(CompositionExchange):
    context: InstanceContext

    def propose_composition(self, view: int, composition: Composition) -> None:
        context, generator = self.context, create_generator(self.context)
        records = Registry(context.roster, context._services.host).list_records()
        forged_id = generator.choice([b"", UNKNOWN_ID, *(record.session_id for record in records)])
        # A history with its true digest passes the voters' first check.
        sources = [Participant(b"", b""), *composition.participants]
        digests = (self._read_summary_digest(forged_id),) if forged_id else ()
        participants = tuple(Participant(item, forged_id, (), digests) for item in composition.session_ids)
        if generator.random() < 0.7 or participants == composition.participants:
            participants = (
                *composition.participants,
                replace(generator.choice(sources), session_id=forged_id),
            )
        super().propose_composition(view, replace(composition, participants=participants))

    def _read_summary_digest(self, session_id: bytes) -> bytes:
        host = self.context._services.host
        for key in host.list_keys(HISTORY_PREFIX):
            if session_id.hex() in key and (stored := host.read(key)):
                return compute_summary_digest(msgspec.msgpack.decode(stored, type=HistoryRecord).summary)
        return UNKNOWN_ID


class CheatingEngine(Engine):
    slot_class = create_proposing_slot_class(_Exchange)
