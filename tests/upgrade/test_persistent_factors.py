"""A member's persistent noise factors never change, because results with two sets would reveal its costs."""

import json

import numpy as np
import pytest

from peermean.membership.identity import Identity
from peermean.membership.policy import SessionPolicy
from peermean.protocol.core.input_secrets import derive_input_secrets
from peermean.statistics.protected.inputs import compute_persistent_factors
from peermean.statistics.spec import decode_spec

IDENTITY = Identity.from_seed("acme", bytes(range(32)))
LANES = [{"lane": name, "min": 400, "max": 6000} for name in ("CHI-ATL", "00606 \u2192 Stra\u00dfe")]
RELEASED_FACTORS = [
    [1.0313671389985875, 0.9969687093644048],
    [0.9743727237481402, 0.9939215304732283],
    [0.9780618292044122, 0.9600584769904984],
]
"""Releases 0.3.0, 0.4.0 and 0.5.0 give these for the costs, the volumes and the steepness on each lane."""


@pytest.mark.parametrize("identity", [IDENTITY, IDENTITY.generate_successor()], ids=["first", "rotated"])
def test_key_gives_the_released_factors(identity):
    spec = decode_spec(json.dumps({"topic": "van", "period": "1", "lanes": LANES}))
    _, member_secret = derive_input_secrets(identity, b"session")
    present = np.ones(len(LANES), bool)
    factors = compute_persistent_factors(spec, present, member_secret, SessionPolicy().persistent_noise)
    assert factors.tolist() == RELEASED_FACTORS
