"""A holder's derivation and checks of its share. A share is a dictionary of parts by session index.

The shares that `accept_share` and `repair_share` return have no blinding columns. An opened sum of those
columns would turn the public fingerprints into equations about single inputs.

A holder stores the commitment, its seeds and its offset, since `fraud.disclose_part` cannot use a share.
"""

from collections.abc import Sequence

import numpy as np

from peermean.crypto.field import FieldVector, expand_segments
from peermean.crypto.sharing.fingerprints import Sharing, Statement
from peermean.crypto.sharing.key_exchange import ExchangeKey
from peermean.crypto.sharing.layout import BatchCircuit, count_blinding_columns
from peermean.crypto.sharing.offsets import Offset, decode_offset
from peermean.crypto.sharing.opening import accumulate_share
from peermean.crypto.sharing.shamir import interpolate_share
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
    fingerprint_path: bytes = b"",
) -> Share:
    """Return the share after all checks that a receipt attests: the path and the three fingerprints.

    An abridged commitment needs the `fingerprint_path` of `share_index`.
    """
    basis_fingerprints = sharing.decode_joint_fingerprints(statement, joint_fingerprints)
    if sharing.commitment.is_abridged:
        elements = expand_parts(sharing, share_index, seeds, offset, sharing.session_indexes)
        if not sharing.is_share_in_root(share_index, elements, fingerprint_path):
            raise ProtocolViolationError(
                f"share {share_index} does not match binding_fingerprints in the root"
            )
    else:
        elements = _derive_valid_elements(sharing, share_index, seeds, offset, sharing.session_indexes)
    actual = statement.compute_joint_fingerprints(sharing.context, batch, elements[np.newaxis])
    expected = interpolate_share(basis_fingerprints, sharing.commitment.stream_indexes, share_index)
    if actual.tobytes() != expected.tobytes():
        raise ProtocolViolationError(f"share {share_index} does not match joint_fingerprints")
    return split_share(sharing, sharing.session_indexes, elements)


def repair_share(
    sharing: Sharing,
    share_index: int,
    seeds: Sequence[bytes],
    offset: Offset,
    session_indexes: Sequence[int],
) -> Share:
    """Return the parts for the ascending `session_indexes` of a certified or earlier accepted sharing."""
    selected_seeds = [seeds[index] for index in session_indexes]
    elements = _derive_valid_elements(sharing, share_index, selected_seeds, offset, session_indexes)
    return split_share(sharing, session_indexes, elements)


def derive_holder_seeds(
    sharing: Sharing, share_index: int, key: ExchangeKey, prekey: bytes = b""
) -> list[bytes]:
    """Return the stream seed of each session. `prekey` is that of the holder's offset."""
    context = sharing.context
    if not context.is_active(share_index) or context.get_stream_key(share_index, prekey) != key.public_key:
        raise ProtocolViolationError(
            f"the sharing does not have this holder's key at share index {share_index}"
        )
    shared_secret = key.compute_shared_secret(sharing.commitment.one_time_key)
    return context.derive_stream_seeds(share_index, shared_secret)


def expand_parts(
    sharing: Sharing, share_index: int, seeds: Sequence[bytes], offset: Offset, session_indexes: Sequence[int]
) -> FieldVector:
    """Return the concatenated parts with their blinding: the streams of `seeds` plus the committed offset."""
    offsets = decode_offset(sharing.context, sharing.commitment, share_index, offset, session_indexes)
    elements = expand_segments(seeds, sharing.context.compute_part_bounds(session_indexes))
    if offsets is not None:
        accumulate_share(elements, offsets, 1)
    return elements


def split_share(sharing: Sharing, session_indexes: Sequence[int], elements: FieldVector) -> Share:
    """Return the concatenated parts in `elements` by session index, without their blinding."""
    starts = sharing.context.compute_part_bounds(session_indexes).tolist()
    blinding_count = count_blinding_columns(sharing.context.row_count)
    return {
        index: elements[start : stop - blinding_count]
        for index, start, stop in zip(session_indexes, starts, starts[1:], strict=False)
    }


def _derive_valid_elements(
    sharing: Sharing, share_index: int, seeds: Sequence[bytes], offset: Offset, session_indexes: Sequence[int]
) -> FieldVector:
    elements = expand_parts(sharing, share_index, seeds, offset, session_indexes)
    if not sharing.are_parts_valid(share_index, session_indexes, elements):
        raise FalseShareError(f"share {share_index} does not match binding_fingerprints")
    return elements
