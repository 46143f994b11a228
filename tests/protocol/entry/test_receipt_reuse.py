"""Receipts are valid for one signed version only, because holders store a share under its digest."""

import pytest
from msgspec.structs import replace

from peermean.protocol.entry import frames
from peermean.protocol.entry.header import compute_lane_dealer_statement
from peermean.protocol.register.versions import Rank
from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import open_ready_session, record_type


@pytest.mark.parametrize(
    "changes", [{"allows_repeat": True}, {"rank": Rank.MIGRATED}], ids=lambda item: min(item)
)
@pytest.mark.parametrize("is_lane_mask", [False, True], ids=["entry", "lane_mask"])
def test_receipts_certify_no_other_version_of_the_same_sharings(is_lane_mask, changes):
    network = EntryNetwork(20)
    cheater = network.assignment.shards[1].holders[0]
    entry = network.get_component(cheater)
    entry.submitter._issuers.select_issuer = lambda session_ids: cheater
    evidence = record_type(network, cheater, frames.Certify)
    network.check_committed(network.submit_input(cheater, open_ready_session(network), Rank.STANDING))

    header = next(frame.header for _, frame in evidence if frame.header.scope.is_lane_mask == is_lane_mask)
    unsigned = replace(header.signed, **changes)
    digest = unsigned.version.digest
    statement = compute_lane_dealer_statement(digest) if is_lane_mask else digest
    other_header = replace(
        header, signed=replace(unsigned, signature=entry.services.identity.sign(statement))
    )
    answers = [
        record_type(network, member, (frames.Signature, frames.EvidenceRequest)) for member in range(20)
    ]
    for verifier, frame in list(evidence):
        if frame.header == header:
            entry.channel.send_encrypted(verifier, replace(frame, header=other_header))
    network.simulation.run_for(1)
    assert {type(frame) for sent in answers for _, frame in sent} == {frames.EvidenceRequest}
