"""The IDs of alert events."""

from types import SimpleNamespace

from peermean.api.monitoring import Alert
from peermean.node.automation import webhook_alerts
from peermean.node.automation.webhook_alerts import MIN_ALERT_SECONDS, AlertDebouncer

ALERT = Alert("submission_failed", "ab", "van", "1", "")


def test_only_a_lasting_alert_has_an_event_and_only_its_recurrence_a_new_id(monkeypatch):
    values, clock = {}, SimpleNamespace(seconds=0)
    store = SimpleNamespace(read=values.get, write=values.__setitem__, call_when_durable=lambda _: None)
    monkeypatch.setattr(webhook_alerts, "time", SimpleNamespace(monotonic=lambda: clock.seconds))

    def poll_alerts(debouncer, alerts):
        clock.seconds += MIN_ALERT_SECONDS
        return list(debouncer.select_lasting_alerts(alerts))

    first = AlertDebouncer(store, "prefix/")
    assert [poll_alerts(first, alerts) for alerts in ([ALERT], [], [ALERT])] == [[], [], []]
    assert poll_alerts(first, [ALERT]) == ["ab-submission_failed-1"]
    restarted = AlertDebouncer(store, "prefix/")
    assert [poll_alerts(restarted, alerts) for alerts in ([], [ALERT])] == [[], []]
    assert poll_alerts(restarted, [ALERT]) == ["ab-submission_failed-1"]
    assert [poll_alerts(restarted, alerts) for alerts in ([], [ALERT])] == [[], []]
    assert poll_alerts(restarted, [ALERT]) == ["ab-submission_failed-2"]
