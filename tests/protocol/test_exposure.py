"""The exposure budget, over years of submissions to one member's store."""

import itertools
from collections import Counter
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from peermean.errors import RepeatedDataError
from peermean.protocol.engine.lifecycle import SessionLifecycle
from peermean.protocol.sessions import exposure
from peermean.protocol.sessions.registry import SessionRecord
from peermean.protocol.sessions.submissions import SubmissionStore
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.repeats.differencing import summarize_submission
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission
from peermean.testing.organizer_attacks import respell_name
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk

MEMBER = 5
LANE_COUNT = 200


def generate_costs(seed, lane_count=LANE_COUNT):
    """Return one carrier's costs. Those of other seeds differ by 10% around the same lane prices."""
    factors = np.random.default_rng(seed).lognormal(0, 0.1, lane_count)
    return {f"CHI-{index}": (500 + 10 * index) * factor for index, factor in enumerate(factors)}


COSTS = generate_costs(0)


class Member:
    def __init__(self):
        self.simulation = Simulation(10, seed=1)
        self.node = self.simulation.nodes[MEMBER]
        self.store = self.open_store()
        self.max_repeats = None
        self._numbers = itertools.count()

    def open_store(self):
        return SubmissionStore(self.node.host, self.simulation.roster)

    def advance_days(self, day_count):
        self.node.clock_skew_seconds += day_count * exposure.SECONDS_PER_DAY

    def create_record(self):
        number = next(self._numbers)
        return SessionRecord(number.to_bytes(4), 0, number, f"topic {number}", "2027", 0, None)

    def submit_costs(
        self, costs=COSTS, record=None, allow_repeat=False, is_standing=False, is_dry_run=False, **fields
    ):
        record = record or self.create_record()
        spec = SessionSpec(record.topic, record.period, [LaneSpec(name, 0, 9999) for name in costs], **fields)
        values = np.rint(np.array(list(costs.values())) * spec.scale).astype(np.int64)
        submission = Submission(np.ones(len(costs), np.bool_), values)
        summary = summarize_submission(spec, submission)
        standing = exposure.StandingRequest(summary, self.max_repeats) if is_standing else None
        return self.store.save_submission(record, spec, submission, allow_repeat, is_dry_run, standing)

    def commit_withdrawal(self, record):
        self.store.withdraw_submission(record)
        self.store.locks.release_lock(record)

    def count_accepted(self, cost_sets, **options):
        """Submit `cost_sets` until one is rejected."""
        for count, costs in enumerate(cost_sets):
            try:
                self.submit_costs(costs, **options)
            except RepeatedDataError:
                return count
        return len(cost_sets)


@pytest.fixture
def member():
    return Member()


@pytest.mark.parametrize("lane_count", [1, 5, LANE_COUNT, 2000])
def test_same_costs_go_to_sixty_sessions_and_further_only_with_consent(member, lane_count):
    costs = generate_costs(1, lane_count)
    assert [member.submit_costs(costs).remaining_count for _ in range(60)] == list(range(59, -1, -1))
    member.store = member.open_store()
    with pytest.raises(RepeatedDataError, match=r"gone to 60 sessions.*pass allow_repeat"):
        member.submit_costs(costs)
    assert member.submit_costs(costs, allow_repeat=True).used_count == 61
    assert member.count_accepted([costs]) == 0
    assert member.submit_costs({name: 1.05 * cost for name, cost in costs.items()}).used_count == 1


VARIATIONS = {
    "jitter": lambda index, random: {name: cost * random.lognormal(0, 0.01) for name, cost in COSTS.items()},
    "drift": lambda index, random: {name: cost * 1.002**index for name, cost in COSTS.items()},
    "spelling": lambda index, random: {
        respell_name(name) + " " * index: cost for name, cost in COSTS.items()
    },
    "dropped lanes": lambda index, random: {
        name: cost for name, cost in COSTS.items() if random.random() < 0.95
    },
    "added lanes": lambda index, random: COSTS | {f"NEW-{index}-{lane}": 1000 for lane in range(10)},
}


@pytest.mark.parametrize("name", VARIATIONS)
def test_small_changes_earn_no_new_budget(member, name):
    random = np.random.default_rng(1)
    assert member.count_accepted([VARIATIONS[name](index, random) for index in range(100)]) == 60


def sample_lanes(costs, lane_count, random):
    return {name: costs[name] for name in random.choice(list(costs), lane_count, replace=False).tolist()}


@pytest.mark.parametrize(
    ("catalog_size", "lane_count"), [(200, 100), (2000, 400), (2000, 200), (200, 20), (200, 8)]
)
def test_random_parts_of_the_catalog_share_one_budget_per_lane(member, catalog_size, lane_count):
    costs, random, share = (
        generate_costs(1, catalog_size),
        np.random.default_rng(1),
        lane_count / catalog_size,
    )
    parts = [sample_lanes(costs, lane_count, random) for _ in range(round(70 / share))]
    accepted_count = member.count_accepted(parts)
    use_counts = Counter(itertools.chain.from_iterable(parts[:accepted_count]))
    assert max(use_counts.values()) == max(use_counts[name] for name in parts[accepted_count]) == 60


def test_small_parts_of_unrelated_costs_do_not_use_up_the_budget_of_each_other(member):
    random = np.random.default_rng(1)
    parts = (sample_lanes(generate_costs(seed), 20, random) for seed in range(1500))
    assert max(member.submit_costs(costs).used_count for costs in parts) <= 2


def test_regional_topics_do_not_use_up_the_budget_of_each_other_or_of_a_national_one(member):
    regions = [dict(list(COSTS.items())[index::10]) for index in range(10)]
    assert member.count_accepted([COSTS, *regions] * 12) == 132
    assert member.submit_costs().used_count == 25


def test_unrelated_costs_on_the_same_lanes_are_accepted_at_any_rate(member):
    assert {member.submit_costs(generate_costs(seed, 40)).used_count for seed in range(1000)} == {1}


def test_exact_sessions_use_no_budget_and_still_reject_repeats(member):
    drifting = [VARIATIONS["drift"](index, None) for index in range(70)]
    assert member.count_accepted([*drifting, COSTS], mode="exact") == 70


def test_contribution_expires_after_a_year(member):
    member.count_accepted([COSTS] * 20)
    member.advance_days(364)
    assert member.count_accepted([COSTS] * 99) == 40
    (cost_set,) = member.store.exposure.build_report().cost_sets
    assert (cost_set.used_count, cost_set.lane_count, cost_set.topics[0]) == (60, LANE_COUNT, "topic 59")
    assert 0 < cost_set.renews_at - member.node.host.get_unix_seconds() <= exposure.SECONDS_PER_DAY
    member.advance_days(1)
    assert member.count_accepted([COSTS] * 99) == 20


def test_dry_runs_corrections_and_withdrawals_cost_nothing(member):
    member.count_accepted([COSTS] * 59)
    record = member.create_record()
    for is_dry_run in (True, False, True, False):
        assert member.submit_costs(record=record, is_dry_run=is_dry_run).used_count == 60
    member.commit_withdrawal(record)
    member.submit_costs(record=(record := member.create_record()))
    member.submit_costs(generate_costs(1), record)
    assert member.count_accepted([COSTS] * 2) == 1


def test_roster_versions_share_one_budget(member):
    stores = [member.store, member.open_store()]
    for index in range(6):
        member.store = stores[index % 2]
        assert member.submit_costs(generate_costs(index // 2)).used_count == index % 2 + 1


def test_weekly_standing_submission_of_one_file_runs_for_years_if_its_rule_allows_that(member):
    member.max_repeats = 53
    for _ in range(160):
        used_count = member.submit_costs(is_standing=True).used_count
        member.advance_days(7)
    assert used_count == 53


def test_organizer_cannot_drain_the_budget_through_standing_submissions(member):
    standing_count = 0
    for day in range(730):
        standing_count += member.count_accepted([COSTS] * 99, is_standing=True)
        if day % 13 == 0:
            member.submit_costs()
        member.advance_days(1)
    assert standing_count == 60


def test_no_standing_rule_exceeds_the_budget(member):
    member.max_repeats = 1000
    assert member.count_accepted([COSTS] * 99, is_standing=True) == 60


def test_frequent_costs_survive_the_eviction_of_many_others(monkeypatch):
    monkeypatch.setattr(exposure, "MAX_COST_SET_COUNT", 8)
    member, seeds = Member(), itertools.count(1)
    for used_count in range(1, 21):
        assert member.submit_costs().used_count == used_count
        member.count_accepted([generate_costs(next(seeds)) for _ in range(6)])
    assert len(member.node.host.list_keys("lock/exposure/set/")) == 8


def test_sets_that_keep_only_a_sample_of_their_lanes_keep_their_counts(member, monkeypatch):
    monkeypatch.setattr(exposure, "MAX_RECORD_COUNT", 3 * LANE_COUNT)
    for used_count in range(1, 6):
        assert {member.submit_costs(generate_costs(seed)).used_count for seed in range(8)} == {used_count}
    sizes = [len(member.node.host.read(key)) for key in member.node.host.list_keys("lock/exposure/set/")]
    assert (len(sizes), sum(size > 9 * LANE_COUNT for size in sizes)) == (8, 2)


def record_lost_contributions(member, count):
    record = member.create_record()
    for _ in range(count):
        member.store.exposure.record_lost_contribution(record.topic, None)
    return record


@pytest.mark.parametrize(("day_count", "expected_count"), [(183, 31), (365, 1)])
def test_lost_contributions_expire_before_they_are_charged(member, day_count, expected_count):
    record = record_lost_contributions(member, 99)
    assert member.count_accepted([COSTS], record=record) == 0
    member.advance_days(day_count)
    assert member.submit_costs(record=record).used_count == expected_count
    assert member.submit_costs().used_count == expected_count + 1


def test_lost_disk_gives_an_organizer_no_further_standing_submissions(member):
    member.submit_costs(record=record_lost_contributions(member, 30))
    assert member.count_accepted([COSTS] * 99, is_standing=True) == 0
    assert member.count_accepted([COSTS] * 99) == 29


def run_sessions_with_backups():
    simulation = Simulation(10, seed=1)
    node, backups = simulation.nodes[MEMBER], []
    for number in range(3):
        session = FreightSession(simulation, number, dense=True, market_seed=1, mode="protected")
        backups.append(dict(node.disk))
        session.close()
        simulation.wait_until_final(session.id, range(10))
    return simulation, node, backups


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_contributions_that_a_disk_lost_are_recovered_from_the_outcomes(is_disk_empty):
    simulation, node, backups = run_sessions_with_backups()
    replace_disk(simulation, MEMBER, {} if is_disk_empty else backups[0])
    simulation.run_for(20)
    FreightSession(simulation, 3, dense=True, market_seed=1, mode="protected")
    assert [item.used_count for item in node.engine.owner.build_exposure_report().cost_sets] == [4]


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_lost_contributions_count_before_their_outcomes_arrive(is_disk_empty):
    simulation, node, backups = run_sessions_with_backups()
    session = FreightSession(simulation, 3, dense=True, market_seed=1, mode="protected", submitters=[])
    submission = session.market.get_submission(MEMBER)
    with patch.object(SessionLifecycle, "_finish_session"):
        replace_disk(simulation, MEMBER, {} if is_disk_empty else backups[0])
        simulation.run_for(20)
        assert len(node.engine.lifecycle.registry.unfinished) == 4
        used_count = node.engine.owner.submit_input(session.id, submission, allow_repeat=False).used_count
        # The backup's own submission may differ from the counted one, so both count until the outcome.
        assert used_count == (4 if is_disk_empty else 5)
    simulation.restart(MEMBER)
    simulation.run_for(60)
    assert len(node.engine.lifecycle.registry.unfinished) == 1
    assert node.engine.owner.submit_input(session.id, submission, allow_repeat=False).used_count == 4


@pytest.mark.parametrize("ending", ["corrected", "withdrawn", "excluded", "counted"])
def test_wrong_file_does_not_take_the_lost_contributions_from_the_real_costs(member, ending):
    record = record_lost_contributions(member, 2)
    member.submit_costs(generate_costs(1), record)
    if ending == "withdrawn":
        member.commit_withdrawal(record)
    elif ending == "excluded":
        member.store.locks.settle_lock(record, is_counted=False)
    if ending != "corrected":
        record = replace(member.create_record(), topic=record.topic, period="2028")
    assert member.submit_costs(COSTS, record).used_count == 3
    assert member.submit_costs().used_count == 4
    assert member.submit_costs(generate_costs(1)).used_count == (4 if ending == "counted" else 1)


def test_contributions_that_are_recovered_after_an_upload_count_for_its_costs_in_other_topics(member):
    member.submit_costs(record=(record := member.create_record()))
    member.count_accepted([COSTS] * 9)
    member.store.exposure.record_lost_contribution(record.topic, None)
    assert member.submit_costs().used_count == 12


@pytest.mark.parametrize("lane_count", [2, 10, 45, 200, 1000])
@pytest.mark.parametrize("jitter", [0, 0.004])
def test_one_lane_in_changing_catalogs_gets_one_budget(member, lane_count, jitter):
    costs, random = generate_costs(1, 2000), np.random.default_rng(1)
    catalogs = [
        sample_lanes(costs, lane_count - 1, random)
        | {respell_name("DAL-ATL") + " " * index: 1234.56 * random.lognormal(0, jitter)}
        for index in range(100)
    ]
    assert member.count_accepted(catalogs) == 60
    assert member.count_accepted([sample_lanes(costs, lane_count, random)]) == 1


def test_one_lane_that_joins_several_regional_catalogs_gets_one_budget(member):
    regions = [dict(list(COSTS.items())[index::10]) for index in range(10)]
    assert member.count_accepted(regions * 12) == 120
    assert member.count_accepted([region | {"DAL-ATL": 1234.56} for region in regions] * 12) == 60


def test_weekly_topics_that_share_one_lane_with_similar_costs_keep_their_own_budgets(member):
    regions = [dict(list(COSTS.items())[index::2]) | {"DAL-ATL": 1234 + index} for index in range(2)]
    assert member.count_accepted(regions * 52) == 104


@pytest.mark.parametrize(("jitter", "expected_count"), [(0, 60), (0.004, 110)])
def test_one_lane_in_repeated_small_catalogs_gets_fewer_than_two_budgets(member, jitter, expected_count):
    random, accepted_count = np.random.default_rng(1), 0
    member.count_accepted([{"DAL-ATL": 1400 * 1.05**index, f"OLD-{index}": 900} for index in range(20)])
    for _ in range(8):
        others = sample_lanes(COSTS, 4, random)
        costs = 1234.56 * random.lognormal(0, jitter, 60)
        accepted_count += sum(member.count_accepted([others | {"DAL-ATL": cost}]) for cost in costs)
    assert accepted_count == expected_count


def test_discarded_submission_of_a_counted_session_is_charged_to_the_topic_instead(member):
    member.submit_costs(generate_costs(1), record := member.create_record())
    member.store.discard_stale_submission(record, stays_readable=False)
    member.store.locks.settle_lock(record, is_counted=True)
    next_record = replace(member.create_record(), topic=record.topic, period="2028")
    assert member.submit_costs(COSTS, next_record).used_count == 2
    assert member.submit_costs(generate_costs(1)).used_count == 1


@pytest.mark.parametrize("action", ["same costs", "other costs", "refund", "preview"])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_clock_that_is_briefly_a_year_fast_erases_no_charge(member, action, is_restarted):
    assert member.count_accepted([COSTS] * 60) == 60
    member.submit_costs(record=(record := member.create_record()), allow_repeat=True)
    member.advance_days(400)
    if is_restarted:
        member.store = member.open_store()
    if action == "refund":
        member.commit_withdrawal(record)
    else:
        member.submit_costs(generate_costs(int(action == "other costs")), is_dry_run=action == "preview")
    member.advance_days(-400)
    assert member.count_accepted([COSTS]) == 0
