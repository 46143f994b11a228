"""The documents of the routes that only a light member's app has."""

from typing import Literal

import msgspec

AppState = Literal["new", "joining", "refused", "starting", "running"]


class AppInfo(msgspec.Struct, frozen=True):
    """`new` and `refused` await an invitation. Only a `running` app serves the other routes."""

    state: AppState
    name: str | None = None
    fingerprint: str | None = None
    """Of the member's key, which the approving members compare."""
    alliance: str | None = None
    detail: str = ""
    """What the app waits for, or why it was refused."""


class InvitationRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    invitation: str
