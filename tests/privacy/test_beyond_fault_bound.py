"""The strongest known attack beyond the threat model, which docs/security.md states as a limit.

With F + 1 cheating holders, only F honest ones check a dealing, which leaves its fingerprint table one degree
of freedom. The dealer uses it to hide a shift of its masked input in a mask that is never opened.
"""

import dataclasses

import msgspec
import numpy as np
import pytest
from peermean.crypto.secret_sharing import compute_lagrange_weights

from peermean.crypto.field import add_vectors, combine_vectors, encode_vector
from peermean.protocol.dealing.builder import DealingBuilder
from peermean.protocol.dealing.items import SHARE_THRESHOLD, get_basis_points
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.holder import Holder
from peermean.protocol.phases.contribution.phase import Contribution
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, create_members

MEMBER_COUNT = 24
DEALER = 7
SHIFT_CENTS = 10**8
FORGED_POINT = 1
HONEST_POINTS = (7, 8)


class ShiftingBuilder(DealingBuilder):
    def get_shift(self):
        return ((self.scheme.layout.position_groups == 0) * SHIFT_CENTS).astype(np.uint32)

    def commit_masks(self):
        self.masked_input = add_vectors(self.masked_input, self.get_shift())
        return super().commit_masks()

    def complete_dealing(self, commitment, user_seeds):
        complete = super().complete_dealing(commitment, user_seeds)
        dealing = PublicDealing(self.scheme, self.dealer, complete.header)
        error = dealing.challenge.compute_fingerprint(self.get_shift())
        table = dealing.table.copy()
        for row, point in enumerate(get_basis_points(FORGED_POINT, 8), start=FORGED_POINT * SHARE_THRESHOLD):
            weight = compute_lagrange_weights((FORGED_POINT, *HONEST_POINTS), point)[0]
            table[row] = combine_vectors([1, -weight], [table[row], error])
        header = msgspec.structs.replace(complete.header, fingerprints=encode_vector(table))
        return dataclasses.replace(complete, header=header)


class ShiftingDealer(Dealer):
    builder_class = ShiftingBuilder


class UncheckingHolder(Holder):
    def verify_dealing(self, dealing, payloads, lane_table):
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
