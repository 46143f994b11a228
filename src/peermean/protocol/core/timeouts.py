"""The timeouts of the protocol. Ticks are those of the logical clock; see `Context`."""

# Contribution
OFFER_TIMEOUT_TICKS = 6
CHALLENGE_TIMEOUT_TICKS = 2 * OFFER_TIMEOUT_TICKS
CERTIFICATE_TIMEOUT_TICKS = 3 * OFFER_TIMEOUT_TICKS
"""The timeouts grow, so that a neighbor that waited out one round is in time for the next."""
HOST_SELECTION_TICKS = 2
OPTIONAL_ANSWER_TICKS = 2
"""For the certificate of a neighbor that can use this member's mask. Their edge needs only one direction."""
ESCALATION_TICKS = 4
LAST_WAVE_TICKS = 2 * ESCALATION_TICKS
"""Before more than F holders are replaced at once, which can use up every spare holder."""
ISOLATION_CHECK_TICKS = 2
"""Until an isolated member abstains, its neighbors wait for it, and the coordinator for them."""
ENTRY_TIMEOUT_TICKS = CERTIFICATE_TIMEOUT_TICKS + CHALLENGE_TIMEOUT_TICKS + 5 * OFFER_TIMEOUT_TICKS
"""The three rounds, and four times the first as slack for the receipts."""

# Collection of votes and reports
STALL_TICKS = 8
"""Time without a new vote, below the quorum, after which the missing members are polled."""
COVERAGE_STALL_TICKS = 2
"""The same above the quorum, for the neighbors of uncovered vertices."""
GRACE_TICKS = 8
"""The longest wait for coverage since the quorum, or since the number of uncovered vertices last halved."""
REFRESH_INTERVAL_TICKS = 2
POLL_AFTER_IDLE_TICKS = 3
ASK_NEIGHBORS_AFTER_TICKS = 12
"""In idle ticks: under load, many members are late, and each would cost F + 2 connections."""
REPORT_TIMEOUT_TICKS = 40
ASK_ALL_AFTER_TICKS = 2
CERTIFICATE_FETCH_TICKS = 12
OMISSION_PROOF_TICKS = 3

# Consensus
VALUE_REQUEST_TICKS = 3
"""How long the first sender of a certificate has to supply its value, before all neighbors are asked."""
VIEW_TIMEOUT_TICKS = 2 * REPORT_TIMEOUT_TICKS
"""A coordinator that waits out the report timeout has as long again to fetch, plan and propose."""
DEALING_DEADLINE_TICKS = 3 * VIEW_TIMEOUT_TICKS - REPORT_TIMEOUT_TICKS // 4
"""From the start of the session, so that a false `ProgressReply` wastes two views rather than all."""

# Opening
DEALER_TIMEOUT_TICKS = 4
HOLDER_TIMEOUT_TICKS = 3

# Mixing
FIRST_STATE_TIMEOUT_TICKS = 2
CHECK_INTERVAL_TICKS = 1
REPLY_TIMEOUT_TICKS = 3
CONNECT_TIMEOUT_TICKS = 3
ROUND_DEADLINE_BASE_TICKS = 16
ROUND_DEADLINE_STEP_TICKS = 3
REPLACEMENT_INTERVAL_TICKS = 8

# Audit and blame
MIXING_TIMEOUT_TICKS = 140
MIXING_SLACK_TICKS = 16
"""Beyond one tick per round. Then the auditor adds the values without mixing, which bounds any stalling."""
TAKEOVER_TICKS = 16
"""Per earlier auditor, counted from this member's own mixing result."""
CANDIDATE_TIMEOUT_TICKS = 3
"""The same while no auditor has started. It also runs under load, since a second audit is harmless."""
ROW_CHECK_TICKS = 2
VALUE_RETRY_TICKS = 2
GROUP_SUM_TIMEOUT_TICKS = 4 * VALUE_RETRY_TICKS
ACCUSATION_TICKS = 8
BLAME_LIFETIME_TICKS = 4 * ACCUSATION_TICKS

# Lane opening
PARTNER_TIMEOUT_TICKS = 3
"""How long an issuer waits for the values of the other issuers."""
ISSUER_TIMEOUT_TICKS = 5
"""How long a holder waits for its issuer's first message."""
JOINT_RELEASE_TIMEOUT_TICKS = 5
"""From an issuer's joint attempt until it releases its own mask alone."""
RELEASE_TIMEOUT_TICKS = 12
"""How long a holder waits for the table after the issuer's notice, and for the release after the table."""
ROLE_TIMEOUT_TICKS = 1
BLOCK_TIMEOUT_TICKS = 3
SHARE_FLOOD_TICKS = 20
"""In idle ticks: flooded shares cost at least ten times the bytes of a release."""
TURN_TICKS = 1.5
DELAY_REPORT_TICKS = 30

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
