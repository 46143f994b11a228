"""The IDs of alert events, and the retry of the webhook task."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from peermean.api.config import Webhook
from peermean.api.monitoring import Alert
from peermean.node.automation import webhook_alerts
from peermean.node.automation.webhook_alerts import MIN_ALERT_SECONDS, RESTART_GRACE_SECONDS, AlertDebouncer
from peermean.node.automation.webhooks import WebhookSender
from peermean.node.monitoring.alerts import STANDING_FAILURE_REASON
from peermean.storage.store_format import StorageError

ALERT = Alert("submission_failed", "ab", "van", "1", STANDING_FAILURE_REASON)
REQUEST_ALERT = Alert("submission_failed", "ab", "van", "1", "the latest submission has failed")


@pytest.fixture
def store():
    values = {}
    return SimpleNamespace(
        read=values.get,
        write=values.__setitem__,
        delete_prefix=values.pop,
        list_keys=lambda prefix: [key for key in values if key.startswith(prefix)],
        call_when_durable=lambda _: None,
    )


@pytest.fixture
def poll_alerts(monkeypatch):
    clock = SimpleNamespace(seconds=0)
    monkeypatch.setattr(webhook_alerts, "time", SimpleNamespace(monotonic=lambda: clock.seconds))

    def poll_alerts(debouncer, alerts, delay_seconds=MIN_ALERT_SECONDS):
        clock.seconds += delay_seconds
        return list(debouncer.select_lasting_alerts(alerts))

    return poll_alerts


def test_only_a_lasting_alert_has_an_event_and_only_its_recurrence_a_new_id(store, poll_alerts):
    first = AlertDebouncer(store, "prefix/")
    assert [poll_alerts(first, alerts) for alerts in ([ALERT], [], [ALERT])] == [[], [], []]
    assert poll_alerts(first, [ALERT]) == ["ab-submission_failed-1"]
    restarted = AlertDebouncer(store, "prefix/")
    assert [poll_alerts(restarted, alerts) for alerts in ([], [ALERT])] == [[], []]
    assert poll_alerts(restarted, [ALERT]) == ["ab-submission_failed-1"]
    assert [poll_alerts(restarted, alerts) for alerts in ([], [ALERT])] == [[], []]
    assert poll_alerts(restarted, [ALERT]) == ["ab-submission_failed-2"]


@pytest.mark.parametrize(
    ("alert", "absence_seconds"), [(ALERT, RESTART_GRACE_SECONDS + 1), (REQUEST_ALERT, 0)]
)
def test_alert_that_ends_with_a_restart_recurs_with_a_new_id(store, poll_alerts, alert, absence_seconds):
    for number in (1, 2, 3):
        debouncer = AlertDebouncer(store, "prefix/")
        for _ in range(2):
            poll_alerts(debouncer, [], absence_seconds)
        assert [poll_alerts(debouncer, [alert]) for _ in range(2)] == [[], [f"ab-submission_failed-{number}"]]


def test_retried_task_does_not_inherit_the_requests_that_it_has_cancelled(store):
    sessions = Mock(list_unfinished_sessions=Mock(side_effect=StorageError("read error")))
    sender = WebhookSender(Webhook(url="http://127.0.0.1/"), "acme", sessions, store, Mock(), Mock())

    async def run_twice():
        sender._requests["ab"] = asyncio.create_task(asyncio.Event().wait())
        for _ in range(2):
            with pytest.raises(StorageError):
                await sender.run()
            await asyncio.sleep(0)

    asyncio.run(run_twice())
