"""A holder's answer in either phase."""

from enum import IntEnum

import msgspec

from peermean.protocol.register.versions import SignedVersion


class Phase(IntEnum):
    PREPARE = 1
    REGISTER = 2


class Verdict(IntEnum):
    ACCEPTED = 0
    UNAVAILABLE = 1
    """The session is unknown, or the disk is not confirmed yet. Only this verdict can change."""
    SUPERSEDED = 2
    """The holder has promised a higher version, which is in `Reply.shown`."""
    FROZEN = 3
    OVER_BUDGET = 4
    ABSTAINING = 5
    """The holder may have lost records of the session."""


class Reply(msgspec.Struct, array_like=True, frozen=True):
    phase: Phase
    version_digest: bytes
    verdicts: tuple[Verdict, ...]
    """One per session of the version. A version is promised in all or none, and registered in each alone."""
    shown: tuple[SignedVersion, ...] = ()

    @property
    def is_accepted(self) -> bool:
        return self.verdicts.count(Verdict.ACCEPTED) == len(self.verdicts)
