"""A light member's proposal of its own new key, which its gateways pass to the nodes."""

import time

from peermean.api.light import RotationQuery, RotationReply
from peermean.api.proposals import PROPOSAL_ID_LENGTH, ProposalInfo, ProposalRequest
from peermean.errors import ConflictError, ForbiddenError, UnavailableError
from peermean.light.process import LightProcess
from peermean.membership.descriptions import describe_changes
from peermean.membership.member import convert_record
from peermean.membership.proposals import Authority, Proposal, RecordList, apply_proposal, sign_proposal
from peermean.membership.roster import FAULT_BOUND


async def propose_rotation(process: LightProcess, request: ProposalRequest) -> ProposalInfo:
    """Return once an honest gateway has the proposal. The nodes then approve it without their operators."""
    roster, identity, gateways = process.rosters.latest, process.identity, process.rosters.list_gateways()
    if request != ProposalRequest(update=request.update):
        raise ForbiddenError(f"{identity.name} is a light member, and can propose only its own new key")
    rotated = RecordList.from_records(map(convert_record, request.update))
    unsigned = Proposal(
        roster.draft.alliance,
        roster.version,
        identity.name,
        int(time.time()),
        Authority.OWN_KEY,
        rotated=rotated,
    )
    proposal = sign_proposal(unsigned, identity)
    changes = describe_changes(roster, apply_proposal(roster, proposal))
    replies = await process.gateways.poll_gateways(gateways, RotationQuery(proposal), RotationReply)
    refusals = [item.refusal for item in replies if item.refusal is not None]
    if len(replies) - len(refusals) > FAULT_BOUND:
        proposal_id = proposal.proposal_id.hex()[:PROPOSAL_ID_LENGTH]
        return ProposalInfo(
            proposal_id, "pending", None, identity.name, "own-key", changes, quorum=roster.quorum
        )
    if len(refusals) > FAULT_BOUND:
        raise ConflictError(f"the gateways refuse the new key: {max(refusals, key=refusals.count)}")
    raise UnavailableError("too few gateways have taken the proposal of the new key; retry")
