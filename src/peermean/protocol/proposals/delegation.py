"""When a node approves a proposal without its operator. `membership.proposals` limits such proposals."""

from peermean.membership.proposals import PROPOSAL_LIFETIME_SECONDS, Authority
from peermean.protocol.proposals.tally import Tally

MAX_OWN_ROTATION_AGE_SECONDS = 2 * 86_400
"""See `is_outdated_rotation`."""


def has_board_approval(tally: Tally) -> bool:
    policy = tally.roster.policy.membership_policy
    return (
        tally.proposal.authority is Authority.BOARD and tally.count_board_approvals() >= policy.board_quorum
    )


def is_vetoed(tally: Tally) -> bool:
    """Return whether so many have vetoed the board's proposal that only operators approve it."""
    veto_count = tally.roster.policy.membership_policy.board_veto_count
    return tally.proposal.authority is Authority.BOARD and len(tally.list_vetoers()) >= veto_count


def is_outdated_rotation(tally: Tally, now_seconds: float) -> bool:
    """Return whether a member's own rotation is too old, and follows another within a proposal's lifetime.

    Otherwise a member could backdate a month's rotations, and cause as many versions at once.
    """
    proposal = tally.proposal
    return (
        proposal.authority is Authority.OWN_KEY
        and now_seconds >= proposal.created_at + MAX_OWN_ROTATION_AGE_SECONDS
        and any(
            item.rotated_name == proposal.proposer
            and item.created_at > proposal.created_at - PROPOSAL_LIFETIME_SECONDS
            for item in tally.roster.draft.get_extension().applied_proposals
        )
    )


def find_approval_time(tally: Tally, now_seconds: float) -> float | None:
    """Return the Unix time from which this node approves by itself, or None if that is not scheduled.

    The veto period starts when this node has the board's approvals, so the board cannot backdate it. It
    starts again after any time in which the proposal lacked them, or was blocked or vetoed, and so gave no
    reason to object. An activation has none: whoever installs a release has accepted its protocol.
    """
    proposal = tally.proposal
    if tally.is_withdrawn or is_vetoed(tally):
        return None
    if proposal.is_pure_activation:
        return now_seconds
    if proposal.authority is Authority.OWN_KEY:
        return None if is_outdated_rotation(tally, now_seconds) else now_seconds
    if tally.veto_period_started_at is None or not has_board_approval(tally):
        return None
    return tally.veto_period_started_at + 3600 * tally.roster.policy.membership_policy.board_veto_hours
