"""Faults of the host that a node or a light member handles badly."""

from contextlib import closing

from peermean.storage.database import Database
from peermean.storage.migrations import open_database
from peermean.storage.store_format import CorruptionError
from tests.node.test_database import commit_values, write_image
from tests.open_bugs.support import describe_error, parametrize_trigger


@parametrize_trigger("copy_count", 1, 2, "the log's first record has the whole index")
def test_damaged_snapshot_loses_no_other_value(tmp_path, copy_count):
    with closing(Database(tmp_path)) as database:
        commit_values(database, {"lock/period": b"held", "first": b"a damaged record"})
    write_image(
        tmp_path, database.path.read_bytes().replace(b"a damaged record", b"A DAMAGED RECORD", copy_count)
    )
    assert not describe_error(CorruptionError, lambda: open_database(tmp_path).close())


@parametrize_trigger("copy_count", 1, 2, "the records after an unreadable one are dropped")
def test_damaged_log_record_loses_no_later_value(tmp_path, copy_count):
    with closing(Database(tmp_path)) as database:
        for values in ({"lock/period": b"held"}, {"first": b"a damaged record"}, {"second": b"intact"}):
            commit_values(database, values)
    write_image(
        tmp_path, database.path.read_bytes().replace(b"a damaged record", b"A DAMAGED RECORD", copy_count)
    )
    with closing(open_database(tmp_path)) as database:
        assert "second" in database.list_keys()
