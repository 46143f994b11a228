"""A holder's derivation and checks of its share. A share is a dictionary of parts by session index.

The shares that `accept_share` and `repair_share` return have no blinding columns. An opened sum of those
columns would turn the public fingerprints into equations about single inputs.

A holder stores the commitment, its seeds and its offset, since `fraud.disclose_part` cannot use a share.
"""

from collections.abc import Collection, Mapping, Sequence
from itertools import pairwise

import numpy as np

from peermean.crypto.field import FieldVector, add_vectors, compute_bounds, expand_segments
from peermean.crypto.sharing.fingerprints import Sharing, Statement
from peermean.crypto.sharing.key_exchange import ExchangeKey
from peermean.crypto.sharing.layout import BatchCircuit, count_blinding_columns
from peermean.crypto.sharing.offsets import Offset, decode_offset
from peermean.decoding import ProtocolViolationError

Share = dict[int, FieldVector]


class FalseShareError(ProtocolViolationError):
    """The committed share contradicts the binding fingerprints, which `fraud.prove_fraud` can show."""


def accept_share(
    sharing: Sharing,
    share_index: int,
    seeds: Sequence[bytes],
    offset: Offset,
    batch: BatchCircuit,
    statement: Statement,
    joint_fingerprints: bytes,
) -> Share:
    """Return the share after all checks that a receipt attests: the path and the three fingerprints."""
    basis_fingerprints = sharing.decode_joint_fingerprints(statement, joint_fingerprints)
    parts = _derive_valid_parts(sharing, share_index, seeds, offset, sharing.session_indexes)
    row_count = sharing.context.row_count
    columns = batch.join_parts([part[np.newaxis] for part in parts.values()], row_count)
    expected = sharing.interpolate_fingerprint(basis_fingerprints, share_index)
    if statement.compute_joint_fingerprints(columns, row_count).tobytes() != expected.tobytes():
        raise ProtocolViolationError(f"share {share_index} does not match joint_fingerprints")
    return drop_blinding(sharing, parts)


def repair_share(
    sharing: Sharing,
    share_index: int,
    seeds: Sequence[bytes],
    offset: Offset,
    session_indexes: Collection[int],
) -> Share:
    """Return the parts for `session_indexes` of a sharing that is certified, or was accepted earlier."""
    return drop_blinding(sharing, _derive_valid_parts(sharing, share_index, seeds, offset, session_indexes))


def derive_holder_seeds(
    sharing: Sharing, share_index: int, key: ExchangeKey, prekey: bytes = b""
) -> list[bytes]:
    """Return the stream seed of each session. `prekey` is that of the holder's offset."""
    context = sharing.context
    if (
        share_index not in context.active_keys
        or context.get_stream_key(share_index, prekey) != key.public_key
    ):
        raise ProtocolViolationError(
            f"the sharing does not have this holder's key at share index {share_index}"
        )
    shared_secret = key.compute_shared_secret(sharing.commitment.one_time_key)
    return context.derive_stream_seeds(share_index, shared_secret)


def expand_parts(sharing: Sharing, share_index: int, seeds: Mapping[int, bytes], offset: Offset) -> Share:
    """Return the stream plus the committed offset for each session index in `seeds`, with its blinding."""
    offsets = decode_offset(sharing.context, sharing.commitment, share_index, offset, seeds)
    bounds = compute_bounds(map(sharing.context.column_counts.__getitem__, seeds))
    elements = expand_segments(list(seeds.values()), bounds)
    if offsets is not None:
        elements = add_vectors(elements, offsets)
    ranges = pairwise(bounds.tolist())
    return {index: elements[start:stop] for index, (start, stop) in zip(seeds, ranges, strict=True)}


def drop_blinding(sharing: Sharing, parts: Share) -> Share:
    column_count = count_blinding_columns(sharing.context.row_count)
    return {index: part[:-column_count] for index, part in parts.items()}


def _derive_valid_parts(
    sharing: Sharing,
    share_index: int,
    seeds: Sequence[bytes],
    offset: Offset,
    session_indexes: Collection[int],
) -> Share:
    parts = expand_parts(sharing, share_index, {index: seeds[index] for index in session_indexes}, offset)
    if not sharing.are_parts_valid(share_index, parts):
        raise FalseShareError(f"share {share_index} does not match binding_fingerprints")
    return parts
