"""The timeouts of the protocol. `liveness.clock` measures the round trips."""

# Clock and failure detector
MIN_ROUND_TRIP_SECONDS = 0.1
"""Also the length of a round while sessions run."""
MAX_ROUND_TRIP_SECONDS = 40 * MIN_ROUND_TRIP_SECONDS
IDLE_ROUND_SECONDS = 10 * MIN_ROUND_TRIP_SECONDS
DOWN_ROUND_TRIPS = 4

# Contribution and reports. See `HedgeTimer`.
HEDGE_SHARE = 0.15
MAX_HEDGE_SECONDS = 0.4
"""Unless a round trip is longer."""
STALL_HEDGES = 16
"""Without progress for this long, a member reports without an entry, and stops waiting for certificates."""
SLOW_MEMBER_SECONDS_PER_PERCENT = 5.0
MAX_SLOW_MEMBER_SECONDS = 4.0
MIN_UPLINK_BYTES_PER_SECOND = 2.5e6
"""A live member has this long to deal for each percent of the roster that it is, plus time to upload."""

# Requests, and the collection of votes and reports
REQUEST_ROUND_TRIPS = 2
"""Before further members are asked for something that is missing."""
STALL_ROUND_TRIPS = 4 * REQUEST_ROUND_TRIPS
"""Without progress for this long, a collector polls or stops waiting, and voters try another collector."""
CERTIFICATE_FETCH_ROUND_TRIPS = 6 * REQUEST_ROUND_TRIPS
OMISSION_PROOF_ROUND_TRIPS = REQUEST_ROUND_TRIPS + 1

# Consensus
REPORT_ROUND_TRIPS = 5 * STALL_ROUND_TRIPS
VIEW_ROUND_TRIPS = 2 * REPORT_ROUND_TRIPS
"""A coordinator has one half for the reports, and the other to fetch, plan and propose."""
MAX_PREPARATION_SECONDS = 5 * MAX_ROUND_TRIP_SECONDS
"""A member's time to become ready extends its view timeouts. More than this is taken for an outage."""

# From the manifest to the totals
SOURCE_ROUND_TRIPS = 1
"""Before a further source is asked for a vector."""
CLAIM_ROUND_TRIPS = 3 * SOURCE_ROUND_TRIPS
"""For a claim and its attestations, and for the last replicas of a vertex."""
VERTEX_ROUND_TRIPS = 4 * CLAIM_ROUND_TRIPS
"""Before the silent replicas of a vertex are probed."""
SOURCE_HEDGE_SHARE = 0.4
"""The share of the time since the manifest that a hedge adds to its round trips."""

# Chain
BATCH_IDLE_SECONDS = 0.15
"""While other sessions are open, a proposer waits this long after the last close."""
BATCH_WINDOW_SECONDS = 6 * BATCH_IDLE_SECONDS
"""The longest that a session waits for further closes."""
PROPOSAL_ROUND_TRIPS = REPORT_ROUND_TRIPS // 2
"""For a composition, and again for the announcements and histories that it names."""
RETRY_DELAY_SECONDS = 0.5
"""Before the second consecutive retry. It doubles with each further one."""
MAX_RETRY_DELAY_SECONDS = 8 * RETRY_DELAY_SECONDS
MAX_DEFERRAL_SECONDS = 30.0
"""Between two attempts of a session that waits for absent members."""
LINGER_ROUND_TRIPS = REQUEST_ROUND_TRIPS + 1
"""How long a finished instance keeps serving, so that slower neighbors need not fetch its outcomes."""
