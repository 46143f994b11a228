"""A witness that lost its disk under an earlier release has lost no record of a group that is new."""

import pytest

from peermean.protocol.liveness.witness import COMPLETE_KEY, get_group_suffix
from peermean.testing.simulator import Simulation

MEMBER_COUNT, REPLACED_DISK_COUNT = 16, 7


@pytest.mark.parametrize("has_wide_groups", [False, True])
def test_wide_check_is_conclusive_only_if_the_release_had_no_wide_groups(has_wide_groups):
    simulation = Simulation(MEMBER_COUNT, seed=1, protocol_version=6)
    simulation.run_for(3)
    for node in simulation.nodes:
        simulation.crash(node.index)
        suffixes = get_group_suffix(1), "first-new-group"
        node.disk = {key: value for key, value in node.disk.items() if not key.endswith(suffixes)}
        if not has_wide_groups:
            node.disk["chain-started"] = b"1"
        if node.index < REPLACED_DISK_COUNT:
            del node.disk[COMPLETE_KEY]
    for node in simulation.nodes:
        simulation.restart(node.index)
    simulation.run_for(10)
    detectors = (node.engine.services.vote_witnesses.detectors[1] for node in simulation.nodes)
    causes = {item.loss_cause for item in detectors if len(item.witnesses) > simulation.roster.policy.degree}
    assert causes == {"unverified-disk" if has_wide_groups else None}
