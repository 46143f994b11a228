"""All timeouts of the protocol. They count measured round trips, hedges, or multiples of two base durations.

`liveness.clock` measures the round trips, and `HedgeTimer` defines a hedge.
"""

MIN_ROUND_TRIP_SECONDS = 0.1
"""Also the length of a round of the clock while sessions run."""
IDLE_ROUND_SECONDS = 1.0

# Requests, and the collection of answers
SOURCE_ROUND_TRIPS = 1
"""Before a further source is asked for something that should arrive unasked."""
REQUEST_ROUND_TRIPS = 2
"""Before further members are asked for something that was requested."""
ANSWER_ROUND_TRIPS = REQUEST_ROUND_TRIPS + 1
"""For an answer that needs a request of its own. A finished instance keeps serving for this long."""
STALL_ROUND_TRIPS = 4 * REQUEST_ROUND_TRIPS
"""Without progress for this long, a collector polls or stops waiting, and voters try another collector."""
FETCH_ROUND_TRIPS = 6 * REQUEST_ROUND_TRIPS
"""For something that has several sources: a certificate, a lane mask, or the state of a vertex."""

# Clock and failure detector
MAX_ROUND_TRIP_SECONDS = 4 * IDLE_ROUND_SECONDS
TOLERATED_LATENESS_SECONDS = MIN_ROUND_TRIP_SECONDS / 10
PEAK_HALF_LIFE_SECONDS = 5 * MIN_ROUND_TRIP_SECONDS
DOWN_ROUND_TRIPS = 2 * REQUEST_ROUND_TRIPS
PROBE_INTERVAL_SECONDS = 3 * IDLE_ROUND_SECONDS
"""Between the probes of a silent peer. A nearly complete disk check waits as long for the last answer."""

# Hedges
HEDGE_SHARE = 0.15
SOURCE_HEDGE_SHARE = 0.4
"""Replaces `HEDGE_SHARE` after the manifest, and adds to a round trip."""
MAX_HEDGE_SECONDS = 4 * MIN_ROUND_TRIP_SECONDS
"""Unless a round trip is longer."""
STALL_HEDGES = 16
"""Without progress for this long, a member reports without an entry, and stops waiting for certificates."""
VICTIM_DELAY_HEDGES = 2.5
"""By how much F cheating neighbors can delay the entry of an honest member."""

# Reports and consensus
SLOW_MEMBER_SECONDS_PER_PERCENT = 5 * IDLE_ROUND_SECONDS
MAX_SLOW_MEMBER_SECONDS = MAX_ROUND_TRIP_SECONDS
MIN_UPLINK_BYTES_PER_SECOND = 2.5e6
"""A live member has this long to deal for each percent of the roster that it is, plus time to upload."""
MAX_TIMEOUT_DOUBLINGS = 5
"""That time and the hedges double with each consecutive retry after the first, at most this often."""
REPORT_ROUND_TRIPS = 5 * STALL_ROUND_TRIPS
VIEW_ROUND_TRIPS = 2 * REPORT_ROUND_TRIPS
"""A coordinator has one half for the reports, and the other to fetch, plan and propose."""
MAX_PREPARATION_SECONDS = 5 * MAX_ROUND_TRIP_SECONDS
"""A member's time to become ready extends its view timeouts. More than this is taken for an outage."""

# Chain
JOINT_RESULT_ROUND_TRIPS = 2 * FETCH_ROUND_TRIPS
"""From the first totals of a slot until its sessions are also certified one by one."""
BATCH_IDLE_SECONDS = 1.5 * MIN_ROUND_TRIP_SECONDS
"""While other sessions are open, a proposer waits this long after the last close."""
BATCH_WINDOW_SECONDS = 6 * BATCH_IDLE_SECONDS
"""The longest that a session waits for further closes."""
PROPOSAL_ROUND_TRIPS = REPORT_ROUND_TRIPS // 2
"""For a composition, and again for the announcements and histories that it names."""
RETRY_DELAY_SECONDS = 5 * MIN_ROUND_TRIP_SECONDS
"""Before the second consecutive retry. It doubles with each further one, up to `MAX_ROUND_TRIP_SECONDS`."""
MAX_IN_SLOT_GRACE_SECONDS = 2 * IDLE_ROUND_SECONDS
"""A session with a longer grace period is deferred to a later slot, so that it delays no other."""
MAX_DEFERRAL_SECONDS = 30 * IDLE_ROUND_SECONDS
"""Between two attempts of a session that waits for absent members."""
SEAL_TIMEOUT_SECONDS = 15 * IDLE_ROUND_SECONDS
"""After the installation of a roster file, for the earlier chain to decide its seal. It allows two views."""
LOST_SUMMARY_SECONDS = 2 * SEAL_TIMEOUT_SECONDS
"""After an engine's start, for the summary of an earlier chain to reach F + 1 of its neighbors."""
ABANDONED_SESSION_SECONDS = 7 * 86_400
"""After its expulsion, for an organizer to close its sessions. They keep their chain from retiring."""

INPUT_CALL_SECONDS = 20 * IDLE_ROUND_SECONDS
"""For a manual submission or withdrawal to be committed. No shard waits longer for one after the close."""

# Catch-up and outages
PROPAGATION_SECONDS = 10 * MIN_ROUND_TRIP_SECONDS
"""For an announcement or result to reach the others. Its cancellation or history waits for this long."""
MAX_LAG_SECONDS = 5 * IDLE_ROUND_SECONDS
"""An honest proposer may lack a result for this long. A phase that takes longer is reported as delayed."""
INVENTORY_INTERVAL_SECONDS = 15 * IDLE_ROUND_SECONDS
GROUPED_INVENTORY_INTERVAL_SECONDS = 2 * MIN_ROUND_TRIP_SECONDS
"""In a long series, announcements share their messages and commits."""
OUTAGE_SECONDS = 120 * IDLE_ROUND_SECONDS
"""After this, neither a stalled instance nor an unreachable witness holds up later slots."""
WITNESS_REFRESH_SECONDS = 5 * OUTAGE_SECONDS
"""A substitute witness that was restored from a backup has discarded this member's record."""
SUBSTITUTE_AFTER_SECONDS = 10 * MIN_ROUND_TRIP_SECONDS
"""For witnesses that answer probes but acknowledge nothing. Otherwise substitutes are asked at once."""
