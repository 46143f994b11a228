"""The role in which each strategy attacks, and the evidence on the honest members that it has done so."""

from peermean.protocol.core.slots import MANIFEST_ROLE
from peermean.protocol.snapshot.reporter import list_proposers
from peermean.testing.cheater_trial import Trial
from peermean.testing.cheaters import ATTACK_COUNTER, COORDINATOR_STRATEGIES, INVALID_INPUT_STRATEGIES
from peermean.testing.engine_adapter import get_slot_leader
from peermean.testing.placement import place_cheaters
from peermean.testing.resources import Resources
from peermean.testing.simulator import create_members

OBSERVATIONS = {
    "out-of-range": "the range proof is invalid",
    "value-without-presence": "the range proof is invalid",
    "split-polynomials": "does not match binding_fingerprints",
    "false-certificates": "has an invalid certificate",
    "false-offsets": "it dealt a false share",
    "uncancelled-masks": "issued a mask that fails",
    "false-lane-masks": "the packed and the unpacked lane mask differ",
    "false-repairs": "it dealt a false share",
    "false-accusations": "fraud proof shows a valid share",
    "omitting-proposer": "a snapshot has",
    "equivocating-coordinator": "two proposals in one view",
    "refusing-coordinator": "does not follow from its agenda",
    "isolating-coordinator": "does not follow from its agenda",
    "forging-coordinator": "as coordinator of the manifest",
    "false-shares": "opened a false share",
    "drift": "opened a false share",
    "equivocate": "opened a false share",
    "single-lie": "the filter discarded its copy",
    "staggered-lies": "opened a false share",
    "false-payloads": "the filter discarded its copy",
    "false-prices": "the proposed prices are not optimal",
    "replay": "invalid signature",
    "corrupt-frames": "",
}
"""The strategies that honest members detect, with a part of what they note."""
COUNTERS = {
    "false-offsets": "repair_verified_fraud_proofs",
    "false-repairs": "repair_verified_fraud_proofs",
    "uncancelled-masks": "entry_invalid_proofs",
    "equivocating-versions": "fetched_table_row",
    "false-reports": "fetched_table",
    "stalling-leader": "entry_failed_issuers",
    "stalling-coordinator": "late_certificate_deliveries",
    "censoring-coordinator": "late_certificate_deliveries",
    "slow": "late_certificate_deliveries",
    "false-load": "peers_suspected",
    "request-flood": "bytes_FetchReply",
}
"""The strategies that force a slow path, with the counter that shows it."""
DELAYING_STRATEGIES = ("stalling-leader", "stalling-coordinator", "censoring-coordinator", "slow")
MAX_DELAY_SECONDS = 1.0
FRAUDULENT_STRATEGIES = ("false-offsets", "false-repairs")
"""Their inputs count only if they are certified before a fraud proof has spread."""
UNCOUNTED_STRATEGIES = ("silent", *INVALID_INPUT_STRATEGIES)


def list_required_members(roster, strategy):
    """Return members other than the organizer that have the roles in which `strategy` attacks."""
    shard_indexes = range(len(roster.shard_assignment.shards))
    coordinator, issuer = (
        get_slot_leader(roster, 1, MANIFEST_ROLE),
        roster.shard_assignment.placements[0].issuers[0],
    )
    if strategy in (*COORDINATOR_STRATEGIES, "slow"):
        assert coordinator != 0
        return sorted({coordinator, issuer})
    if strategy == "false-lane-masks":
        return [member for member in roster.shard_assignment.shards[0].groups[0] if member][:2]
    if strategy == "omitting-proposer":
        return [
            next(member for index in shard_indexes for member in list_proposers(roster, index)[:2] if member)
        ]
    return [issuer]


def create_trial(strategy, member_count=12, outbound_only_share=0.0, seed=1):
    """Return a trial with a maximal coalition, in which some neighborhood has 2 cheaters."""
    _, roster = create_members(member_count, 8, 0, 1, round(outbound_only_share * member_count))
    cheaters = place_cheaters(roster.neighbors, None, seed, required=list_required_members(roster, strategy))
    resources = Resources(outbound_only_share=outbound_only_share)
    return Trial(member_count, dict.fromkeys(cheaters, strategy), seed, resources=resources)


def list_observed_members(trial, text=""):
    return sorted({member for member, description in trial.count_observations() if text in description})


def run_checked_sessions(trial, session_count=1, paused=()):
    """Run concurrent sessions, and assert every promise. The checker also rejects observed honest members."""
    report = trial.run_sessions(session_count, paused)
    assert (report.violations, report.unacknowledged_members) == ([], [])
    return report


def assert_attack(trial, strategy, report):
    members = {member for member, name in trial.strategies.items() if name == strategy}
    assert any(trial.get_engine(member).counters[ATTACK_COUNTER] for member in members)
    if strategy in OBSERVATIONS:
        assert members.intersection(list_observed_members(trial, OBSERVATIONS[strategy])), (
            trial.count_observations()
        )
    if strategy in COUNTERS:
        assert trial.count_honest_events(COUNTERS[strategy])
    if strategy in DELAYING_STRATEGIES:
        delays = {
            item
            for member in trial.list_honest_members()
            for item in trial.get_engine(member).services.delays
        }
        assert members.intersection(member for member, role in delays if role == "coordinator")
        assert report.result_seconds < MAX_DELAY_SECONDS
    counted = members.intersection(trial.list_counted(list(trial.markets)[-1]))
    if strategy not in FRAUDULENT_STRATEGIES:
        assert counted == (set() if strategy in UNCOUNTED_STRATEGIES else members)
