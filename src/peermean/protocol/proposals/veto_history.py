"""Applies a veto to every proposal of the board with one of the same subjects, for a proposal's lifetime.

Otherwise a board could repeat a change until its vetoers miss a veto period. The history outlasts the vetoed
proposal, which its proposer may have backdated.
"""

import heapq
from collections.abc import Iterable
from operator import itemgetter

import msgspec

from peermean.membership.proposals import PROPOSAL_LIFETIME_SECONDS, Authority
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import Host
from peermean.protocol.proposals.storage import VETO_HISTORY_PREFIX
from peermean.protocol.proposals.tally import Tally

MAX_SUBJECT_COUNT = 4096
"""Per vetoer, so that a member can evict only its own vetoes."""


class VetoHistory:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._expiry_times: dict[str, dict[bytes, float]] = {}
        """Per vetoer and subject, in Unix seconds."""

    def load_vetoes(self) -> None:
        for key in self._host.list_recent_keys(VETO_HISTORY_PREFIX):
            times = msgspec.msgpack.decode(self._host.read(key) or b"", type=dict[bytes, float])
            self._expiry_times[key.removeprefix(VETO_HISTORY_PREFIX)] = times

    def add_veto(self, tally: Tally, name: str, tallies: Iterable[Tally]) -> None:
        """Record the veto of `name`, and apply it to `tallies`. A proposer's veto is a withdrawal."""
        proposal, now_seconds = tally.proposal, self._host.get_unix_seconds()
        if proposal.authority is not Authority.BOARD or name == proposal.proposer:
            return
        times = self._expiry_times.get(name, {})
        times |= dict.fromkeys(sorted(proposal.subjects), now_seconds + PROPOSAL_LIFETIME_SECONDS)
        current = (item for item in times.items() if item[1] > now_seconds)
        self._expiry_times[name] = dict(heapq.nlargest(MAX_SUBJECT_COUNT, current, key=itemgetter(1)))
        self._host.write(VETO_HISTORY_PREFIX + name, encode(self._expiry_times[name]))
        for other in tallies:
            self.apply_vetoes(other, [name])

    def apply_vetoes(self, tally: Tally, names: Iterable[str] | None = None) -> None:
        """Add those of `names`, by default of all members, that have vetoed a subject of `tally`."""
        if tally.proposal.authority is Authority.BOARD:
            now_seconds, subjects = self._host.get_unix_seconds(), tally.proposal.subjects
            for name in self._expiry_times if names is None else names:
                times = self._expiry_times[name]
                if any(times[subject] > now_seconds for subject in times.keys() & subjects):
                    tally.earlier_vetoers.add(name)
