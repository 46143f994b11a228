"""A coordinator that omits certified entries loses votes, and the omitted members can prove it."""

import random

import msgspec
import pytest

from peermean.membership.roster import save_roster
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.dealers import is_guest
from peermean.protocol.core.frames import encode
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.agreement.messages import CertificateSet
from peermean.protocol.phases.agreement.phase import ManifestAgreement
from peermean.protocol.phases.agreement.reporter import Reporter
from peermean.protocol.sessions.outcome import decode_outcome, describe_omissions, verify_outcome
from peermean.protocol.status import Observation
from peermean.testing.cheaters.trials import get_first_leader, get_roster
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.cli.support import run_command
from tests.protocol.absence_support import ISOLATED, LIVE, ROSTER, create_retry_engine, create_session
from tests.protocol.agreement_harness import Network, create_entry, get_dealing_digest

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 64


def create_omitting_agreement(victims):
    class OmittingAgreement(ManifestAgreement):
        def create_plan(self, entries, accusations):
            return super().create_plan(
                [entry for entry in entries if entry.member not in victims], accusations
            )

    return OmittingAgreement


class HidingAgreement(ManifestAgreement):
    """Supplies certificates to its neighbors from `first_view` on, but never to the view's coordinator."""

    first_view = 0

    def __init__(self, context, *arguments):
        super().__init__(context, *arguments)
        send = context.send

        def send_unless_hidden(peer, message, kind="direct"):
            clock = context.network.agreements[context.own_index].consensus.clock
            is_hidden = peer == clock.leader or clock.view < self.first_view
            if not (is_hidden and isinstance(message, CertificateSet)):
                send(peer, message, kind)

        context.send = send_unless_hidden


def list_followers(network, view_count=8):
    leaders = set(map(network.get_leader, range(view_count)))
    return [member for member in network.members if member not in leaders | network.absent]


def hide_used_dealing(network, cheater, first_view=0):
    """Certify an entry of `cheater` that uses a dealing whose certificate only `cheater` holds."""
    entry = network.contributions[cheater].own_entry_certificate.entry
    slot = next(slot for slot, digest in enumerate(entry.used_dealings) if digest)
    issuer = network.roster.mask_issuers[cheater][slot]
    digest = get_dealing_digest(issuer, variant=1 + cheater)
    network.certify_dealing(issuer, digest)
    for member in set(network.members) - {cheater}:
        network.contributions[member].dealings.pop((issuer, digest), None)
    used_dealings = (*entry.used_dealings[:slot], digest, *entry.used_dealings[slot + 1 :])
    network.certify_entry(msgspec.structs.replace(entry, used_dealings=used_dealings))
    network.classes[cheater] = type("StagedAgreement", (HidingAgreement,), {"first_view": first_view})


@pytest.mark.parametrize("cheater_count", [1, 6])
def test_omitting_a_tenth_of_the_members_fails_in_every_view(cheater_count):
    network = Network(MEMBER_COUNT)
    leaders = map(network.get_leader, range(cheater_count))
    network.classes = dict.fromkeys(leaders, create_omitting_agreement(list_followers(network)[:6]))
    assert network.start().run_to_decision().get_exclusions() == {}
    assert network.get_decision().view == cheater_count


def test_hidden_certificates_do_not_open_a_view_for_omissions():
    network = Network(MEMBER_COUNT)
    followers = list_followers(network)
    for cheater in followers[:6]:
        hide_used_dealing(network, cheater)
    network.classes[network.get_leader(3)] = create_omitting_agreement(followers[:18])
    assert network.start().run_to_decision().get_exclusions() == {}
    assert network.get_decision().view == 1


def test_certificates_that_are_revealed_in_stages_fail_only_one_view():
    network = Network(MEMBER_COUNT)
    for index, cheater in enumerate(list_followers(network)[:14]):
        hide_used_dealing(network, cheater, first_view=index % 2)
    assert network.start().run_to_decision().get_exclusions() == {}
    assert network.get_decision().view == 1


@pytest.mark.parametrize("view", [0, 1])
def test_coordinator_that_proposes_before_the_reports_loses_votes(view):
    network = Network(MEMBER_COUNT)
    victims = list_followers(network)[: 6 if view else 8]
    entries = [create_entry(network.roster, member) for member in network.members]

    class EarlyAgreement(create_omitting_agreement(victims)):
        def plan_manifest(self, on_manifest):
            self._plan = self.create_plan(entries, [])
            self._advance_plan(self._plan, on_manifest)

    network.classes[network.get_leader(0)] = create_omitting_agreement(victims)
    network.classes[network.get_leader(view)] = EarlyAgreement
    assert network.start().run_to_decision().get_exclusions() == {}
    assert network.get_decision().view == view + 1


def test_honest_coordinator_gets_a_quorum_with_hidden_certificates_and_a_quarter_absent():
    network = Network(120, absent=random.Random(3).sample(range(120), 30))
    for member in set(network.members) - network.absent:
        if len(set(network.roster.neighbors[member]) - network.absent) < RECEIPT_THRESHOLD:
            network.abstainers.add(member)
    cheaters = [member for member in list_followers(network) if member not in network.abstainers][:6]
    for cheater in cheaters:
        hide_used_dealing(network, cheater)
    for context in network.start().contexts.values():
        context.is_retry = True
    manifest = network.run_to_decision()
    live_views = [view for view in range(8) if network.get_leader(view) not in network.absent]
    assert network.get_decision().view == live_views[1]
    assert set(cheaters) <= set(manifest.list_counted())


def test_neighbors_object_to_the_omission_of_guests():
    class OmittingAgreement(ManifestAgreement):
        def create_plan(self, entries, accusations):
            own_entries = [entry for entry in entries if not is_guest(ROSTER, entry.member)]
            return super().create_plan(own_entries, accusations)

    class AbstainingAgreement(ManifestAgreement):
        """Uses up the spare votes, so that those of the guests' neighbors decide."""

        def validate_entries(self, manifest, on_valid):
            if manifest.guests:
                super().validate_entries(manifest, on_valid)

    def create_engine(agreement_class):
        return create_retry_engine({"agreement_class": agreement_class})

    leaders = (get_first_leader(ROSTER, "manifest", view) for view in range(MEMBER_COUNT))
    leader = next(member for member in leaders if member in LIVE)
    guest_neighbors = {neighbor for guest in ISOLATED for neighbor in ROSTER.neighbors[guest]}
    abstainers = [member for member in LIVE if member not in (leader, *ISOLATED, *guest_neighbors)]
    spare_count = len(LIVE) - len(ISOLATED) - ROSTER.quorum
    engine_classes = dict.fromkeys(abstainers[:spare_count], create_engine(AbstainingAgreement))
    session = create_session(engine_classes | {leader: create_engine(OmittingAgreement)})
    session.close()
    assert len(session.wait_for_result(LIVE).excluded) == MEMBER_COUNT - len(LIVE)


def test_neighbors_do_not_object_for_a_member_with_two_certified_entries():
    network = Network(MEMBER_COUNT)
    leader = network.get_leader(0)
    cheaters = [
        member for member in list_followers(network) if leader not in network.roster.neighbors[member]
    ]
    for cheater in cheaters[:6]:
        attested = network.contributions[cheater].own_entry_certificate
        network.certify_entry(create_entry(network.roster, cheater, network.roster.mask_issuers[cheater]))
        for neighbor in network.roster.neighbors[cheater]:
            network.contributions[neighbor].entries[cheater] = attested
    network.classes = {leader: create_omitting_agreement(cheaters[:6])}
    assert list(network.start().run_to_decision().get_exclusions()) == cheaters[:6]
    assert network.get_decision().view == 0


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


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("awaits_all", [False, True])
def test_neighbors_observe_the_coordinator_that_omits_a_reported_entry(monkeypatch, awaits_all, seed):
    """A report does not await the last neighbor's entry. With `awaits_all` it does, so all 8 observe."""
    if awaits_all:
        monkeypatch.setattr(f"{Reporter.__module__}.UNAWAITED_NEIGHBOR_COUNT", 0)
    attesters, build_report = set(), Reporter.build_report

    def record_attester(reporter):
        if any(entry.member == victim for entry in reporter.attested_entries):
            attesters.add(reporter.context.own_index)
        return build_report(reporter)

    monkeypatch.setattr(Reporter, "build_report", record_attester)
    roster = get_roster(MEMBER_COUNT)
    leader = get_first_leader(roster, "manifest")
    victim = next(
        member for member in range(1, MEMBER_COUNT) if leader not in (member, *roster.neighbors[member])
    )
    instance_class = type(
        "OmittingInstance", (Instance,), {"agreement_class": create_omitting_agreement([victim])}
    )
    engine_class = type("OmittingEngine", (Engine,), {"instance_class": instance_class})
    simulation = Simulation(MEMBER_COUNT, seed=seed, cheaters={leader: engine_class})
    session = FreightSession(simulation)
    session.close()
    name = roster.members[victim].name
    assert list(session.wait_for_result(range(MEMBER_COUNT)).excluded) == [name]
    simulation.run_for(2)
    observers = {
        node.index: status.observations
        for node in simulation.nodes
        if (status := node.engine.owner.get_status(session.id)).observations
    }
    description = f"omitted the certified entry of {name}, which this node had reported"
    assert len(observers) >= (len(roster.neighbors[victim]) if awaits_all else 1)
    assert set(observers) == attesters
    assert set(observers) <= set(roster.neighbors[victim])
    assert set(map(tuple, observers.values())) == {(Observation(roster.members[leader].name, description),)}


def test_hidden_certificates_cause_no_observation_of_an_honest_coordinator():
    network = Network(MEMBER_COUNT)
    for cheater in list_followers(network)[:6]:
        hide_used_dealing(network, cheater)
    network.start().run_to_decision()
    assert network.get_decision().view == 1
    assert network.observations == []
