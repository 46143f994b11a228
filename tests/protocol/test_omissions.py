"""A coordinator that omits certified entries loses votes, and the omitted members can prove it."""

import msgspec
import pytest

from peermean.membership.roster import save_roster
from peermean.protocol.core.frames import encode
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.agreement.phase import ManifestAgreement
from peermean.protocol.phases.agreement.validation import FIRST_OMISSION_VIEW
from peermean.protocol.sessions.outcome import decode_outcome, describe_omissions, verify_outcome
from peermean.testing.cheaters.trials import get_first_leader, get_roster
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.cli.support import run_command
from tests.protocol.agreement_harness import Network, create_entry, get_dealing_digest

MEMBER_COUNT = 64


def create_omitting_agreement(victims):
    class OmittingAgreement(ManifestAgreement):
        def create_plan(self, entries, accusations):
            return super().create_plan(
                [entry for entry in entries if entry.member not in victims], accusations
            )

    return OmittingAgreement


@pytest.mark.parametrize(
    ("cheater_count", "is_omitted"), [(FIRST_OMISSION_VIEW, False), (FIRST_OMISSION_VIEW + 1, True)]
)
def test_omitting_a_tenth_of_the_members_fails_in_the_first_views(cheater_count, is_omitted):
    network = Network(MEMBER_COUNT)
    leaders = list(map(network.get_leader, range(cheater_count)))
    victims = [member for member in network.members if member not in leaders][:6]
    network.classes = dict.fromkeys(leaders, create_omitting_agreement(victims))
    manifest = network.start().run_to_decision()
    assert network.get_decision().view == FIRST_OMISSION_VIEW
    assert list(manifest.get_exclusions()) == (victims if is_omitted else [])


@pytest.mark.parametrize("is_certified", [False, True])
def test_neighbors_object_only_if_the_unlisted_dealing_of_an_omitted_entry_is_certified(is_certified):
    network = Network(MEMBER_COUNT)
    leader = network.get_leader(0)
    victims = [member for member in network.members if member != leader][:6]
    for victim in victims:
        issuer, entry = network.roster.neighbors[victim][0], create_entry(network.roster, victim)
        digest = get_dealing_digest(issuer, variant=1)
        network.certify_entry(
            msgspec.structs.replace(entry, used_dealings=(digest, *entry.used_dealings[1:]))
        )
        if is_certified:
            network.certify_dealing(issuer, digest)
    network.classes = {leader: create_omitting_agreement(victims)}
    manifest = network.start().run_to_decision()
    assert (network.get_decision().view, list(manifest.get_exclusions())) == (
        (1, []) if is_certified else (0, victims)
    )


def test_coordinator_fetches_an_attested_entry_that_its_member_does_not_report():
    network = Network(MEMBER_COUNT)
    member = next(member for member in network.members if member != network.get_leader(0))
    network.contributions[member].own_entry_certificate = None
    for neighbor in network.roster.neighbors[member][1:]:
        del network.contributions[neighbor].entries[member]
    assert network.get_leader(0) not in network.roster.neighbors[member][:1]
    assert member in network.start().run_to_decision().list_counted()


@pytest.fixture(scope="module")
def omission():
    """The roster, and the name and outcome of a victim. Its neighbor without an input is omitted too."""
    roster = get_roster(MEMBER_COUNT)
    leader = get_first_leader(roster, "manifest")
    victim = next(member for member in range(1, MEMBER_COUNT) if member != leader)
    empty_victim = next(member for member in roster.neighbors[victim] if member not in (0, leader))
    agreement_class = create_omitting_agreement({victim, empty_victim})
    instance_class = type("OmittingInstance", (Instance,), {"agreement_class": agreement_class})
    engine_class = type("OmittingEngine", (Engine,), {"instance_class": instance_class})
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters={leader: engine_class})
    session = FreightSession(simulation, submitters=set(range(MEMBER_COUNT)) - {empty_victim})
    session.close()
    assert len(session.wait_for_result([victim]).excluded) == 2
    return roster, roster.members[victim].name, simulation.nodes[victim].engine.owner.get_outcome(session.id)


def test_verify_shows_the_omitted_input(omission, tmp_path):
    roster, name, outcome = omission
    assert len(decode_outcome(outcome).omission_proofs) == 2
    assert list(describe_omissions(roster, outcome)) == [name]
    save_roster(roster, tmp_path / "roster.json")
    (tmp_path / "outcome").write_bytes(outcome)
    assert f"Proven: {name} " in run_command(
        "verify", tmp_path / "outcome", "--roster", tmp_path / "roster.json"
    )


def test_forged_proof_proves_nothing_and_is_not_stored(omission):
    roster, _, data = omission
    outcome = decode_outcome(data)
    proofs = (b"\xc1", *(proof[:-1] + bytes([proof[-1] ^ 1]) for proof in outcome.omission_proofs))
    forged = encode(msgspec.structs.replace(outcome, omission_proofs=proofs))
    assert describe_omissions(roster, forged) == {}
    assert decode_outcome(verify_outcome(roster, forged).encoded).omission_proofs == ()
