"""A simulated network that runs only the summation, on Shamir shares from a trusted dealer."""

import json
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from types import SimpleNamespace
from typing import Any, cast

import numpy as np

from peermean.crypto.field import FieldMatrix, FieldVector, add_vectors, expand_seed, sum_vectors
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD, ROW_COUNT, SHARE_COUNT
from peermean.crypto.sharing.shamir import interpolate_rows, list_secret_points
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.membership.shards import LANE_MASK_SHARD_INDEX
from peermean.protocol.components.runtime import Runtime
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.core.host import Host
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.running_sums import RunningSums
from peermean.protocol.summation.bundles import DecidedSession
from peermean.protocol.summation.component import SummationComponent
from peermean.statistics.layout import BLINDING_GROUP, ExactLayout
from peermean.statistics.spec import decode_spec
from peermean.statistics.vector.component import PassTotals
from peermean.testing.freight import generate_market
from peermean.testing.simulator import Simulation

SLOT_NUMBER = 8
"""The first session's replicas are then group 0 of each shard."""
CONTRIBUTOR_THRESHOLD = 5
INPUT_COUNT = 8
THIN_LANE = 0
"""It has one contributor less than the threshold."""


class SummationEngine(Runtime):
    def __init__(self, network: "SummationNetwork", roster: Roster, identity: Identity, host: Host) -> None:
        super().__init__(roster, identity, host)
        member, context = self.services.own_index, EntryContext(self.services)
        context.sessions = network.sessions
        shares = SimpleNamespace(sums=RunningSums(partial(network.read_shares, member)))
        entry = cast(EntryComponent, SimpleNamespace(context=context, shares=shares))
        self.totals: dict[bytes, PassTotals] = {}
        component_class = network.cheaters.get(member, SummationComponent)
        self.summation = component_class(self.services, entry, self._record_totals)
        self.add_components(self.summation)
        for session in network.sessions.values():
            self.summation.open_session(session)

    def _record_totals(self, session_id: bytes, totals: PassTotals) -> None:
        assert session_id not in self.totals
        self.totals[session_id] = totals
        self.finished_at_seconds = self.services.host.get_monotonic_seconds()


class SummationNetwork:
    """All sessions are in one manifest, and have the same inputs under different masks.

    `cheaters` maps members to subclasses of the component. It applies from a member's next start.
    """

    def __init__(
        self,
        member_count: int,
        seed: int = 0,
        session_count: int = 1,
        lane_count: int = 6,
        statistics: tuple[str, ...] = ("mean",),
        **simulation_options: Any,
    ) -> None:
        self.cheaters: dict[int, type[SummationComponent]] = {}
        market = generate_market(member_count, lane_count, seed, dense=True)
        spec = decode_spec(json.dumps(market.get_spec_document("freight", "1", statistics=statistics)))
        self.layout = ExactLayout(spec, member_count, CONTRIBUTOR_THRESHOLD)
        self.batch = BatchCircuit([self.layout.circuit])
        self.session_ids = [compute_digest("test session", index) for index in range(session_count)]
        self.sessions = {key: AdmittedSession(key, 1, key, lambda: self.layout) for key in self.session_ids}
        engines: dict[int, Any] = dict.fromkeys(range(member_count), partial(SummationEngine, self))
        self.simulation = Simulation(member_count, seed, cheaters=engines, **simulation_options)
        self.assignment = self.simulation.roster.shard_assignment
        self.reporters = frozenset(range(member_count))
        self.inputs: dict[int, FieldVector] = {}
        for rank, member in enumerate(self.simulation.random.sample(range(member_count), INPUT_COUNT)):
            submission = market.get_submission(member)
            submission.present[THIN_LANE] = rank < CONTRIBUTOR_THRESHOLD - 1
            witness = self.layout.build_witness(submission, bytes(DIGEST_SIZE))
            output = self.batch.circuit.compute_output(self.batch.merged_circuit.merge_witnesses([witness]))
            self.inputs[member] = self.batch.split_vector(output)[0][: self.batch.aligned_lengths[0]]
        self.sharings: defaultdict[bytes, dict[SharingId, tuple[int, FieldMatrix]]] = defaultdict(dict)
        """By session: the shard index and the 64 shares of each sharing."""
        for session_id in self.session_ids:
            self._deal_session(session_id)
        self.simulation.run_for(0.5)

    def get_engine(self, member: int) -> SummationEngine:
        return cast(SummationEngine, self.simulation.nodes[member].engine)

    def sum_counter(self, name: str) -> int:
        """Add the counters of the honest members."""
        nodes = self.simulation.nodes
        return sum(node.engine.counters[name] for node in nodes if node.index not in self.cheaters)

    def run_on_member(self, member: int, action: Callable[[SummationComponent], object]) -> None:
        node = self.simulation.nodes[member]
        node.execute(node.host, lambda: action(self.get_engine(member).summation))

    def install_cheaters(self, cheaters: Mapping[int, type[SummationComponent]]) -> None:
        self.cheaters.update(cheaters)
        for member in cheaters:
            self.simulation.restart(member)
        self.simulation.run_for(0.1)

    def read_shares(self, member: int, session_id: bytes, sharing_id: SharingId) -> dict[int, Any] | None:
        if sharing_id not in self.sharings[session_id]:
            return None
        shard_index, shares = self.sharings[session_id][sharing_id]
        return {index: shares[index] for index in self.assignment.shards[shard_index].share_indexes[member]}

    def record_reporters(self, missed_share: float = 0.0) -> None:
        """Do what the snapshots do. Their proposers miss `missed_share` of the live members."""
        live_members = list(self.simulation.list_live_members())
        count = round((1 - missed_share) * len(live_members))
        self.reporters = frozenset(self.simulation.random.sample(live_members, count))

    def start_members(self, members: Iterable[int] | None = None, has_shares: bool = True) -> None:
        """Give the final manifest to `members`, by default to all."""

        def start_sessions(component: SummationComponent) -> None:
            sessions = [DecidedSession(session, self.reporters) for session in self.sessions.values()]
            component.start_sessions(SLOT_NUMBER, sessions)
            if has_shares:
                for session_id in self.session_ids:
                    self.complete_repair(session_id, component)

        for member in range(len(self.simulation.nodes)) if members is None else members:
            self.run_on_member(member, start_sessions)

    def complete_repair(self, session_id: bytes, component: SummationComponent) -> None:
        """Tell `component` that its member has all shares of the session."""
        sharings = self.sharings[session_id]
        for shard_index in component.topology.held_shard_indexes:
            sharing_ids = [key for key, (index, _) in sharings.items() if index == shard_index]
            packed_ids = [key for key in sharing_ids if key.role is not Role.UNPACKED_LANE_MASK]
            component.add_summands(session_id, shard_index, packed_ids)
            if shard_index == LANE_MASK_SHARD_INDEX:
                component.add_lane_masks(session_id, [key for key in sharing_ids if key not in packed_ids])

    def check_totals(self, session_ids: Iterable[bytes] | None = None, timeout_seconds: float = 10) -> None:
        """Wait for every live honest member. Raise AssertionError unless each has the expected totals."""
        awaited_ids = set(session_ids or self.session_ids)
        members = set(self.simulation.list_live_members()) - self.cheaters.keys()
        results = [self.get_engine(member).totals for member in members]
        self.simulation.run_until(
            lambda: all(awaited_ids <= totals.keys() for totals in results), timeout_seconds, 0.005
        )
        expected = self.compute_expected_totals()
        expected_total = expected.encode_total(self.layout.position_groups)
        for result in results:
            for totals in result.values():
                assert totals.total.tobytes() == expected_total
                assert np.array_equal(totals.opened_groups, expected.opened_groups)

    def compute_expected_totals(self) -> PassTotals:
        """Add the plain inputs, and run the layout's stages on their sum."""
        total = self.batch.restore_vector(0, sum_vectors(self.inputs.values()))
        total[self.layout.position_groups == BLINDING_GROUP] = 0
        opened_groups = np.zeros(self.layout.group_count, np.bool_)
        while (selected := self.layout.select_groups(total, opened_groups)).any():
            opened_groups |= selected
        return PassTotals(total, opened_groups)

    def _deal_session(self, session_id: bytes) -> None:
        deal_vector, length = partial(self._deal_vector, session_id), self.batch.aligned_lengths[0]
        for member, vector in self.inputs.items():
            mask, placement = self._draw_vector(length), self.assignment.placements[member]
            deal_vector(Role.INPUT, placement.home_shard_index, add_vectors(vector, mask))
            deal_vector(Role.MASK, placement.mask_shard_index, mask)
        for shard_index in range(len(self.assignment.shards)):
            lane_mask = self._draw_vector(length)
            deal_vector(Role.PACKED_LANE_MASK, shard_index, lane_mask)
            deal_vector(Role.UNPACKED_LANE_MASK, LANE_MASK_SHARD_INDEX, lane_mask)

    def _deal_vector(self, session_id: bytes, role: Role, shard_index: int, vector: FieldVector) -> None:
        rows = vector.reshape(-1, 1 if role is Role.UNPACKED_LANE_MASK else ROW_COUNT).T
        uniform_shares = self._draw_vector(PRIVACY_THRESHOLD * rows.shape[1]).reshape(PRIVACY_THRESHOLD, -1)
        points = [*list_secret_points(len(rows)), *range(PRIVACY_THRESHOLD)]
        shares = interpolate_rows(points, np.vstack([rows, uniform_shares]), range(SHARE_COUNT))
        sharing_id = SharingId(self.simulation.random.randbytes(DIGEST_SIZE), role)
        self.sharings[session_id][sharing_id] = shard_index, shares

    def _draw_vector(self, length: int) -> FieldVector:
        return expand_seed(self.simulation.random.randbytes(DIGEST_SIZE), length)
