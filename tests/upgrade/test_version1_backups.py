"""A backup of 0.1.0 gets the restore mark, and the store that it was taken from does not.

The fixture has two stores that release 0.1.0 wrote, each with the output of its `back_up_database`.
"""

from contextlib import closing

import pytest

from peermean.protocol.liveness.rollback_detector import RESTORED_KEY
from peermean.storage.migrations import open_database


@pytest.mark.parametrize("release", ["version1-backups"], indirect=True)
@pytest.mark.parametrize("content", ["large-values", "small-values"])
@pytest.mark.parametrize("kind", ["backup", "store"])
def test_only_a_backup_gets_the_mark(release, content, kind):
    for _ in range(2):
        with closing(open_database(release / content / kind)) as database:
            assert any(key.endswith(RESTORED_KEY) for key in database.list_keys()) == (kind == "backup")
