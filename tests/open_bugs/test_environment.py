"""Faults of the host that a node or a light member handles badly."""

from contextlib import closing

from peermean.storage.database import Database
from peermean.storage.store_format import CorruptionError
from tests.node.test_database import commit_values, read_values, write_image
from tests.open_bugs.support import describe_error, parametrize_trigger


@parametrize_trigger("copy_count", 1, 2, "an unreadable log record discards the whole store")
def test_damaged_log_record_loses_no_other_value(tmp_path, copy_count):
    with closing(Database(tmp_path)) as database:
        for values in ({"lock/period": b"held"}, {"first": b"a damaged record"}, {"second": b"intact"}):
            commit_values(database, values)
    write_image(
        tmp_path, database.path.read_bytes().replace(b"a damaged record", b"A DAMAGED RECORD", copy_count)
    )
    assert not describe_error(CorruptionError, read_values, tmp_path)
