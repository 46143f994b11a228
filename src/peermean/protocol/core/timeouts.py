"""The timeouts of the protocol. Ticks are those of the logical clock; see `Context`."""

# Contribution and reports. See `HedgeTimer`.
HEDGE_SHARE = 0.15
MAX_HEDGE_SECONDS = 1.0
STALL_HEDGES = 16
"""Without progress for this long, a member reports without an entry, and stops waiting for certificates."""
SLOW_MEMBER_SECONDS_PER_PERCENT = 5.0
MAX_SLOW_MEMBER_SECONDS = 4.0
MIN_UPLINK_BYTES_PER_SECOND = 2.5e6
"""A live member has this long to deal for each percent of the roster that it is, plus time to upload."""

# Collection of votes and reports
STALL_TICKS = 8
"""Time without a new vote, below the quorum, after which the missing members are polled."""
COVERAGE_STALL_TICKS = 2
"""The same above the quorum, for the neighbors of uncovered vertices."""
GRACE_TICKS = 8
"""The longest wait for coverage since the quorum, or since the number of uncovered vertices last halved."""
REPORT_TIMEOUT_TICKS = 40
ASK_ALL_AFTER_TICKS = 2
CERTIFICATE_FETCH_TICKS = 12
OMISSION_PROOF_TICKS = 3

# Consensus
VALUE_REQUEST_TICKS = 3
"""How long the first sender of a certificate has to supply its value, before all neighbors are asked."""
VIEW_TIMEOUT_TICKS = 2 * REPORT_TIMEOUT_TICKS
"""A coordinator that waits out the report timeout has as long again to fetch, plan and propose."""

# From the manifest to the totals
SOURCE_ROUND_TRIPS = 1
"""Before a further source is asked for a vector."""
CLAIM_ROUND_TRIPS = 3 * SOURCE_ROUND_TRIPS
"""For a claim and its attestations, and for the last replicas of a vertex."""
VERTEX_ROUND_TRIPS = 4 * CLAIM_ROUND_TRIPS
"""Before the silent replicas of a vertex are probed."""
SOURCE_HEDGE_SHARE = 0.4
"""The share of the time since the manifest that a hedge adds to its round trips."""
MAX_SOURCE_HEDGE_SECONDS = 5.0
MIN_UPLINK_BYTES_PER_SECOND = 2.5e6

# Gossip
GOSSIP_REQUEST_TICKS = 1

# Chain
BATCH_IDLE_SECONDS = 0.15
"""While other sessions are open, a proposer waits this long after the last close."""
BATCH_WINDOW_SECONDS = 6 * BATCH_IDLE_SECONDS
"""The longest that a session waits for further closes."""
PROPOSAL_TIMEOUT_TICKS = REPORT_TIMEOUT_TICKS // 2
"""For a composition, and again for the announcements and histories that it names."""
RETRY_DELAY_SECONDS = 0.5
"""Before the second consecutive retry. It doubles with each further one."""
MAX_RETRY_DELAY_SECONDS = 8 * RETRY_DELAY_SECONDS
MAX_DEFERRAL_SECONDS = 30.0
"""Between two attempts of a session that waits for absent members."""

# Certification
RESULT_COLLECTOR_TICKS = STALL_TICKS

# Instances and catch-up
LINGER_TICKS = 3
"""How long a finished instance keeps serving, so that slower neighbors need not fetch its outcomes."""
FETCH_TIMEOUT_TICKS = 2
OWN_FINISH_TICKS = 2
"""How long a running session may take to finish by itself before its outcome is fetched."""
