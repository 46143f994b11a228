"""A repeated frame has at most one copy in transit per peer."""

from types import SimpleNamespace

from peermean.protocol.core.timeouts import PROBE_INTERVAL_SECONDS
from peermean.protocol.delivery.receipts import DeliveryQuery, DeliveryReceipt, DeliveryTracker, Recipients

PEER = 3


def create_sender():
    """The first copy to `PEER` is in transit."""
    sender = SimpleNamespace(seconds=0.0, frames=[], commit_callbacks=[])
    clock = SimpleNamespace(
        get_seconds=lambda: sender.seconds, call_when_durable=sender.commit_callbacks.append
    )
    sender.tracker = DeliveryTracker(clock, lambda peer, frame: sender.frames.append(frame))
    sender.recipients = Recipients(sender.tracker)
    assert request_copy(sender) == [PEER]
    assert not sender.frames
    return sender


def request_copy(sender):
    sender.recipients.schedule_copies([PEER])
    return sender.recipients.take_due_peers()


def test_repeat_waits_for_the_receipt_of_the_previous_copy():
    sender = create_sender()
    assert [request_copy(sender) for _ in range(3)] == [[]] * 3
    (query,) = sender.frames
    sender.tracker.handle_receipt(PEER, DeliveryReceipt(query.number))
    assert sender.recipients.take_due_peers() == [PEER]
    assert sender.recipients.repeated_peers == {PEER}
    sender.tracker.handle_receipt(PEER, DeliveryReceipt(query.number))
    assert request_copy(sender) == []


def test_receipt_without_a_query_confirms_nothing():
    sender = create_sender()
    sender.tracker.handle_receipt(PEER, DeliveryReceipt(1))
    assert request_copy(sender) == []


def test_link_loss_releases_one_repeat():
    sender = create_sender()
    sender.tracker.handle_link_loss(PEER)
    assert [request_copy(sender) for _ in range(2)] == [[PEER], []]


def test_unanswered_query_is_repeated_and_either_receipt_counts():
    sender = create_sender()
    request_copy(sender)
    sender.seconds += PROBE_INTERVAL_SECONDS
    request_copy(sender)
    first_query, _ = sender.frames
    sender.tracker.handle_receipt(PEER, DeliveryReceipt(first_query.number))
    assert sender.recipients.take_due_peers() == [PEER]


def test_peer_that_has_answered_gets_no_query():
    sender = create_sender()
    sender.recipients.schedule_copies([PEER])
    assert (sender.recipients.take_due_peers({PEER}), sender.frames) == ([], [])


def test_flood_of_queries_gets_one_receipt_per_commit():
    receiver = create_sender()
    for number in range(100):
        receiver.tracker.handle_query(PEER, DeliveryQuery(number))
    assert not receiver.frames
    (callback,) = receiver.commit_callbacks
    callback()
    assert receiver.frames == [DeliveryReceipt(99)]
