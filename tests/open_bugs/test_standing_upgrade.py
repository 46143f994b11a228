"""A standing input that release 0.4.0 made to an open session follows its file after the upgrade."""

import msgspec

from peermean.files.costs.submissions import parse_file
from peermean.protocol.sessions.period_locks import PeriodLock
from tests.files.support import SPEC
from tests.node.test_standing_provenance import encode_cost
from tests.node.test_standing_replacements import FollowingNode
from tests.open_bugs.support import parametrize_trigger
from tests.protocol.test_exposure import Member


@parametrize_trigger("mode", "protected", "exact", "0.4.0 recorded the origin only in the exposure charge")
def test_input_is_known_to_be_automatic(mode):
    member = Member()
    member.submit_costs(record=(record := member.create_record()), is_standing=True, mode=mode)
    released_fields = msgspec.structs.astuple(member.store.locks.get_lock(record))[:5]
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(released_fields), type=PeriodLock).is_automatic


@parametrize_trigger("file_name", "{period}.csv", "2027-01.csv", "0.4.0 stored no export to compare with")
def test_corrected_file_replaces_the_input(tmp_path, monkeypatch, file_name):
    node = FollowingNode(tmp_path / "2027-01.csv", monkeypatch, "2027-01", read_options={})
    node.restart_automation(file=tmp_path / file_name)
    node.inputs[node.session_id] = parse_file(encode_cost(5000), SPEC).submission
    assert node.export_data(encode_cost(2000)) == [2000]
