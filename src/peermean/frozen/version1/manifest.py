"""A committed version 1 manifest. An honest member of its quorum has checked its rules."""

import msgspec
import numpy as np

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.decoding import decode_peer_data
from peermean.frozen.certificates import decode_bitmap
from peermean.frozen.version1.structures import ManifestColumns
from peermean.membership.roster import Roster

_ABSENCE_DESCRIPTIONS = (
    "its neighbors reported it as unreachable or late",
    "it was online, but had no certified contribution",
    "it did not report in time",
)


class Manifest:
    def __init__(self, roster: Roster, data: bytes) -> None:
        self.roster = roster
        self.digest = compute_digest("manifest", roster.roster_id, msgspec.Raw(data))
        columns = self.columns = decode_peer_data(data, msgspec.msgpack.Decoder(ManifestColumns), "manifest")
        self.entries = self._decode_members(columns.entries)
        self.counted = sorted(set(self.entries).difference(self._decode_members(columns.empty_entries)))
        self.dealing_digests = {
            dealer: [columns.dealing_digests[rank * DIGEST_SIZE : (rank + 1) * DIGEST_SIZE]]
            for rank, dealer in enumerate(self._decode_members(columns.dealers))
        }
        for dealer, digest in columns.extra_dealings:
            self.dealing_digests[dealer].append(digest)
        self._coordinator = f"coordinator {roster.members[columns.coordinator].name}"

    def get_used_ordinal(self, user: int, issuer: int) -> int:
        """Return k if `user` uses the mask from the k-th dealing of its neighbor `issuer`, or else 0."""
        if user not in self.entries:
            return 0
        neighbors = self.roster.neighbors[user]
        return self.columns.used_masks[self.entries.index(user) * len(neighbors) + neighbors.index(issuer)]

    def describe_refusal(self) -> str | None:
        if self.columns.refusal is None:
            return None
        (cause, entry_count, input_count), member_count = self.columns.refusal, self.roster.member_count
        absence = f"{member_count - entry_count} of {member_count} members were absent or sent invalid data"
        if cause:
            reason = f"too many members absent to keep the inputs private: {absence}"
        else:
            reason = f"too few inputs: {input_count} of the required {self.roster.policy.minimum_inputs}"
            reason += f"; {absence}" if entry_count < member_count else ""
        return f"{reason} (reported by {self._coordinator})"

    def describe_exclusions(self) -> dict[str, str]:
        """Return the reason for each member that is not counted. A later assignment takes precedence."""
        members, columns = self.roster.members, self.columns
        reasons = dict.fromkeys(range(len(members)), f"absent, or omitted by {self._coordinator}")
        for member, cause in columns.absences:
            reasons[member] = f"absent according to {self._coordinator}: {_ABSENCE_DESCRIPTIONS[cause]}"
        for member in self._decode_members(columns.pruned_members):
            reasons[member] = f"omitted for the privacy rule by {self._coordinator}"
        for member, complaints in columns.accusations:
            signers = ", ".join(members[complaint.signer].name for complaint in complaints)
            reasons[member] = f"invalid contribution, reported by {signers}"
        reasons |= dict.fromkeys(self.entries, "no input")
        return {members[member].name: reasons[member] for member in sorted(reasons.keys() - self.counted)}

    def _decode_members(self, bitmap: bytes) -> list[int]:
        return np.flatnonzero(decode_bitmap(bitmap, self.roster.member_count)).tolist() if bitmap else []
