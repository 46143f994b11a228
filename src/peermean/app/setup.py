"""The app before its member has a roster: it takes an invitation, and waits for the approval."""

import asyncio
import time
from contextlib import suppress
from pathlib import Path

from peermean.alliance.joining import compute_poll_interval, join_alliance
from peermean.alliance.member_directory import MemberDirectory, create_light_member
from peermean.api.app import AppInfo, AppState
from peermean.documents import read_text, write_file_atomically
from peermean.errors import ConflictError, PeermeanError, UnavailableError
from peermean.membership.identity import Identity
from peermean.membership.invitations import Invitation
from peermean.membership.roster_directory import list_roster_paths

INVITATION_FILE_NAME = "app-invitation"
"""Beside the configuration, until the member is admitted. With it, a restart continues the wait."""
_ROSTER_POLL_SECONDS = 1.0
_FIRST_DETAIL = "the inviter's node has not answered yet"


class Setup:
    def __init__(self, config_file: Path) -> None:
        self._config_file = config_file
        self._invitation_file = config_file.with_name(INVITATION_FILE_NAME)
        self._invitation: Invitation | None = None
        self._state: AppState = "new"
        self._detail = ""
        self._invitation_event = asyncio.Event()
        if self._invitation_file.exists():
            self._start_joining(Invitation.from_text(read_text(self._invitation_file, "invitation")))

    def describe_state(self) -> AppInfo:
        if not self._config_file.exists():
            return AppInfo(self._state)
        record = MemberDirectory(self._config_file).identity.describe_light_member()
        return AppInfo(self._state, record.name, record.compute_fingerprint(), detail=self._detail)

    def accept_invitation(self, text: str) -> None:
        """It replaces an earlier one. The member keeps its key, which a pending proposal may list."""
        invitation = Invitation.from_text(text)
        if not self._config_file.exists():
            identity = Identity.generate(invitation.name)
            create_light_member(self._config_file.parent, identity, self._config_file.name)
        member = MemberDirectory(self._config_file)
        if member.identity.name != invitation.name and self._state != "refused":
            raise ConflictError(
                f"this app is joining as {member.identity.name}; the invitation is for {invitation.name}"
            )
        try:
            if member.identity.name != invitation.name:
                Identity.generate(invitation.name).save(member.config.key_file)
            write_file_atomically(self._invitation_file, invitation.to_text().encode(), 0o600)
        except OSError as error:
            raise UnavailableError(f"cannot write {self._invitation_file}: {error.strerror}") from error
        self._start_joining(invitation)

    async def wait_for_roster(self) -> MemberDirectory:
        """It also ends if `peermean join` or `roster install` has installed one."""
        joining = asyncio.create_task(self._send_requests())
        try:
            while (member := self._find_admitted_member()) is None:
                if (await asyncio.wait([joining], timeout=_ROSTER_POLL_SECONDS))[0]:
                    joining.result()
        finally:
            joining.cancel()
        self._invitation_file.unlink(missing_ok=True)
        return member

    def _find_admitted_member(self) -> MemberDirectory | None:
        member = MemberDirectory(self._config_file) if self._config_file.exists() else None
        return member if member and list_roster_paths(member.config.roster_directory) else None

    def _start_joining(self, invitation: Invitation) -> None:
        self._invitation, self._state, self._detail = invitation, "joining", _FIRST_DETAIL
        self._invitation_event.set()

    async def _send_requests(self) -> None:
        start_seconds = time.monotonic()
        while True:
            if self._invitation_event.is_set():
                self._invitation_event.clear()
                start_seconds = time.monotonic()
            if (invitation := self._invitation) and self._state == "joining":
                state, detail = await asyncio.to_thread(self._send_request, invitation)
                if invitation is self._invitation:
                    self._state, self._detail = state, detail
            with suppress(TimeoutError):
                async with asyncio.timeout(compute_poll_interval(time.monotonic() - start_seconds)):
                    await self._invitation_event.wait()

    def _send_request(self, invitation: Invitation) -> tuple[AppState, str]:
        details = [""]
        try:
            member = MemberDirectory(self._config_file)
            roster = join_alliance(
                member, invitation, member.identity.describe_light_member(), 0, details.append
            )
        except UnavailableError as error:
            return "joining", str(error)
        except PeermeanError as error:
            return "refused", str(error)
        return "starting" if roster else "joining", details[-1]
