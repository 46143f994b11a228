"""The neighbors of a coordinator cannot tell its late certificate from a backup's early one."""

from peermean.testing.checked_network import CheckedNetwork
from tests.open_bugs.support import parametrize_trigger
from tests.protocol.engine.test_hidden_certificates import close_with_early_backups


@parametrize_trigger(
    "max_delay_seconds", 0.005, 0.04, "a view without a fault then takes longer than the backup's delay too"
)
def test_backup_that_certifies_first_gets_no_honest_coordinator_noted(max_delay_seconds):
    assert close_with_early_backups(CheckedNetwork(12, seed=7, max_delay_seconds=max_delay_seconds)) == []
