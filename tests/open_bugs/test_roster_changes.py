"""Changes of the roster that overlap with another proposal, an announcement or an open session."""

import pytest

from peermean.errors import NotFoundError
from tests.alliance.test_member_access import run_promoted_member


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="a node runs no version that lists it as light")
def test_light_member_that_becomes_a_full_one_withdraws(tmp_path):
    with run_promoted_member(tmp_path) as (_, client, session_id):
        assert not client.withdraw_input(session_id).has_input
