"""Agreement on the manifest among honest members, with absences, losses and late reports."""

import msgspec
import pytest

from peermean.protocol.phases.agreement.messages import CertificateSet
from peermean.protocol.phases.contribution.messages import EntryCertified
from tests.protocol.agreement_harness import Network, create_entry, get_dealing_digest

pytestmark = pytest.mark.dealing_only


def pick_followers(network, count):
    """Return members that lead none of the first views."""
    leaders = {network.get_leader(view) for view in range(5)}
    return [member for member in network.members if member not in leaders][:count]


def list_delays(network, member):
    return [delay for step in network.contexts[member].steps if (delay := step.describe_delay())]


@pytest.mark.parametrize("member_count", [9, 12, 40])
def test_every_member_is_counted_in_the_first_view(member_count):
    network = Network(member_count, empty=[3]).start()
    manifest = network.run_to_decision()
    assert manifest.list_counted() == [member for member in network.members if member != 3]
    assert manifest.get_exclusions() == {3: "no input"}
    assert network.get_decision().view == 0
    assert network.message_counts["Poll"] == network.message_counts["CertificateRequest"] == 0
    assert network.violations == network.observations == []


def test_down_leaders_are_skipped_before_anyone_has_reported():
    leaders = [Network().get_leader(view) for view in range(2)]
    network = Network(absent=leaders)
    network.report_ticks = dict.fromkeys(network.members, 50)
    network.start()
    assert network.run_until(
        lambda: all(a.consensus.clock.view == 2 for a in network.agreements.values()), 49
    )
    assert network.collector_messages == []
    manifest = network.run_to_decision()
    name = network.roster.members[network.get_leader(2)].name
    reason = f"absent according to coordinator {name}: its neighbors reported it as unreachable or late"
    assert manifest.get_exclusions() == dict.fromkeys(leaders, reason)


def test_slow_member_is_awaited():
    network = Network()
    (slow_member,) = pick_followers(network, 1)
    entry = network.contributions[slow_member].own_entry_certificate.entry
    network.remove_entry(slow_member)
    network.report_ticks[slow_member] = 30
    network.schedule(29, network.certify_entry, entry)
    assert network.start().run_to_decision().list_counted() == list(network.members)


def test_neighbors_supply_the_late_entry_of_a_member_that_withholds_its_report():
    network = Network(300)
    (slow_member,) = pick_followers(network, 1)
    certificate = network.contributions[slow_member].own_entry_certificate
    network.remove_entry(slow_member)
    network.report_ticks[slow_member] = 10_000
    network.schedule(8, network.certify_entry, certificate.entry)
    network.schedule(
        8,
        lambda *arguments: network.contexts[slow_member].multicast(*arguments),
        network.roster.neighbors[slow_member],
        EntryCertified(certificate),
    )
    assert slow_member in network.start().run_to_decision(tick_limit=13).list_counted()


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("report_ticks", "is_counted"), [(48, True), (70, False), (100_000, False)])
def test_member_with_a_slow_clock_is_awaited_for_a_bounded_time(report_ticks, is_counted, seed):
    network = Network(seed=seed)
    (slow_member,) = pick_followers(network, 1)
    entry = network.contributions[slow_member].own_entry_certificate.entry
    network.remove_entry(slow_member)
    network.contributions[slow_member].is_in_progress = True
    network.report_ticks[slow_member] = report_ticks
    network.schedule(report_ticks - 1, network.certify_entry, entry)
    manifest = network.start().run_to_decision()
    assert manifest.list_counted() == [
        member for member in network.members if is_counted or member != slow_member
    ]
    assert network.get_decision().view == 0


@pytest.mark.parametrize("is_dealing", [True, False])
def test_member_that_reports_without_an_entry_is_awaited_only_if_it_is_dealing(is_dealing):
    network = Network()
    (member,) = pick_followers(network, 1)
    entry = network.contributions[member].own_entry_certificate.entry
    network.remove_entry(member)
    network.contributions[member].is_in_progress = is_dealing
    network.schedule(20, network.certify_entry, entry)
    assert (member in network.start().run_to_decision().list_counted()) == is_dealing


def test_coordinator_checks_no_signature_of_an_attested_certificate(monkeypatch):
    monkeypatch.setattr(
        "peermean.protocol.phases.agreement.known_certificates.verify_entry_certificate", pytest.fail
    )
    network = Network().start()
    assert network.run_to_decision().list_counted() == list(network.members)


@pytest.mark.parametrize("has_valid_copy", [False, True])
def test_forged_certificate_with_two_attestations_costs_no_view(has_valid_copy):
    network = Network()
    leader = network.get_leader(0)
    cheater = min(set(network.members) - {leader, *network.roster.neighbors[leader]})
    certificate = network.contributions[cheater].own_entry_certificate
    forged = msgspec.structs.replace(certificate, receipts=network.sign_receipts(cheater, bytes(32)))
    if not has_valid_copy:
        network.remove_entry(cheater)
    network.contributions[cheater].own_entry_certificate = forged
    for accomplice in network.roster.neighbors[cheater][:2]:
        network.contributions[accomplice].entries[cheater] = forged
    assert list(network.start().run_to_decision().get_exclusions()) == ([] if has_valid_copy else [cheater])
    assert network.get_decision().view == 0
    assert (leader, cheater, f"the entry certificate of member {cheater} is invalid") in network.observations


def test_reports_wait_only_briefly_for_neighbors_without_an_entry():
    network = Network(12)
    for member in pick_followers(network, 2):
        network.remove_entry(member)
    assert len(network.start().run_to_decision(tick_limit=10).list_counted()) == 10


def test_absent_member_is_not_awaited_although_too_few_live_neighbors_report_it():
    roster, leader = Network(100).roster, Network(100).get_leader(0)
    member = int(roster.get_distances(leader).argmax())
    network = Network(100, absent=[member, *roster.neighbors[member][:6]])
    assert len(network.start().run_to_decision(tick_limit=10).list_counted()) == 93


def test_member_that_resumes_during_the_dealings_is_awaited():
    network = Network()
    (member,) = pick_followers(network, 1)
    entry = network.contributions[member].own_entry_certificate.entry
    network.remove_entry(member)
    network.report_ticks = dict.fromkeys(network.members, 20)
    network.start().crash(member)
    network.schedule(14, network.restart, member)
    network.schedule(30, network.certify_entry, entry)
    assert not network.run_to_decision().get_exclusions()


@pytest.mark.parametrize("suspicion_count", [2, 5])
def test_suspicions_do_not_end_the_wait_while_three_neighbors_hear_the_member(suspicion_count):
    network = Network()
    (slow_member,) = pick_followers(network, 1)
    entry = network.contributions[slow_member].own_entry_certificate.entry
    network.remove_entry(slow_member)
    network.report_ticks[slow_member] = 10
    network.schedule(9, network.certify_entry, entry)
    network.start()
    for neighbor in network.roster.neighbors[slow_member][:suspicion_count]:
        network.contexts[neighbor].is_down = slow_member.__eq__
    assert slow_member in network.run_to_decision().list_counted()


def test_member_that_never_reports_is_counted_through_its_neighbors():
    network = Network()
    crashed_member, mute_member = pick_followers(network, 2)
    network.report_ticks[mute_member] = 10_000
    network.start().crash(crashed_member)
    assert network.run_to_decision().list_counted() == list(network.members)
    assert network.get_decision().view == 0


@pytest.mark.parametrize("relay_loss", [0.2, 1.0])
def test_lost_reports_and_votes_are_polled(relay_loss):
    network = Network(40)
    network.relay_loss = relay_loss
    assert network.start().run_to_decision().list_counted() == list(network.members)
    assert network.get_decision().view == 0


def test_dealing_without_an_entry_is_fetched_from_its_users():
    network = Network()
    (dealer,) = pick_followers(network, 1)
    network.remove_entry(dealer)
    manifest = network.start().run_to_decision()
    assert manifest.get_entry(dealer) is None
    assert manifest.get_exclusions()[dealer].endswith("it was online, but had no certified contribution")
    assert manifest.get_dealing_digests(dealer) == (get_dealing_digest(dealer),)
    assert len(manifest.list_counted()) == len(network.members) - 1


def test_issuer_with_two_certified_dealings_excludes_no_user():
    network = Network()
    (issuer,) = pick_followers(network, 1)
    user, second_digest = network.roster.neighbors[issuer][0], get_dealing_digest(issuer, 1)
    network.certify_dealing(issuer, second_digest)
    for holder in network.roster.neighbors[issuer][1:]:
        del network.contributions[holder].dealings[issuer, second_digest]
    entry = create_entry(network.roster, user)
    used = tuple(
        second_digest if digest == get_dealing_digest(issuer) else digest for digest in entry.used_dealings
    )
    network.certify_entry(msgspec.structs.replace(entry, used_dealings=used))
    manifest = network.start().run_to_decision()
    assert manifest.list_counted() == list(network.members)
    assert manifest.get_dealing_digests(issuer) == (get_dealing_digest(issuer), second_digest)
    assert manifest.count_mask_uses(issuer, second_digest, user)
    assert not manifest.count_mask_uses(issuer, get_dealing_digest(issuer), user)


def test_user_of_an_uncertified_dealing_is_dropped():
    network = Network()
    (user,) = pick_followers(network, 1)
    entry = create_entry(network.roster, user)
    network.certify_entry(msgspec.structs.replace(entry, used_dealings=(bytes(32), *entry.used_dealings[1:])))
    assert list(network.start().run_to_decision().get_exclusions()) == [user]


@pytest.mark.parametrize(
    ("complaint_count", "reason"), [(2, "absent according to"), (3, "invalid contribution")]
)
def test_member_is_named_as_a_cheater_only_on_three_complaints(complaint_count, reason):
    network = Network()
    (accused,) = pick_followers(network, 1)
    network.remove_entry(accused)
    network.add_complaints(accused, complaint_count)
    assert network.start().run_to_decision().get_exclusions()[accused].startswith(reason)


def test_weakly_connected_entry_is_pruned_and_recorded_without_blame():
    network = Network(40)
    (victim,) = pick_followers(network, 1)
    cut_neighbors = network.roster.neighbors[victim][2:]
    network.certify_entry(create_entry(network.roster, victim, cut_neighbors))
    for neighbor in cut_neighbors:
        network.certify_entry(create_entry(network.roster, neighbor, [victim]))
    exclusions = network.start().run_to_decision().get_exclusions()
    assert list(exclusions) == [victim]
    assert exclusions[victim].startswith("omitted for the privacy rule")
    assert network.observations == []
    assert {member for member, slot in network.agreements.items() if slot.agreement.omitted_entries} == {
        victim,
        *network.roster.neighbors[victim],
    }


def test_abstaining_neighborhood_is_covered_by_evidence():
    network = Network(40)
    network.abstainers = set(network.roster.neighbors[0][:5])
    network.start()
    voter = network.agreements[1].consensus.voter
    assert network.run_until(lambda: voter.lock is not None, 100)
    evidence = msgspec.msgpack.decode(voter.lock.certificate.evidence, type=CertificateSet)
    assert 0 in {certificate.entry.member for certificate in evidence.entries}
    assert network.run_to_decision().list_counted() == list(network.members)


def test_manifest_shows_that_a_session_has_too_few_inputs():
    network = Network(12, empty=range(3, 12)).start()
    manifest = network.run_to_decision()
    assert manifest.describe_shortfall(0, 5).startswith("too few inputs: 3 of the required 5 (")
    assert [manifest.count_inputs(index) for index in range(2)] == [3, 12]
    assert (manifest.is_retry, network.get_decision().view) == (False, 0)


def test_too_many_absent_members_cause_a_retry_in_the_first_live_view():
    network = Network(120, absent=range(0, 120, 3), has_ring_masks=False).start()
    assert "private: 40 of 120 members were absent" in network.run_to_decision().describe_retry()
    assert all(network.get_leader(view) in network.absent for view in range(network.get_decision().view))


def test_missing_quorum_delays_and_resumes():
    network = Network().start()
    leader = network.get_leader(0)
    side = {leader, *network.roster.neighbors[leader]}
    network.partition(side)
    network.run_for(70)
    assert list_delays(network, leader)[0].startswith("no quorum: 9 of the required 16 members have answered")
    network.run_for(500)
    assert not any(network.decisions.values())
    assert all("no quorum" in list_delays(network, member)[0] for member in network.members)
    network.partition(())
    assert network.run_to_decision().list_counted() == list(network.members)
    assert not any(list_delays(network, member) for member in network.members)


def test_suspicions_from_an_outage_exclude_nobody_afterwards():
    network = Network().start()
    side = {network.get_leader(0), *network.roster.neighbors[network.get_leader(0)]}
    slow_member = max(
        set(network.members) - side,
        key=lambda member: len(side.intersection(network.roster.neighbors[member])),
    )
    entry = network.contributions[slow_member].own_entry_certificate.entry
    network.remove_entry(slow_member)
    network.crash(slow_member)
    network.partition(side)
    network.run_for(55)
    network.report_ticks[slow_member] = 10
    network.restart(slow_member)
    network.partition(())
    network.schedule(9, network.certify_entry, entry)
    assert slow_member in network.run_to_decision().list_counted()


def test_many_isolated_members_end_a_first_attempt_before_the_others_report():
    roster, leader = Network(100).roster, Network(100).get_leader(0)
    absent = set(range(0, 100, 4)) - {leader}
    network = Network(100, absent=absent)
    network.report_ticks = {
        member: 10_000 for member in network.members if len(absent.intersection(roster.neighbors[member])) < 4
    }
    for member in set(network.members) - network.report_ticks.keys():
        network.remove_entry(member)
    assert network.start().run_to_decision(tick_limit=20).is_retry


@pytest.mark.parametrize(("abstainer_count", "is_retry"), [(10, False), (11, True)])
def test_first_attempt_ends_if_over_a_tenth_of_the_members_abstain(abstainer_count, is_retry):
    network = Network(100)
    for member in pick_followers(network, abstainer_count):
        network.remove_entry(member)
    assert network.start().run_to_decision().is_retry == is_retry


def test_members_that_never_finish_dealing_cost_no_view():
    network = Network(100)
    network.report_ticks = dict.fromkeys(network.members, 10)
    for member in pick_followers(network, 90):
        network.remove_entry(member)
        network.contributions[member].is_in_progress = True
    assert network.start().run_to_decision().is_retry
    assert network.get_decision().view == 0


@pytest.mark.parametrize(("late_count", "is_counted"), [(2, False), (100, True)])
def test_deadline_grows_with_the_share_of_late_members(monkeypatch, late_count, is_counted):
    monkeypatch.setattr("peermean.protocol.core.timeouts.MAX_SLOW_MEMBER_SECONDS", 0)
    network = Network(300)
    late_members = pick_followers(network, late_count)
    for member in late_members:
        network.schedule(19, network.certify_entry, network.contributions[member].own_entry_certificate.entry)
        network.remove_entry(member)
        network.report_ticks[member] = 20
    assert network.start().run_to_decision().entry_mask[late_members].tolist() == [is_counted] * late_count
