"""The strongest known attack beyond the threat model, which docs/security.md states as a limit.

F + 1 cheating holders can fill every role of one block. The dealer then hides a shift of its difference in
that block's fingerprint, which no honest member checks.
"""

import msgspec
import numpy as np
import pytest

from peermean.crypto.field import add_vectors, encode_vector, subtract_vectors
from peermean.protocol.dealing.builder import DealingBuilder
from peermean.protocol.dealing.headers import decode_block_fingerprints
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.holder import Holder
from peermean.protocol.phases.contribution.phase import Contribution
from peermean.protocol.phases.contribution.role_assigner import RoleAssigner
from peermean.testing.cheaters.false_hash import FORGED_BLOCK
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, create_members

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 24
DEALER = 7
SHIFT_CENTS = 10**8


class ShiftingBuilder(DealingBuilder):
    def get_shift(self):
        return ((self.scheme.layout.position_groups == 0) * SHIFT_CENTS).astype(np.uint32)

    def subtract_items(self):
        super().subtract_items()
        self._partial_sum = add_vectors(self._partial_sum, self.get_shift())

    def create_header(self, commitment, user_seeds):
        header = super().create_header(commitment, user_seeds)
        challenge = self.scheme.create_challenge(
            PublicDealing(self.scheme, self.dealer, header).challenge_seed
        )
        table = decode_block_fingerprints(header).copy()
        error = challenge.compute_fingerprint(self.get_shift())
        table[FORGED_BLOCK, 0] = subtract_vectors(table[FORGED_BLOCK, 0], error)
        return msgspec.structs.replace(header, block_fingerprints=encode_vector(table))


class RosterOrderAssigner(RoleAssigner):
    def rank_holders(self):
        return sorted(super().rank_holders())


class ShiftingDealer(Dealer):
    builder_class = ShiftingBuilder
    assigner_class = RosterOrderAssigner


class UncheckingHolder(Holder):
    def verify_dealing(self, dealing, role, message):
        pass


def create_engine_class(**contribution_classes):
    contribution_class = type("CheatingContribution", (Contribution,), contribution_classes)
    instance_class = type("CheatingInstance", (Instance,), {"contribution_class": contribution_class})
    return type("CheatingEngine", (Engine,), {"instance_class": instance_class})


@pytest.mark.parametrize(("holder_count", "expected"), [(2, (False, 0)), (3, (True, SHIFT_CENTS))])
def test_dealer_shifts_the_sum_only_with_more_than_two_cheating_holders(holder_count, expected):
    holders = create_members(MEMBER_COUNT, 8, 0)[1].neighbors[DEALER][:holder_count]
    cheaters = dict.fromkeys(holders, create_engine_class(holder_class=UncheckingHolder))
    cheaters[DEALER] = create_engine_class(dealer_class=ShiftingDealer)
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters=cheaters)
    session = FreightSession(simulation, dense=True)
    session.close()
    simulation.wait_until_final(session.id, range(MEMBER_COUNT))
    result = simulation.get_result(0, session.id)
    counted, lane = session.list_counted(result), result.lanes[0]
    shift_cents = round(100 * lane.mean * lane.count) - session.market.compute_expected(counted).sums[0]
    assert (DEALER in counted, shift_cents) == expected
