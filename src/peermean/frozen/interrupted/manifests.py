"""Reads which sessions a slot value of 0.3.0 or 0.4.0 has consumed. Its dealings are never opened again."""

from typing import NamedTuple

import msgspec
from msgspec import Raw

from peermean.decoding import decode_peer_data


class _Manifest(msgspec.Struct, array_like=True):
    coordinator: int
    retry: Raw
    dealers: Raw
    entries: Raw
    pruned_members: Raw
    empty_sessions: Raw
    dealing_digests: Raw
    extra_dealings: Raw
    used_masks: Raw
    lane_mask_issuers: Raw
    accusations: Raw
    absences: Raw
    instance_id: Raw
    root: Raw
    guests: Raw
    unopened_sessions: bytes
    """A little-endian bitmap over the participants."""
    chain_record: bytes


class _Checkpoint(msgspec.Struct, array_like=True):
    consumed_ranges: tuple[tuple[int, int, int], ...]
    consumed_forks: tuple[bytes, ...]


class _Participant(msgspec.Struct, array_like=True):
    session_id: bytes


class _Composition(msgspec.Struct, array_like=True):
    participants: tuple[_Participant, ...]


class _ChainRecord(msgspec.Struct, array_like=True):
    checkpoint: _Checkpoint
    composition: _Composition
    cancellations: Raw
    deferred_ids: Raw
    shortfalls: Raw
    refusals: tuple[tuple[bytes, str], ...]


class _FirstField(msgspec.Struct, array_like=True):
    value: int | str


class ReleasedManifest(NamedTuple):
    coordinator: int
    opened_ids: tuple[bytes, ...]
    refusals: tuple[tuple[bytes, str], ...]
    consumed_ranges: tuple[tuple[int, int, int], ...]
    """An organizer, and the start and stop of its sequence numbers that are consumed after the slot."""
    consumed_forks: tuple[bytes, ...]


_field_decoder = msgspec.msgpack.Decoder(_FirstField)
_manifest_decoder = msgspec.msgpack.Decoder(_Manifest)
_record_decoder = msgspec.msgpack.Decoder(_ChainRecord)


def is_released_manifest(data: bytes) -> bool:
    """Return whether the slot value `data` begins with a coordinator. Later values begin with a tag."""
    return isinstance(decode_peer_data(data, _field_decoder, "slot value").value, int)


def decode_released_manifest(data: bytes) -> ReleasedManifest:
    manifest = decode_peer_data(data, _manifest_decoder, "manifest")
    record = decode_peer_data(manifest.chain_record, _record_decoder, "chain record")
    unopened_bits = int.from_bytes(manifest.unopened_sessions, "little")
    participants, checkpoint = record.composition.participants, record.checkpoint
    return ReleasedManifest(
        manifest.coordinator,
        tuple(item.session_id for index, item in enumerate(participants) if not unopened_bits & 1 << index),
        record.refusals,
        checkpoint.consumed_ranges,
        checkpoint.consumed_forks,
    )
