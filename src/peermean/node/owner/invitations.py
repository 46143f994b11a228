"""The invitations that this node has issued. It proposes to add the first keys that arrive with each."""

import secrets
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from peermean.api.proposals import PROPOSAL_ID_LENGTH, CreatedInvitation
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.errors import (
    ConflictError,
    InvalidInputError,
    LimitExceededError,
    PeermeanError,
    UnavailableError,
)
from peermean.membership.changes import RosterChanges
from peermean.membership.identity import SEED_SIZE
from peermean.membership.invitations import Invitation, JoinReply
from peermean.membership.member import LightMember, Member, Record, convert_record, validate_name
from peermean.membership.proposals import PROPOSAL_LIFETIME_SECONDS
from peermean.membership.roster import Roster
from peermean.node.owner.proposals import get_proposal_component
from peermean.node.runtime.engines import EngineGroup
from peermean.protocol.core.frames import encode

INVITATION_LIFETIME_SECONDS = 14 * 86_400
"""Until its first use. It makes one proposal, and delivers the roster for this long after that expires."""
MAX_INVITATION_COUNT = 4096

_PREFIX = "node/invitation/"
_request_decoder = msgspec.msgpack.Decoder(dict[str, Any])


class _IssuedInvitation(msgspec.Struct, frozen=True, array_like=True):
    guest: Member
    expires_at: float
    full_request: Member | None = None
    proposal_id: bytes = b""
    light_request: LightMember | None = None
    roster_version: int = 0
    """The newest one when it was issued, which did not list the name."""

    @property
    def request(self) -> Record | None:
        return self.full_request or self.light_request


class InvitationService:
    def __init__(self, engines: EngineGroup) -> None:
        self._engines = engines
        self._store = engines.store
        stored = (self._store.read(key) or b"" for key in self._store.list_recent_keys(_PREFIX))
        issued = (msgspec.msgpack.decode(value, type=_IssuedInvitation) for value in stored)
        self._issued = {item.guest.name: item for item in issued}
        self._update_guests()

    def create_invitation(self, name: str) -> CreatedInvitation:
        """Issue an invitation, which replaces an earlier one for `name`. The caller awaits the commit."""
        validate_name(name)
        roster = get_proposal_component(self._engines).roster
        inviter = roster.members[roster.get_index(self._engines.own_name)]
        if inviter.address is None:
            raise ConflictError(f"{inviter.name} is outbound-only, so a new member could not reach its node")
        if name in roster.draft.map_records():
            raise ConflictError(f"cannot invite {name}: it is a member already")
        self._update_guests()
        if len(self._issued) >= MAX_INVITATION_COUNT:
            raise LimitExceededError(f"this node has {MAX_INVITATION_COUNT} unexpired invitations")
        invitation = Invitation(name, inviter.address, inviter.signing_key, secrets.token_bytes(SEED_SIZE))
        guest = invitation.create_guest_identity().describe_member(None)
        issued = _IssuedInvitation(
            guest, time.time() + INVITATION_LIFETIME_SECONDS, roster_version=roster.version
        )
        self._save_invitation(issued)
        return CreatedInvitation(invitation.to_text(), issued.expires_at)

    def _save_invitation(self, issued: _IssuedInvitation) -> None:
        self._issued[issued.guest.name] = issued
        self._store.write(_get_key(issued.guest.name), encode(issued))
        self._update_guests()

    def _update_guests(self) -> None:
        for name in [name for name, item in self._issued.items() if item.expires_at <= time.time()]:
            del self._issued[name]
            self._store.delete_prefix(_get_key(name))
        self._engines.transport.set_guests((item.guest for item in self._issued.values()), self._run_request)

    def _run_request(self, guest: Member, data: bytes, send_reply: Callable[[bytes], None]) -> None:
        self._engines.scheduler.run_callback(self._handle_request, guest, data, send_reply)

    def _handle_request(self, guest: Member, data: bytes, send_reply: Callable[[bytes], None]) -> None:
        try:
            reply = self._answer_request(
                guest, convert_record(decode_peer_data(data, _request_decoder, "join request"))
            )
        except (UnavailableError, LimitExceededError) as error:
            reply = JoinReply("pending", f"the inviter's node cannot propose yet: {error}")
        except (PeermeanError, ProtocolViolationError) as error:
            reply = JoinReply("refused", str(error))
        self._store.call_when_durable(partial(send_reply, encode(reply)))

    def _answer_request(self, guest: Member, request: Record) -> JoinReply:
        issued = self._issued.get(guest.name)
        if issued is None or issued.guest != guest or issued.expires_at <= time.time():
            raise ConflictError("the invitation has expired, or a newer one has replaced it")
        if request.name != guest.name:
            raise InvalidInputError(f"the invitation is for {guest.name}")
        if issued.request not in (None, request):
            raise ConflictError(
                "the invitation was used with other keys or another address; ask for a new one"
            )
        # A record is public, so only the one that this invitation has added earns a roster.
        if issued.request and (roster := self._find_first_roster(request, issued.roster_version)):
            return JoinReply("admitted", roster=roster.document)
        component = get_proposal_component(self._engines)
        if issued.request and _lists_key(component.roster, request):
            return JoinReply("pending", "the inviter's node is installing the new roster version")
        if not issued.request:
            tally = component.propose_changes(RosterChanges(added=[request]))
            expires_at = time.time() + PROPOSAL_LIFETIME_SECONDS + INVITATION_LIFETIME_SECONDS
            field = "full_request" if isinstance(request, Member) else "light_request"
            issued = replace(issued, expires_at=expires_at, proposal_id=tally.proposal_id, **{field: request})
            self._save_invitation(issued)
        if issued.proposal_id not in component.tallies:
            raise ConflictError("the invitation's proposal has expired or is void; ask for a new invitation")
        if (tally := component.tallies[issued.proposal_id]).is_withdrawn:
            self._save_invitation(replace(issued, expires_at=0.0))
            raise ConflictError("the inviter has withdrawn its proposal")
        return JoinReply(
            "pending", f"proposal {tally.proposal_id.hex()[:PROPOSAL_ID_LENGTH]} awaits approvals"
        )

    def _find_first_roster(self, member: Record, earlier_version: int) -> Roster | None:
        rosters = (item for item in self._engines.installed_rosters if item.version > earlier_version)
        return next((item for item in rosters if _lists_key(item, member)), None)


def _lists_key(roster: Roster, member: Record) -> bool:
    if roster.find_index(member.name) is None and roster.find_light_index(member.name) is None:
        return False
    return roster.all_members[roster.get_any_index(member.name)].signing_key == member.signing_key


def _get_key(name: str) -> str:
    return f"{_PREFIX}{name}/"
