"""A simulated network with the entry, repair and snapshot components. The test plays the chain."""

from functools import partial
from unittest.mock import patch

from peermean.crypto.field import encode_vector
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.opening import ShareDecoder, sum_shares
from peermean.crypto.sharing.parameters import READ_QUORUM, ROW_COUNT
from peermean.protocol.repair.component import RepairComponent
from peermean.protocol.snapshot.certificates import verify_certificate
from peermean.protocol.snapshot.component import SnapshotComponent
from peermean.testing import entry_network
from peermean.testing.entry_network import EntryEngine, EntryNetwork
from tests.protocol.entry.support import alter_type

FLOOD_SECONDS = 0.01
LANE_MASKS = "lane masks"


class ClosingEngine(EntryEngine):
    def __init__(self, network, component_class, sessions, roster, identity, host):
        super().__init__(component_class, {}, roster, identity, host)
        self.repair = RepairComponent(self.services, self.entry)
        self.snapshots = SnapshotComponent(self.services, self.entry, self.repair, network.flood_certificate)
        self.add_components(self.repair, self.snapshots)
        self.summands = {}
        self.snapshots.summand_listeners.append(self._record_summands)
        self.snapshots.lane_mask_listeners.append(
            lambda key, ids: self._record_summands(key, LANE_MASKS, ids)
        )
        for session in sessions.values():
            self.open_session(session)

    def open_session(self, session):
        for component in self.components:
            component.open_session(session)

    def finish_session(self, session_id):
        for component in self.components:
            component.finish_session(session_id)

    def _record_summands(self, session_id, sum_key, sharing_ids):
        assert (session_id, sum_key) not in self.summands
        assert all(self.entry.shares.read_shares(session_id, key) for key in sharing_ids)
        self.summands[session_id, sum_key] = sharing_ids


class ClosingNetwork(EntryNetwork):
    def __init__(self, member_count, **options):
        self.certificates = []
        with patch.object(entry_network, "EntryEngine", partial(ClosingEngine, self)):
            super().__init__(member_count, **options)
        self.members = range(member_count)
        self.shard_indexes = range(len(self.assignment.shards))

    def get_engine(self, member):
        return self.simulation.nodes[member].engine

    def run_on_engines(self, action, members=None):
        for member in self.members if members is None else members:
            self.run_on_member(member, lambda _, member=member: action(self.get_engine(member)))

    def send_frame(self, sender, recipient, frame):
        self.run_on_engines(lambda engine: engine.services.send_frame(recipient, frame), [sender])

    def alter_frames(self, members, frame_type, alter):
        """Apply `alter_type` to `members`. Return a function that counts the changed and dropped frames."""
        altered = [alter_type(self, member, frame_type, alter) for member in members]
        return lambda: sum(map(len, altered))

    def drop_frames(self, members, frame_type):
        return self.alter_frames(members, frame_type, lambda peer, frame: None)

    def record_frames(self, frame_type, members=None):
        """Return a list that receives each such frame of `members`, before its encryption."""
        frames = []
        self.alter_frames(
            members or self.members, frame_type, lambda peer, frame: frames.append(frame) or frame
        )
        return frames

    def open_session(self):
        session_id = super().open_session(members=())
        self.run_on_engines(lambda engine: engine.open_session(self.sessions[session_id]))
        return session_id

    def commit_inputs(self, session_id, members):
        requests = [self.submit_input(member, session_id) for member in members]
        self.check_committed(*requests)
        return requests

    def close_sessions(self, *session_ids, members=None):
        self.run_on_engines(lambda engine: engine.snapshots.close_sessions(session_ids), members)

    def flood_certificate(self, certificate):
        verify_certificate(self.roster, certificate)
        self.certificates.append(certificate)
        deliver = partial(
            self.run_on_engines, lambda engine: engine.snapshots.handle_certificate(certificate)
        )
        self.simulation.call_later(FLOOD_SECONDS, deliver)

    def list_certificates(self, session_id, shard_index):
        return [
            item
            for item in self.certificates
            if item.shard_index == shard_index and session_id in item.snapshots
        ]

    def wait_for_certificates(self, session_id):
        """Return the first certificate of each shard."""
        list_certificates = partial(self.list_certificates, session_id)
        self.simulation.run_until(lambda: all(map(list_certificates, self.shard_indexes)), 60, 0.001)
        return [list_certificates(index)[0] for index in self.shard_indexes]

    def decide_manifest(self, session_id, certificates=None, dropped_members=()):
        certificates = certificates or self.wait_for_certificates(session_id)
        self.run_on_engines(
            lambda engine: engine.snapshots.handle_manifest(session_id, certificates, dropped_members)
        )

    def check_total(self, session_id, requests, excused_members=()):
        """Demand every other live holder's summands, and that they open to the sum of exactly `requests`."""
        members = sorted(set(self.simulation.list_live_members()).difference(excused_members))
        shards = {**dict(enumerate(self.assignment.shards)), LANE_MASKS: self.assignment.lane_mask_shard}
        holders = {
            key: [item for item in members if item in shard.share_indexes] for key, shard in shards.items()
        }
        self.simulation.run_until(
            lambda: all(
                (session_id, key) in self.get_engine(item).summands for key in shards for item in holders[key]
            )
        )
        *shard_sums, lane_masks = (self._open_sum(session_id, key, holders[key]) for key in shards)
        batch = self._batch
        witnesses = [batch.merged_circuit.merge_witnesses([request.witness]) for request in requests]
        inputs = [batch.split_vector(batch.circuit.compute_output(witness))[0] for witness in witnesses]
        total = sum_shares(shard_sums, [lane_masks])
        assert total.tolist() == sum_shares(inputs, [])[: len(total)].tolist()

    def check_close(self, session_id, requests, excused_members=()):
        self.close_sessions(session_id)
        self.decide_manifest(session_id)
        self.check_total(session_id, requests, excused_members)

    def _open_sum(self, session_id, sum_key, holders):
        row_count = 1 if sum_key == LANE_MASKS else ROW_COUNT
        sums = {}
        for engine in map(self.get_engine, holders):
            added, subtracted = [], []
            for sharing_id in engine.summands[session_id, sum_key]:
                shares = engine.entry.shares.read_shares(session_id, sharing_id)
                (subtracted if sharing_id.role is Role.MASK else added).append(shares)
            for index in added[0]:
                sums[index] = sum_shares(
                    [item[index] for item in added], [item[index] for item in subtracted]
                )
        vectors = []
        for indexes in (list(sums)[:READ_QUORUM], list(sums)[-READ_QUORUM:]):  # No share may be false.
            decoder = ShareDecoder(self._batch.aligned_lengths[0], row_count, bytes(32))
            for index in indexes:
                decoder.add_share(index, encode_vector(sums[index]))
            vectors.append(decoder.vector)
        assert vectors[0].tolist() == vectors[1].tolist()
        return vectors[0]


def create_session(member_count=20, input_count=8, **options):
    """Return a network, an open session with lane masks, and the committed requests of the first members."""
    network = ClosingNetwork(member_count, **options)
    session_id = network.open_session()
    requests = network.commit_inputs(session_id, range(input_count))
    network.simulation.run_until(lambda: network.has_lane_masks(session_id))
    return network, session_id, requests
