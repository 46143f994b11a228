"""A backup of 0.1.0 gets the restore mark, and the store that it was taken from does not.

The fixture has three stores that release 0.1.0 wrote, each with the output of its `back_up_database`, and
with that backup after a restore and a further submission.
"""

from contextlib import closing
from itertools import product

import pytest

from peermean.storage.migrations import open_database
from peermean.store_keys import RESTORED_KEY
from tests.open_bugs.support import expect_failure

AMBIGUOUS = expect_failure("a backup of 0.1.0 can have the layout of a live store")


@pytest.mark.parametrize("release", ["version1-backups"], indirect=True)
@pytest.mark.parametrize(
    ("content", "kind", "is_marked"),
    [
        *product(["large-values", "small-values", "result"], ["store", "restored-store"], [False]),
        ("small-values", "backup", True),
        ("result", "backup", True),
        pytest.param("large-values", "backup", True, marks=AMBIGUOUS),
    ],
)
def test_only_a_backup_gets_the_mark(release, content, kind, is_marked):
    for _ in range(2):
        with closing(open_database(release / content / kind)) as database:
            assert any(key.endswith(RESTORED_KEY) for key in database.list_keys()) == is_marked
