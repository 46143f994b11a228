"""The prices of a result of release 0.2.0 stay substitutes under later roster versions."""

import asyncio
import tarfile

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster, load_roster
from peermean.node.runtime.engines import EngineGroup
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.session_part import create_plan
from peermean.protocol.sessions.outcome import compute_result, verify_outcome
from peermean.statistics.spec import decode_encoded_spec
from tests.node.test_archive import open_store
from tests.upgrade.generate_version2_outcomes import ARCHIVE_PATH


async def read_proposed_history(directory, rosters, outcome):
    identity = Identity.generate(rosters[0].members[0].name)
    async with open_store(directory) as store:
        engines = EngineGroup(identity, None, store, Engine)
        engines._find_identity = lambda _: identity  # The fixture has no secret keys.
        await engines.install_rosters(rosters)
        first, last = (engines.versions[index].engine.lifecycle for index in (0, -1))
        first.histories.add_history("topic", outcome.summarize_history(rosters[0]))
        first.outcomes.write_whole_outcome(outcome)
        history = last.histories.read_complete_summary("topic", outcome.session_id)
        await engines.close()
    return history


@pytest.mark.parametrize("version_count", [1, 3])
def test_prices_are_substitutes_under_the_newest_version(tmp_path, version_count):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path)
    roster = load_roster(tmp_path / "roster.json")
    drafts = [replace(roster.draft, version=index + 1) for index in range(version_count)]
    rosters = [Roster(replace(roster.document, draft=draft)) for draft in drafts]
    outcome = verify_outcome(roster, (tmp_path / "weighted price 0.outcome").read_bytes())
    history = asyncio.run(read_proposed_history(tmp_path / "state", rosters, outcome))
    spec = decode_encoded_spec(outcome.decoded.announcement.encoded_spec)
    prices = {lane.lane: lane.price for lane in compute_result(roster, outcome.encoded).lanes}
    expected = np.array([prices.get(name) for name in spec.lane_names], float)
    assert not np.isnan(expected).all()
    substitutes = create_plan(roster, spec, history).layout.previous_prices / spec.scale
    assert substitutes == pytest.approx(expected, nan_ok=True)
