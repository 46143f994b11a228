import msgspec
import pytest

from peermean.errors import UnsupportedProtocolError
from peermean.membership.identity import Identity
from peermean.membership.policy import Policy, update_policy
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION, OLDEST_PROTOCOL_VERSION, PROTOCOLS
from peermean.membership.roster import create_local_roster

IDENTITIES = [Identity.from_seed(f"m{index:02}", bytes([index]) * 32) for index in range(12)]


def create_roster(**settings):
    return create_local_roster(IDENTITIES, [None] * len(IDENTITIES), Policy(**settings))


def test_release_runs_at_most_two_consecutive_protocol_versions():
    assert len(PROTOCOLS) <= 2
    assert len(PROTOCOLS) - 1 == NEWEST_PROTOCOL_VERSION - OLDEST_PROTOCOL_VERSION


def test_protocol_version_6_is_not_encoded():
    for policy in (Policy(protocol_version=6), update_policy(Policy(), {"protocol_version": "6"})):
        assert msgspec.json.encode(policy) == msgspec.json.encode(Policy())
    assert create_roster().protocol is PROTOCOLS[6]


def test_roster_id_covers_protocol_version():
    roster = create_roster(protocol_version=7)
    assert roster.protocol is PROTOCOLS[7]
    assert roster.roster_id != create_roster().roster_id


@pytest.mark.parametrize("version", [0, 5, NEWEST_PROTOCOL_VERSION + 1])
def test_roster_with_unsupported_protocol_version_is_refused(version):
    with pytest.raises(UnsupportedProtocolError, match=f"protocol_version is {version}"):
        create_roster(protocol_version=version)
