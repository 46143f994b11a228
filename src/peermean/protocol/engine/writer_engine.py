"""The engine of a version that lists its member with a key that the member no longer has.

The member can submit, correct and withdraw with its new key, and close or cancel the sessions that it has
organized. It follows the chain through its neighbors' decisions and outcomes. In every other role it is
absent: its signatures would be invalid, and the previous key may have answered already (model rule 20).
"""

from collections.abc import Sequence

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.chain.chain import Chain
from peermean.protocol.chain.pipeline import Pipeline, SessionManifest
from peermean.protocol.chain.slot import Slot
from peermean.protocol.chain.values import SlotValue
from peermean.protocol.components.component import FrameHandlers
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core import frames
from peermean.protocol.core.host import Host
from peermean.protocol.engine.engine import Engine
from peermean.protocol.engine.lifecycle import SessionLifecycle
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.context import RefusalError
from peermean.protocol.entry.frames import Cause, Certify, MaskRequest, Share
from peermean.protocol.entry.holder import ShareHolder
from peermean.protocol.entry.issuer import Issuer
from peermean.protocol.entry.lane_masks import LaneMasks
from peermean.protocol.entry.verifier import Verifier
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.repair.component import RepairComponent
from peermean.protocol.snapshot.component import SnapshotComponent

_REFUSAL = "this member has replaced the key that the session's roster version lists"


class _AbsentIssuer(Issuer):
    def handle_request(self, owner: int, request: MaskRequest) -> None:
        raise RefusalError(Cause.UNAVAILABLE, _REFUSAL)


class _AbsentHolder(ShareHolder):
    def handle_share(self, dealer: int, frame: Share) -> None:
        raise RefusalError(Cause.UNAVAILABLE, _REFUSAL)


class _AbsentVerifier(Verifier):
    def handle_certify(self, dealer: int, frame: Certify) -> None:
        raise RefusalError(Cause.UNAVAILABLE, _REFUSAL)


class _AbsentLaneMasks(LaneMasks):
    def open_session(self, session_id: bytes) -> None:
        return


class _WriterEntry(EntryComponent):
    issuer_class = _AbsentIssuer
    holder_class = _AbsentHolder
    verifier_class = _AbsentVerifier
    lane_masks_class = _AbsentLaneMasks

    def start(self) -> None:
        """It publishes no prekeys."""
        self.submitter.start()
        for session_id in self.context.sessions:
            self.reader.read_register(session_id)


def _drop_frames(handlers: FrameHandlers) -> FrameHandlers:
    """These handlers expect each session of the entry to be open in their own component too."""
    return dict.fromkeys(handlers, lambda peer, frame: None)


class _AbsentRepair(RepairComponent):
    def get_frame_handlers(self) -> FrameHandlers:
        return _drop_frames(super().get_frame_handlers())


class _AbsentSnapshots(SnapshotComponent):
    def get_frame_handlers(self) -> FrameHandlers:
        return _drop_frames(super().get_frame_handlers())


class _WriterPipeline(Pipeline):
    entry_class = _WriterEntry
    repair_class = _AbsentRepair
    snapshot_class = _AbsentSnapshots

    def open_session(self, session: AdmittedSession) -> None:
        self.entry.open_session(session)

    def start_summation(self, slot_number: int, manifests: Sequence[SessionManifest | None]) -> None:
        return


class _ObservedSlot(Slot):
    def apply_decision(self, decision: Decision, value: SlotValue) -> None:
        self.decided = value

    def refuse_half_opened_session(self, session_id: bytes) -> None:
        return

    def update_state(self) -> None:
        return


class _WriterChain(Chain):
    slot_class = _ObservedSlot
    pipeline_class = _WriterPipeline


class _WriterLifecycle(SessionLifecycle):
    chain_class = _WriterChain


class WriterEngine(Engine):
    lifecycle_class = _WriterLifecycle

    def __init__(
        self, roster: Roster, identity: Identity, host: Host, lineage: Lineage | None = None
    ) -> None:
        super().__init__(roster, identity, host, lineage)
        for detector in self.services.vote_witnesses.detectors:
            detector.mark_key_replaced()

    def _route_instance_frame(
        self, sender: int, frame: frames.InstanceFrame | frames.Relayed, size: int
    ) -> None:
        return
