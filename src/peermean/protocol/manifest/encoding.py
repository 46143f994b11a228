"""The canonical encoding of a manifest, and its structural rules.

`decode_manifest` enforces every rule that needs neither a signature nor an eigenvalue:

- At least Q members have an entry, each member at most one, and its dealing is in V.
- Each used mask belongs to a dealing in V, and each dealing in V belongs to an entry or has a used mask.
  An issuer that certified several dealings appears with all of them, so it cannot exclude its users.
- Each guest satisfies `guest_rule`.
- Exactly F + 1 lane-mask issuers are named. They have entries and a common neighbor.
"""

import msgspec
import numpy as np

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.decoding import decode_peer_data
from peermean.membership.roster import Roster
from peermean.protocol.core.batch_layout import decode_sessions
from peermean.protocol.core.dealers import get_holders, get_member, is_guest
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.manifest.guest_rule import find_guest_violation
from peermean.protocol.manifest.model import LANE_MASK_ISSUER_COUNT, Manifest, ManifestColumns, Retry

_decoder = msgspec.msgpack.Decoder(ManifestColumns)


def encode_manifest(manifest: Manifest) -> bytes:
    return msgspec.msgpack.encode(manifest.columns)


def decode_manifest(roster: Roster, data: bytes) -> Manifest:
    """Decode `data`. Raise ProtocolViolationError if it breaks a rule of the module docstring."""
    columns = decode_peer_data(data, _decoder, "manifest")
    _require_condition(msgspec.msgpack.encode(columns) == data, "the encoding is not canonical")
    _require_condition(0 <= columns.coordinator < roster.member_count, "the coordinator is not a member")
    if columns.retry is not None:
        _check_retry(roster, columns, columns.retry)
        return Manifest(roster, columns)
    _require_condition(
        len(columns.extra_dealings) <= roster.neighbor_array.size, "there are more dealings than masks"
    )
    _check_guest_columns(roster, columns)
    manifest = Manifest(roster, columns)
    _check_entries(manifest)
    _check_dealings(manifest)
    for entry in filter(None, map(manifest.get_entry, manifest.guests)):
        violation = find_guest_violation(manifest, entry)
        _require_condition(violation is None, str(violation))
    _check_lane_mask_issuers(manifest)
    _check_accusations(manifest)
    _check_absences(manifest)
    return manifest


def _require_condition(condition: bool | np.bool_, violation: str) -> None:
    if not condition:
        raise ProtocolViolationError(f"invalid manifest: {violation}")


def _check_retry(roster: Roster, columns: ManifestColumns, retry: Retry) -> None:
    _require_condition(
        columns == ManifestColumns(columns.coordinator, retry, chain_record=columns.chain_record),
        "a retry has other columns",
    )
    _require_condition(0 <= (retry.entry_count or 0) <= roster.member_count, "impossible entry count")


def _check_guest_columns(roster: Roster, columns: ManifestColumns) -> None:
    members = [get_member(roster, guest.guest_id) for guest in columns.guests]
    _require_condition(members == sorted(set(members)), "guests is unsorted, or has a member twice")
    for guest in columns.guests:
        holders = get_holders(roster, guest.guest_id) if is_guest(roster, guest.guest_id) else ()
        _require_condition(bool(holders), "the parent of a guest is not its neighbor")
        _require_condition(
            len(guest.used_masks) == len(guest.spare_indexes) == len(holders)
            and len(guest.dealing_digest) == DIGEST_SIZE,
            "a field of a guest has the wrong length",
        )
        decode_sessions(guest.empty_sessions)


def _check_entries(manifest: Manifest) -> None:
    roster, entry_mask = manifest.roster, manifest.entry_mask
    _require_condition(not (entry_mask & ~manifest.dealer_mask).any(), "an entry has no dealing")
    _require_condition(manifest.contributor_count >= roster.quorum, "fewer than a quorum have an entry")
    members = [member for member, _ in manifest.columns.empty_sessions]
    _require_condition(members == sorted(set(members)), "empty_sessions is unsorted")
    _require_condition(
        set(members) <= set(np.flatnonzero(entry_mask).tolist()), "a session bitmap has no entry"
    )
    for bitmap in {bitmap for _, bitmap in manifest.columns.empty_sessions}:
        _require_condition(decode_sessions(bitmap).any(), "a session bitmap is empty")
    _require_condition(not (manifest.pruned_mask & entry_mask).any(), "an omitted member has an entry")
    mask_count = manifest.entry_count * roster.mask_issuer_array.shape[1]
    _require_condition(len(manifest.columns.used_masks) <= mask_count, "used_masks is too long")
    _require_condition(not manifest.columns.used_masks.endswith(b"\0"), "used_masks has trailing zeros")
    is_padding = roster.mask_issuer_array == np.arange(roster.member_count)[:, None]
    _require_condition(not manifest.used_masks[is_padding].any(), "used_masks has nonzero padding")


def _check_dealings(manifest: Manifest) -> None:
    roster, columns = manifest.roster, manifest.columns
    dealer_count = int(np.count_nonzero(manifest.dealer_mask))
    _require_condition(
        len(columns.dealing_digests) == dealer_count * DIGEST_SIZE, "dealing_digests has the wrong length"
    )
    _require_condition(
        list(columns.extra_dealings) == sorted(set(columns.extra_dealings)), "extra_dealings is unsorted"
    )
    dealing_counts = manifest.dealer_mask.astype(np.int32)
    for issuer, digest in columns.extra_dealings:
        _require_condition(
            0 <= issuer < roster.member_count and manifest.dealer_mask[issuer], "an issuer is not a dealer"
        )
        _require_condition(len(digest) == DIGEST_SIZE, "a digest has the wrong length")
        _require_condition(digest != manifest.get_dealing_digests(issuer)[0], "a dealing is listed twice")
        dealing_counts[issuer] += 1
    guest_issuers = [issuer for guest_id in manifest.guests for issuer in get_holders(roster, guest_id)]
    guest_ordinals = np.frombuffer(b"".join(guest.used_masks for guest in columns.guests), np.uint8)
    issuers = np.append(roster.mask_issuer_array, np.array(guest_issuers, np.int32))
    ordinals = np.append(manifest.used_masks, guest_ordinals)
    _require_condition((ordinals <= dealing_counts[issuers]).all(), "a used mask has no dealing")
    is_needed = np.zeros((roster.member_count, int(ordinals.max()) + 2), dtype=np.bool_)
    is_needed[issuers, ordinals] = True
    is_needed[:, 1] |= manifest.entry_mask
    _require_condition(
        np.count_nonzero(is_needed[:, 1:]) == dealing_counts.sum(), "a dealing has neither entry nor user"
    )


def _check_lane_mask_issuers(manifest: Manifest) -> None:
    roster, issuers = manifest.roster, manifest.lane_mask_issuers
    _require_condition(
        len(issuers) == len(set(issuers)) == LANE_MASK_ISSUER_COUNT, "wrong number of lane-mask issuers"
    )
    has_entries = all(0 <= issuer < roster.member_count and manifest.entry_mask[issuer] for issuer in issuers)
    _require_condition(has_entries, "a lane-mask issuer has no entry")
    common_neighbors = set.intersection(*(set(roster.neighbors[issuer]) for issuer in issuers))
    _require_condition(bool(common_neighbors), "the lane-mask issuers have no common neighbor")


def _check_accusations(manifest: Manifest) -> None:
    roster, accusations = manifest.roster, manifest.columns.accusations
    accused_members = [accusation.accused for accusation in accusations]
    _require_condition(accused_members == sorted(set(accused_members)), "accusations is unsorted")
    for accusation in accusations:
        _require_condition(0 <= accusation.accused < roster.member_count, "an accused is not a member")
        _require_condition(not manifest.entry_mask[accusation.accused], "an accused has an entry")
        signers = {complaint.signer for complaint in accusation.complaints}
        _require_condition(
            signers.issubset(roster.neighbors[accusation.accused]), "a complaint is not from a neighbor"
        )


def _check_absences(manifest: Manifest) -> None:
    members = [member for member, _ in manifest.columns.absences]
    _require_condition(members == sorted(set(members)), "absences is unsorted")
    _require_condition(
        set(members).issubset(np.flatnonzero(~manifest.entry_mask).tolist()),
        "an absentee has an entry or is not a member",
    )
