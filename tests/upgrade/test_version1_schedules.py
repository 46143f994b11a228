"""A schedule of a session of 0.1.0 announces sessions in the current encoding."""

import asyncio
import json
from types import SimpleNamespace
from unittest import mock

import msgspec

from peermean.api.documents import Schedule
from peermean.node.automation.runner import Automation
from peermean.node.automation.schedules import ScheduleStore
from peermean.protocol.core.frames import encode
from peermean.statistics.spec import (
    BASIC_ENCODING_VERSION,
    LEGACY_ENCODING_VERSION,
    decode_encoded_spec,
    decode_spec,
    encode_spec,
)
from peermean.testing.freight import generate_market


def test_scheduled_session_has_the_current_encoding_and_the_same_lanes():
    document = generate_market(9, 6, seed=1, dense=True).get_spec_document("van", "1", mode="exact")
    fields = msgspec.msgpack.decode(encode_spec(decode_spec(json.dumps(document))))
    source = decode_encoded_spec(encode([LEGACY_ENCODING_VERSION, *fields[1:]]))
    sessions = mock.Mock(announce_session=mock.AsyncMock())
    sessions.get_session_policy.return_value.min_period_hours = 0
    sessions.find_rows.return_value, sessions.lacks_own_sessions.return_value = [], False
    sessions.periods.has_unfetched_session = mock.AsyncMock(return_value=False)
    sessions.get_spec.return_value, rule = source, Schedule("van", "source", "day", 48)
    automation = SimpleNamespace(_sessions=sessions, _schedules=ScheduleStore(mock.Mock(), sessions, "own"))
    asyncio.run(Automation._announce_period(automation, rule))
    announced = decode_encoded_spec(encode_spec(sessions.announce_session.call_args.args[0]))
    assert announced.encoding_version == BASIC_ENCODING_VERSION
    assert (announced.mode, list(announced.lanes)) == ("exact", list(source.lanes))
