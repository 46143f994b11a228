"""The fault simulations see every vote and every opened value, also in compressed or hashed form."""

import random
from unittest import mock

import msgspec
import pytest

from peermean.protocol.consensus.decision import compute_value_digest, compute_vote_statement
from peermean.protocol.consensus.messages import Phase, Proposal
from peermean.protocol.core.frames import Direct, encode
from peermean.protocol.core.quorum import Vote
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE
from peermean.protocol.delivery.compression import CompressedMessage, compress_message
from peermean.protocol.summation.frames import Key, Kind, SummationUpdate, ValueDigest
from peermean.testing.frame_recorder import FrameRecorder


@pytest.mark.parametrize("repeat_count", [1, 8])
def test_vote_on_a_plain_or_compressed_proposal_is_recorded(repeat_count):
    recorder, consensus_id = FrameRecorder(history := mock.Mock()), bytes(CONSENSUS_ID_SIZE)
    value = repeat_count * random.Random(1).randbytes(2000)
    proposal = compress_message(Proposal("manifest", 0, value, None, bytes(64)))
    assert isinstance(proposal, CompressedMessage) == (repeat_count > 1)
    value_digest = compute_value_digest(value)
    statement = compute_vote_statement(consensus_id, "manifest", 0, Phase.PREPARE, value_digest)
    for message in (proposal, Vote("manifest", statement, b"")):
        recorder.handle_frame(1, 0, encode(Direct(consensus_id, msgspec.Raw(encode(message)))))
    assert history.record_statement.call_args.args[-1] == value_digest


def test_digests_of_two_sums_are_recorded_under_one_subject():
    recorder, digests = FrameRecorder(history := mock.Mock()), [bytes([index]) * 32 for index in range(2)]
    for digest in digests:
        item = ValueDigest(bytes(32), Key(Kind.SUM_SHARE), digest)
        update = SummationUpdate(slot_number=0, needs_reply=False, subscriptions=[], digests=[item])
        recorder.handle_frame(1, 0, encode(update))
    first, second = (call.args for call in history.record_statement.call_args_list)
    assert first[:-1] == second[:-1]
    assert [first[-1], second[-1]] == digests
