"""Open bugs that show only on node processes."""

import asyncio
import signal
from functools import partial

import pytest

from peermean.errors import PeermeanError, UnavailableError
from peermean.membership.roster_directory import get_roster_path
from peermean.node import solver_worker
from peermean.node.uploads import run_worker
from tests.alliance.support import create_file, run_alliance
from tests.alliance.test_live_changes import kill_nodes, wait_for_version
from tests.open_bugs.test_exposure import is_rejected
from tests.open_bugs.test_statistics import BUDGET, RANGE, expect_failure
from tests.statistics.support import create_spec


@expect_failure("a node without the first roster version needs five replies about the period")
def test_member_without_the_first_version_takes_an_input_with_four_neighbors_down(tmp_path):
    with run_alliance(tmp_path, node_count=9, late_indexes=[8]) as alliance:
        alliance.install_version(alliance.assemble_amendment("exposure_budget=61"))
        kill_nodes(alliance.late_nodes)
        get_roster_path(tmp_path / "late-rosters", 1).unlink()
        alliance.start_nodes()
        wait_for_version(alliance.nodes, 2)
        session_id = alliance.announce_session("van")
        kill_nodes(alliance.nodes[4:8])
        assert not is_rejected(
            UnavailableError, alliance.clients[8].submit_file, session_id, create_file(2000)
        )


@expect_failure("a killed solver looks like one that has exceeded its memory")
def test_killed_solver_gives_an_error_that_allows_a_retry(monkeypatch):
    async def run_killed_worker(*_, **__):
        return await run_worker(partial(signal.raise_signal, signal.SIGKILL))

    monkeypatch.setattr(solver_worker, "run_worker", run_killed_worker)
    with pytest.raises(PeermeanError) as error:
        asyncio.run(
            solver_worker.SolverWorker().check_feasibility(create_spec([RANGE] * 2, objective=BUDGET))
        )
    assert error.type is UnavailableError
