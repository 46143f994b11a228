"""A suspended member never runs the next version, so a store of release 0.3.0 lacks its installation."""

import os
import signal
from contextlib import closing
from pathlib import Path

import pytest

from peermean.errors import ConflictError
from peermean.membership.roster_directory import get_roster_path
from peermean.node.runtime.engines import STARTED_KEY
from peermean.node.runtime.roster_copies import SUCCESSOR_PREFIX
from peermean.storage.database import Database
from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import install_roster, run_node
from tests.node.test_recovery import stop_node

SUSPENDED = 9


def assemble_suspension(alliance):
    """Member 0 also loses its role, so that its late sessions take no input."""
    names = [node.name for node in alliance.nodes]
    return alliance.assemble_amendment(suspended=[names[SUSPENDED]], policy={"organizers": (names[1],)})


def convert_to_released_store(node):
    """Release 0.3.0 stored no roster copy, and only an empty STARTED_KEY per running version."""
    with closing(Database(Path(node.state_directory))) as database:
        keys = [key for key in database.list_keys() if "/node/" in key or key.startswith(SUCCESSOR_PREFIX)]
        database.stage_transaction({key: b"" if key.endswith(STARTED_KEY) else None for key in keys})
        database.commit()


def test_session_after_a_suspension_stays_late_at_the_upgrade(tmp_path):
    with run_alliance(tmp_path, late_indexes=[SUSPENDED]) as alliance:
        timely_id = alliance.announce_session("van")
        install_roster(alliance.late_nodes, assemble_suspension(alliance))
        late_id = alliance.announce_session("reefer")
        alliance.submit_cost(timely_id, SUSPENDED)  # It makes both announcements durable.
        stop_node(alliance.nodes[SUSPENDED], signal.SIGTERM)
        convert_to_released_store(alliance.nodes[SUSPENDED])
        with run_node(alliance.nodes[SUSPENDED]):
            alliance.submit_cost(timely_id, SUSPENDED, base_cost=3000)
            with pytest.raises(ConflictError, match="does not list member-0000 as an organizer"):
                alliance.submit_cost(late_id, SUSPENDED)


def test_old_modification_time_of_a_suspension_makes_no_session_late(tmp_path):
    with run_alliance(tmp_path, late_indexes=[SUSPENDED]) as alliance:
        session_id, roster = alliance.announce_session("van"), assemble_suspension(alliance)
        stop_node(alliance.nodes[SUSPENDED], signal.SIGTERM)
        install_roster(alliance.late_nodes, roster)
        os.utime(get_roster_path(tmp_path / "late-rosters", 2), (0, 0))
        with run_node(alliance.nodes[SUSPENDED]):
            alliance.submit_cost(session_id, SUSPENDED)
            assert alliance.clients[SUSPENDED].get_session(session_id).has_input
