"""The stored proposals and opinions. All roster versions share them, so members are identified by name.

Everything here but the owner's verdicts can be fetched again from the neighbors.
"""

from collections.abc import Iterator

import msgspec

from peermean.membership.proposals import Proposal
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.protocol.proposals.frames import Opinion, Verdict
from peermean.protocol.proposals.tally import Tally

_PROPOSAL_PREFIX = f"{LOCK_PREFIX}proposal/"
_DETAIL_PREFIX = f"{LOCK_PREFIX}proposal-detail/"
PROPOSAL_KEY_PREFIXES = _PROPOSAL_PREFIX, _DETAIL_PREFIX
"""These keys must stay in the store's log, so that an unreadable archive fails no frame's handler."""
VETO_HISTORY_PREFIX = f"{_DETAIL_PREFIX}vetoes/"
_APPLIED_VARIANT_PREFIX = f"{_DETAIL_PREFIX}applied-variant/"
_VETO_PERIOD_NAME = "veto-period-start"


class _StoredOpinion(msgspec.Struct, array_like=True, frozen=True):
    name: str
    signing_key: bytes
    opinion: Opinion


class ProposalStorage:
    def __init__(self, host: Host) -> None:
        self._host = host

    def restore_archived_keys(self) -> None:
        """Copy to the log what release 0.5.0 has archived, and has not listed since.

        A veto period starts again, because no operator may have seen the proposal meanwhile.
        """
        for prefix in PROPOSAL_KEY_PREFIXES:
            for key in sorted(set(self._host.list_keys(prefix)) - set(self._host.list_recent_keys(prefix))):
                if not key.endswith(f"/{_VETO_PERIOD_NAME}") and (value := self._host.read(key)) is not None:
                    self._host.write(key, value)

    def list_proposals(self) -> Iterator[Proposal]:
        for key in self._host.list_recent_keys(_PROPOSAL_PREFIX):
            yield msgspec.msgpack.decode(self._host.read(key) or b"", type=Proposal)

    def write_proposal(self, proposal: Proposal) -> None:
        self._host.write(_PROPOSAL_PREFIX + proposal.proposal_id.hex(), encode(proposal))

    def delete_proposal(self, proposal_id: bytes) -> None:
        self._host.delete_prefix(_PROPOSAL_PREFIX + proposal_id.hex())
        self._host.delete_prefix(_get_key(proposal_id, ""))

    def write_applied_variant_id(self, proposal_id: bytes, variant_id: bytes) -> None:
        self._host.write(_APPLIED_VARIANT_PREFIX + proposal_id.hex(), variant_id)

    def find_applied_variant_id(self, id_prefix: str) -> bytes | None:
        keys = self._host.list_recent_keys(_APPLIED_VARIANT_PREFIX + id_prefix)
        return self._host.read(keys[0]) if keys else None

    def load_tally(self, roster: Roster, proposal: Proposal) -> Tally:
        """Return the tally with the stored opinions of the members that `roster` lists with the same key."""
        tally = Tally(roster, proposal)
        for key in self._host.list_recent_keys(_get_key(tally.proposal_id, "opinion/")):
            item = msgspec.msgpack.decode(self._host.read(key) or b"", type=_StoredOpinion)
            index = roster.find_index(item.name)
            if index is not None and roster.members[index].signing_key == item.signing_key:
                tally.opinions[item.opinion.verdict][index] = item.opinion
        if stored_time := self._read_detail(tally.proposal_id, _VETO_PERIOD_NAME):
            tally.veto_period_started_at = float(stored_time)
        if stored_verdict := self._read_detail(tally.proposal_id, "own-verdict"):
            tally.own_verdict = Verdict(int(stored_verdict))
        return tally

    def write_opinion(self, tally: Tally, index: int, opinion: Opinion) -> None:
        member = tally.roster.members[index]
        key = _get_key(tally.proposal_id, f"opinion/{opinion.verdict.value}/{member.name}")
        self._host.write(key, encode(_StoredOpinion(member.name, member.signing_key, opinion)))

    def write_veto_period_start(self, tally: Tally, unix_seconds: float | None) -> None:
        tally.veto_period_started_at, tally.veto_poll = unix_seconds, None
        value = b"" if unix_seconds is None else repr(unix_seconds).encode()
        self._host.write(_get_key(tally.proposal_id, _VETO_PERIOD_NAME), value)

    def write_own_verdict(self, tally: Tally, verdict: Verdict) -> None:
        """With it, the member signs again after a key rotation."""
        tally.own_verdict = verdict
        self._host.write(_get_key(tally.proposal_id, "own-verdict"), b"%d" % verdict)

    def _read_detail(self, proposal_id: bytes, name: str) -> bytes | None:
        key = _get_key(proposal_id, name)
        return self._host.read(key) if self._host.list_recent_keys(key) else None


def _get_key(proposal_id: bytes, name: str) -> str:
    return f"{_DETAIL_PREFIX}{proposal_id.hex()}/{name}"
