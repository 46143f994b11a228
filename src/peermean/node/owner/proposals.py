"""The owner's requests about roster proposals."""

import asyncio
import re
import time
from collections.abc import Awaitable, Callable
from typing import Literal

import msgspec

from peermean.api.proposals import (
    MIN_PROPOSAL_ID_LENGTH,
    PROPOSAL_ID_LENGTH,
    ProposalInfo,
    ProposalRequest,
    ProposalStatus,
)
from peermean.errors import (
    ConflictError,
    ForbiddenError,
    InvalidInputError,
    LimitExceededError,
    NotFoundError,
    UnavailableError,
)
from peermean.membership.changes import RosterChanges
from peermean.membership.member import convert_record
from peermean.membership.proposals import MAX_PROPOSAL_BYTES, Authority
from peermean.node.runtime.engines import EngineGroup
from peermean.protocol.proposals.component import ProposalComponent
from peermean.protocol.proposals.delegation import find_approval_time, is_vetoed
from peermean.protocol.proposals.frames import Verdict
from peermean.protocol.proposals.tally import Tally

ARRIVAL_TIMEOUT_SECONDS = 10.0
"""A request about an unknown proposal waits this long, because it may still be spreading."""
POLL_INTERVAL_SECONDS = 0.1
MAX_REQUEST_BYTES = 4 * MAX_PROPOSAL_BYTES

_VERDICT_NAMES: dict[Verdict, Literal["approved", "vetoed"]] = {
    Verdict.APPROVAL: "approved",
    Verdict.VETO: "vetoed",
}
_ID_PATTERN = re.compile(f"[0-9a-f]{{{MIN_PROPOSAL_ID_LENGTH},64}}")


def get_proposal_component(engines: EngineGroup) -> ProposalComponent:
    if engines.current is not None:
        return engines.current.engine.proposals
    if not engines.is_loaded or engines.latest_roster is None:
        raise UnavailableError("the node is starting; retry")
    if engines.latest_roster.find_index(engines.own_name) is not None:
        raise UnavailableError("the newest roster lists this member with a key that the node has not loaded")
    raise ForbiddenError(f"the newest roster does not list {engines.own_name} as an active member")


def list_veto_warnings(engines: EngineGroup) -> list[str]:
    """A veto period protects only the members that learn of it."""
    tallies = engines.current.engine.proposals.tallies.values() if engines.current else ()
    now_seconds = time.time()
    count = sum(
        tally.own_verdict is None and (find_approval_time(tally, now_seconds) or 0) > now_seconds
        for tally in tallies
    )
    advice = "your node will approve unless you veto; see `peermean roster pending`"
    return [f"roster changes by the board in their veto period: {count}; {advice}"] if count else []


class ProposalService:
    def __init__(self, engines: EngineGroup, wait_until_durable: Callable[[], Awaitable[None]]) -> None:
        self._engines = engines
        self._wait_until_durable = wait_until_durable

    async def propose_changes(self, body: bytes) -> ProposalInfo:
        """`body` is a `ProposalRequest` in JSON."""
        if len(body) > MAX_REQUEST_BYTES:
            raise LimitExceededError(f"the proposal exceeds {MAX_REQUEST_BYTES} bytes as JSON; split it")
        try:
            request = msgspec.json.decode(body, type=ProposalRequest)
        except (ValueError, RecursionError) as error:
            raise InvalidInputError(f"invalid proposal: {error}") from error
        changes = RosterChanges(
            added=list(map(convert_record, request.add)),
            updated=list(map(convert_record, request.update)),
            suspended=request.suspend,
            reinstated=request.reinstate,
            expelled=request.expel,
            policy=request.settings,
            renews_board=request.renew_board,
        )
        tally = get_proposal_component(self._engines).propose_changes(changes)
        await self._wait_until_durable()
        return self._describe_tally(tally)

    async def list_proposals(self) -> list[ProposalInfo]:
        """Return the proposals that have not applied, oldest first."""
        tallies, proposals = list(get_proposal_component(self._engines).tallies.values()), []
        for tally in sorted(tallies, key=lambda item: (item.proposal.created_at, item.proposal_id)):
            proposals.append(self._describe_tally(tally))
            await asyncio.sleep(0)  # A description takes time in proportion to the roster.
        return proposals

    async def get_proposal(self, id_prefix: str, wait_seconds: float = 0.0) -> ProposalInfo:
        deadline = time.monotonic() + wait_seconds
        while isinstance(found := await self._wait_for_proposal(id_prefix), Tally):
            if time.monotonic() >= deadline:
                return self._describe_tally(found)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        return found

    async def give_verdict(self, id_prefix: str, verdict: Verdict) -> ProposalInfo:
        """An approval of an applied proposal succeeds, because more than a quorum may be asked for theirs."""
        found = await self._wait_for_proposal(id_prefix)
        if isinstance(found, Tally):
            component = get_proposal_component(self._engines)
            component.give_verdict(found, verdict)
            await self._wait_until_durable()
            return self._describe_tally((found.needs_quorum() and component.find_variant(found)) or found)
        if verdict is Verdict.VETO:
            raise ConflictError(
                f"cannot veto the proposal: roster version {found.roster_version} has applied it"
            )
        return found

    async def _wait_for_proposal(self, id_prefix: str) -> Tally | ProposalInfo:
        if not _ID_PATTERN.fullmatch(id_prefix):
            raise NotFoundError(
                f"a proposal's ID has at least {MIN_PROPOSAL_ID_LENGTH} hexadecimal digits, not {id_prefix!r}"
            )
        deadline = time.monotonic() + ARRIVAL_TIMEOUT_SECONDS
        while True:
            try:
                return self._get_proposal(id_prefix)
            except (NotFoundError, UnavailableError):
                if time.monotonic() >= deadline:
                    raise
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def _get_proposal(self, id_prefix: str) -> Tally | ProposalInfo:
        """A proposal counts as applied once its version is installed, also if that removes this member."""
        for roster in self._engines.installed_rosters[-1:]:
            for item in roster.draft.get_extension().applied_proposals:
                if item.proposal_id.hex().startswith(id_prefix):
                    return ProposalInfo(item.proposal_id.hex()[:PROPOSAL_ID_LENGTH], "applied", item.version)
        component = get_proposal_component(self._engines)
        for proposal_id, tally in component.tallies.items():
            if proposal_id.hex().startswith(id_prefix):
                return tally
        if variant_id := component.find_applied_variant_id(id_prefix):
            return self._get_proposal(variant_id.hex())
        raise NotFoundError(
            f"proposal {id_prefix} has not arrived, has expired, or is void because a later roster version "
            "changed the same member or setting"
        )

    def _describe_tally(self, tally: Tally) -> ProposalInfo:
        proposal, roster = tally.proposal, tally.roster
        changes, reason = tally.review_proposal()
        if tally.needs_quorum():
            variant_id = tally.variant.proposal_id.hex()[:PROPOSAL_ID_LENGTH]
            reason = f"{reason}; its proposer's node repeats it as proposal {variant_id}, for a quorum"
        is_board, approvals = proposal.authority is Authority.BOARD, tally.opinions[Verdict.APPROVAL]
        return ProposalInfo(
            id=tally.proposal_id.hex()[:PROPOSAL_ID_LENGTH],
            status=_get_status(tally),
            proposer=proposal.proposer,
            authority=proposal.authority.value,
            changes=changes,
            reason=reason,
            approval_count=max(len(approvals), tally.required_count if tally.certificate else 0),
            quorum=tally.required_count,
            board_approval_count=tally.count_board_approvals() if is_board else 0,
            board_threshold=roster.policy.membership_policy.board_quorum if is_board else 0,
            vetoes=tally.list_vetoers(),
            own_verdict=None if tally.own_verdict is None else _VERDICT_NAMES[tally.own_verdict],
            veto_period_ends_at=find_approval_time(tally, time.time()) if is_board else None,
            expires_at=proposal.expires_at,
            is_activation=proposal.is_pure_activation,
        )


def _get_status(tally: Tally) -> ProposalStatus:
    if tally.is_withdrawn:
        return "withdrawn"
    if tally.review_proposal()[1] is not None:
        return "blocked"
    if tally.certificate is not None:
        return "approved"
    return "vetoed" if is_vetoed(tally) else "pending"
