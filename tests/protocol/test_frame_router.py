"""The order of a collector's frames and jobs."""

from unittest.mock import Mock

import msgspec

from peermean.protocol.core.frames import Relayed
from peermean.protocol.core.job_queue import JobQueue
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE, INSTANCE_ID_SIZE
from peermean.protocol.instance.router import FrameRouter

SLOT_PRIORITY, VOTER = 5, 0


def test_relayed_vote_waits_for_the_queued_decision_that_starts_its_result_run():
    services, slot, result_run = Mock(job_queue=JobQueue(), roster=Mock(members=[Mock()])), Mock(), Mock()
    services.host.job_guard.run_job = lambda job, *_: job()
    slot.context.instance_id, slot.context.priority = bytes(CONSENSUS_ID_SIZE), SLOT_PRIORITY
    result_run.context.instance_id = bytes(INSTANCE_ID_SIZE)
    router = FrameRouter(services, Mock())
    router.add_endpoint(slot)
    services.job_queue.add_job(SLOT_PRIORITY, lambda: router.add_endpoint(result_run))
    vote = Relayed(result_run.context.instance_id, VOTER, 1, 0, b"", msgspec.Raw(b"\x90"))
    router.handle_frame(VOTER, vote, size=100)
    while job := services.job_queue.pop_job():
        job()
    result_run.handle_frame.assert_called_once_with(VOTER, vote)
