"""The search for a period's sessions decodes no record of another period twice."""

from types import SimpleNamespace

import msgspec

from peermean.node.archive.session_index import SessionIndex
from peermean.node.runtime.host import get_key_prefix
from peermean.protocol.sessions.registry import SessionRecord
from peermean.session_rows import SessionFilter
from peermean.testing.simulator import Simulation


def test_search_for_a_name_reads_only_its_records():
    roster, values, read_keys = Simulation(member_count=12, seed=1).roster, {}, []
    store = SimpleNamespace(
        archive=SimpleNamespace(select_sessions=lambda _: []),
        list_recent_keys=lambda prefix: [key for key in values if key.startswith(prefix)],
        read=lambda key: read_keys.append(key) or values.get(key),
    )
    engine = SimpleNamespace(lifecycle=SimpleNamespace(unreported_ids=set()))
    index = SessionIndex(SimpleNamespace(versions=[SimpleNamespace(roster=roster, engine=engine)]), store)
    for number in range(20):
        record = SessionRecord(
            session_id=bytes([number]) * 32,
            organizer=0,
            sequence=number,
            topic=f"Topic-{number}",
            period="1",
            announced_at=number,
            closes_at=None,
        )
        key = f"{get_key_prefix(roster)}finished/{record.session_id.hex()}"
        values[key] = msgspec.msgpack.encode(record)
        read_keys.clear()
        assert [row.id for row in index.find_rows(SessionFilter(normalized_name=f"topic {number}/1"))] == [
            record.session_id
        ]
        assert read_keys == [key]
    assert len(index.find_rows(SessionFilter(normalized_name="topic 3/1"))) == 1
    assert len(index.find_rows(SessionFilter())) == 20
