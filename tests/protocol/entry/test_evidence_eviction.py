"""Cheaters that fill the verifiers' memory with incomplete evidence."""

from msgspec.structs import replace

from peermean.protocol.entry import frames, verifier
from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import OWNER, alter_type, list_issuers, open_ready_session


def test_old_evidence_of_cheaters_is_evicted_before_a_larger_honest_entry(monkeypatch):
    """The limit is scaled to 1.5 entries. The real one takes more cheaters or longer inputs."""
    network = EntryNetwork(9)
    session_id = open_ready_session(network)
    circuit = network.get_component(OWNER).context.get_batch((session_id,)).circuit
    entry_bytes = circuit.parameters.proof_size + 2 * verifier.PENDING_OVERHEAD_BYTES
    monkeypatch.setattr(verifier, "MAX_PENDING_BYTES", 1.5 * entry_bytes)
    for cheater in list_issuers(network)[-2:]:
        alter_type(network, cheater, frames.Challenge, lambda peer, frame: replace(frame, verifiers=()))
        network.get_component(cheater).submitter._issuers.select_issuer = lambda _, cheater=cheater: cheater
        network.submit_input(cheater, session_id)
    network.simulation.run_for(10)
    eviction_count = network.sum_counter("entry_evicted_evidence")
    network.check_committed(network.submit_input(OWNER, session_id))
    assert network.sum_counter("entry_evicted_evidence") > eviction_count
