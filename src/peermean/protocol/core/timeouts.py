"""All timeouts of the protocol. They count measured round trips, or multiples of two base durations.

`liveness.clock` measures the round trips.
"""

MIN_ROUND_TRIP_SECONDS = 0.1
"""Also the length of a round of the clock while sessions run."""
IDLE_ROUND_SECONDS = 1.0
QUIET_ROUND_SECONDS = 5 * IDLE_ROUND_SECONDS
"""For a member without unfinished work that has received only heartbeats for an inventory interval."""
QUIET_INTERVAL_FACTOR = 4
"""A quiet member sends its probes and inventories this many times less often."""

# Requests, and the collection of answers
SOURCE_ROUND_TRIPS = 1
"""Before a further source is asked for something that should arrive unasked."""
REQUEST_ROUND_TRIPS = 2
"""Before further members are asked for something that was requested."""
ANSWER_ROUND_TRIPS = REQUEST_ROUND_TRIPS + 1
"""For an answer that needs a request of its own. A finished slot keeps serving for this long."""
STALL_ROUND_TRIPS = 4 * REQUEST_ROUND_TRIPS
"""Without progress for this long, a collector polls, and voters try another collector."""

# Clock and failure detector
MAX_ROUND_TRIP_SECONDS = 4 * IDLE_ROUND_SECONDS
TOLERATED_LATENESS_SECONDS = MIN_ROUND_TRIP_SECONDS / 10
PEAK_HALF_LIFE_SECONDS = 5 * MIN_ROUND_TRIP_SECONDS
DOWN_ROUND_TRIPS = 2 * REQUEST_ROUND_TRIPS
PROBE_INTERVAL_SECONDS = 3 * IDLE_ROUND_SECONDS
"""Between the probes of a silent peer. A nearly complete disk check waits as long for the last answer."""

# Uploads and consensus
MIN_UPLINK_BYTES_PER_SECOND = 2.5e6
"""The slowest supported uplink. Timeouts allow for the time that it needs."""
HEDGE_SHARE = 0.15
"""Of the time that a member took to become ready. A silent leader gets that much longer."""
REPORT_ROUND_TRIPS = 5 * STALL_ROUND_TRIPS
VIEW_ROUND_TRIPS = 2 * REPORT_ROUND_TRIPS
"""For a coordinator to propose, and to collect the votes."""
MAX_PREPARATION_SECONDS = 5 * MAX_ROUND_TRIP_SECONDS
"""A member's time to become ready extends its view timeouts. More than this is taken for an outage."""

# Chain
JOINT_RESULT_ROUND_TRIPS = 3 * STALL_ROUND_TRIPS
"""From the latest totals of a slot until its sessions are also certified one by one."""
SEAL_TIMEOUT_SECONDS = 15 * IDLE_ROUND_SECONDS
"""After the installation of a roster file, for the earlier chain to decide its seal. It allows two views."""
LOST_SUMMARY_SECONDS = 2 * SEAL_TIMEOUT_SECONDS
"""After an engine's start, for the summary of an earlier chain to reach F + 1 of its neighbors."""
ABANDONED_SESSION_SECONDS = 7 * 86_400
"""After its expulsion, for an organizer to close its sessions. They keep their chain from retiring."""
DISTANT_CLOSE_SECONDS = 90 * 86_400
"""A `closes_at` that is further ahead does not keep an expelled organizer's session open."""

INPUT_CALL_SECONDS = 20 * IDLE_ROUND_SECONDS
"""For a manual submission or withdrawal to be committed. No shard waits longer for one after the close."""

# Catch-up and outages
PROPAGATION_SECONDS = 10 * MIN_ROUND_TRIP_SECONDS
"""For an announcement or result to reach the others. Its cancellation waits for this long."""
LINGER_SECONDS = 15 * MIN_ROUND_TRIP_SECONDS
"""From a result to the deletion of its shares, its history and its archiving, which delay slower members."""
MAX_LAG_SECONDS = 5 * IDLE_ROUND_SECONDS
"""An honest proposer may lack a result for this long. A phase that takes longer is reported as delayed."""
INVENTORY_INTERVAL_SECONDS = 15 * IDLE_ROUND_SECONDS
GROUPED_INVENTORY_INTERVAL_SECONDS = 2 * MIN_ROUND_TRIP_SECONDS
"""In a long series, announcements share their messages and commits."""
OUTAGE_SECONDS = 120 * IDLE_ROUND_SECONDS
"""After this, neither a stalled slot nor an unreachable witness holds up later slots."""
WITNESS_REFRESH_SECONDS = 5 * OUTAGE_SECONDS
"""A substitute witness that was restored from a backup has discarded this member's record."""
SUBSTITUTE_AFTER_SECONDS = 10 * MIN_ROUND_TRIP_SECONDS
"""For witnesses that answer probes but acknowledge nothing. Otherwise substitutes are asked at once."""
