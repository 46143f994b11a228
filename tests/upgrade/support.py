"""Simulated members with the disks of an earlier release."""

from functools import partial

import msgspec
import numpy as np

from peermean.crypto.multisignatures import aggregate_signatures
from peermean.protocol.core.quorum import QuorumCertificate, encode_bitmap
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, create_members

IDENTITIES, ROSTER = create_members(12, 8, 0)


def sign_quorum(statement, signers=range(ROSTER.member_count)):
    signature = aggregate_signatures(IDENTITIES[signer].sign_vote(statement) for signer in signers)
    return QuorumCertificate(encode_bitmap(np.isin(range(ROSTER.member_count), signers)), signature)


def read_disks(path):
    return msgspec.msgpack.decode(path.read_bytes())


def restart_from_disks(disks, seed=2, absent_members=(), **options):
    simulation = Simulation(len(disks), seed, protocol_version=6, **options)
    for node, disk in zip(simulation.nodes, disks, strict=True):
        simulation.crash(node.index)
        node.disk = dict(disk)
    for node in simulation.nodes:
        if node.index not in absent_members:
            simulation.restart(node.index)
    return simulation


def replace_disk(simulation, member, disk):
    simulation.crash(member)
    simulation.nodes[member].disk = dict(disk)
    simulation.restart(member)


def suspend_chain(simulation):
    """Admit no session until the members restart."""
    for node in simulation.nodes:
        node.engine.chain._update_slots = lambda: None


def store_inputs(simulation, session_id, submissions_by_member):
    """Write the submissions only to their members' disks, as every earlier release did."""

    def store_input(engine, submission):
        registry = engine.lifecycle.registry
        record = registry.unfinished[bytes.fromhex(session_id)]
        engine.lifecycle.submissions.save_submission(record, registry.get_spec(record), submission, False)
        engine.owner._record_input_change(record, has_input=True)

    simulation.run_for(1)
    for member, submission in submissions_by_member.items():
        node = simulation.nodes[member]
        node.execute(node.host, partial(store_input, node.engine, submission))
    simulation.run_for(1)


def create_stored_session(simulation, submitters=None, **options):
    """Return a session that is not admitted, with the stored inputs of `submitters`, by default of all."""
    suspend_chain(simulation)
    session = FreightSession(simulation, submitters=(), **options)
    members = simulation.list_live_members() if submitters is None else submitters
    store_inputs(simulation, session.id, {item: session.market.get_submission(item) for item in members})
    return session


def stop_for_upgrade(simulation):
    """Stop all members, so that they migrate their stores at their next start."""
    for node in simulation.nodes:
        simulation.crash(node.index)
        del node.disk["chain-started"]
