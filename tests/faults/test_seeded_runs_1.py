import pytest

from tests.faults.seeded_runs import check_seed, list_seeds


@pytest.mark.parametrize("seed", list_seeds(1))
def test_promises_hold_under_random_faults(seed):
    check_seed(seed)
