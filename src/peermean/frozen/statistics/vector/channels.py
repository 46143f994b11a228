"""Placement of values in the vector that a session adds up.

A channel is one field element per lane of a block. No member can prove more than `capacity` in it, so
its sum over all members never wraps. A wider value is split into several channels. The first takes the
most significant bits, as many as fit: a separate sum of the least significant bits says almost nothing
about the costs, whereas one of the top few bits would count the members with extreme costs.

An organizer can still choose a range so wide that the split falls on a price of its choice, and the first
channel then counts the members above that price. So at a coarse split each member also moves a random
amount, the dither, from one channel to the next. Only their total stays meaningful.
"""

from dataclasses import dataclass, field

import numpy as np

from peermean.crypto.circuit import CircuitBuilder
from peermean.crypto.expression import Expression, Variable
from peermean.crypto.field import MODULUS, FieldVector
from peermean.frozen.statistics.spec import BooleanArray, FloatArray, IntegerArray
from peermean.frozen.statistics.vector.gadgets import (
    BoundedInteger,
    LaneBlock,
    compute_bit_lengths,
)

_DITHER_BIT_COUNT = 4
_MAX_DITHER = 2**_DITHER_BIT_COUNT - 1
# A split at a step of fewer units than 2 to this power separates no prices.
_MIN_DITHERED_SHIFT = 4


@dataclass
class Channel:
    """`expression` on the first `length` lanes of `block`; it is zero on the others.

    The channel counts 2^`shifts` times in its value, and is opened with the lane's group number `slot`.
    Each contributor adds `biases` to it, from which the number `dither_digits` moves to later channels.
    """

    block: LaneBlock
    expression: Expression
    slot: int
    length: int
    shifts: IntegerArray | int = 0
    biases: IntegerArray | int = 0
    dither_digits: list[Variable] = field(default_factory=list)
    offset: int = 0

    @property
    def lanes(self) -> IntegerArray:
        return self.block.lanes[: self.length]

    @property
    def positions(self) -> slice:
        return slice(self.offset, self.offset + self.length)


def compute_capacity(member_count: int) -> int:
    """Return the largest value that every member can add to one element without wrapping."""
    return (MODULUS - 1) // member_count


def compute_counter_multipliers(member_count: int) -> list[int]:
    """Return the powers of `member_count + 1` at which one element holds counters of members."""
    multipliers = [1]
    while multipliers[-1] * (member_count + 1) ** 2 <= MODULUS:
        multipliers.append(multipliers[-1] * (member_count + 1))
    return multipliers


def split_integer(
    block: LaneBlock, integer: BoundedInteger, capacity: int, slot: int, has_dither: bool
) -> list[Channel]:
    """Split `integer` lane by lane, so that only the wide lanes at the block's start get more channels."""
    digits, weights, maximums = integer.digits, integer.compute_weights(), integer.maximums
    channels: list[Channel] = []
    length = len(block.lanes)
    while maximums.max() > capacity:
        shifts = compute_bit_lengths(maximums // (capacity + 1))
        is_dithered = has_dither & (shifts >= _MIN_DITHERED_SHIFT)
        shifts = compute_bit_lengths(maximums // (capacity + 1 - is_dithered * _MAX_DITHER))
        channel = Channel(
            block, block.combine_digits(digits, weights >> shifts), slot, length, shifts[:length]
        )
        weights &= (1 << shifts) - 1
        if is_dithered.any():
            dither_weights = _add_dither(channel, is_dithered)
            digits, weights = digits + channel.dither_digits, np.vstack([weights, dither_weights << shifts])
        channels.append(channel)
        maximums = weights.sum(axis=0)
        length = int(np.flatnonzero(maximums)[-1]) + 1
    return [*channels, Channel(block, block.combine_digits(digits, weights), slot, length)]


def split_digits(
    block: LaneBlock, digits: list[Variable], maximum: int, capacity: int, slot: int, has_dither: bool
) -> list[Channel]:
    """Split the binary number `digits`, which other constraints bound by `maximum`."""
    channels = []
    while digits:
        is_dithered = has_dither and (maximum // (capacity + 1)).bit_length() >= _MIN_DITHERED_SHIFT
        shift = (maximum // (capacity + 1 - is_dithered * _MAX_DITHER)).bit_length()
        channel = Channel(block, block.combine_digits(digits[shift:]), slot, len(block.lanes), shift)
        if is_dithered:
            _add_dither(channel, np.ones(len(block.lanes), bool))
        channels.append(channel)
        digits = digits[:shift] + channel.dither_digits
        maximum = (1 << len(digits)) - 1
    return channels


def read_channels(channels: list[Channel], total: FieldVector, counts: IntegerArray) -> FloatArray:
    """Return the value of `channels` on lanes with `counts` contributors. It is exact below 2^53."""
    values = np.zeros(len(counts))
    for channel in channels:
        sums = total[channel.positions] - counts[channel.lanes] * channel.biases
        values[channel.lanes] += np.ldexp(sums.astype(np.float64), channel.shifts)
    return values


def _add_dither(channel: Channel, is_dithered: BooleanArray) -> IntegerArray:
    """Subtract new digits from `channel` on the lanes `is_dithered`, and return their weights."""
    block, biases = channel.block, is_dithered * _MAX_DITHER
    weights: IntegerArray = is_dithered * (1 << np.arange(_DITHER_BIT_COUNT))[:, np.newaxis]
    channel.dither_digits, channel.biases = block.add_digits(_DITHER_BIT_COUNT), biases[: channel.length]
    channel.expression += block.presence * biases - block.combine_digits(channel.dither_digits, weights)
    return weights


class Placement:
    """Assigns the positions of `channels` and of the packed contributor counts, and adds the outputs.

    An output spans its whole block, so one that uses only some lanes overlaps its neighbors with zeros.
    Short channels therefore come first, and the counts lie between full channels.
    """

    def __init__(
        self, builder: CircuitBuilder, blocks: list[LaneBlock], channels: list[Channel], member_count: int
    ) -> None:
        self._builder = builder
        self._radix = member_count + 1
        self._block_lanes = [block.lanes for block in blocks]
        self._multipliers = compute_counter_multipliers(member_count)
        self._count_length = -(-sum(map(len, self._block_lanes)) // len(self._multipliers))
        *leading, last = sorted(channels, key=lambda channel: channel.length == len(channel.block.lanes))
        end = 0
        for channel in leading:
            end = self._add_channel(channel, end)
        self._count_offset = max(end, *(len(block.lanes) for block in blocks))
        self._add_counts(blocks)
        self._add_channel(last, self._count_offset + self._count_length)

    def read_counts(self, total: FieldVector) -> IntegerArray:
        """Return the number of contributors on each lane, in catalog order."""
        elements = total[self._count_offset : self._count_offset + self._count_length]
        counters = elements // np.array(self._multipliers)[:, np.newaxis] % self._radix
        lanes = np.concatenate(self._block_lanes)
        counts = np.empty(len(lanes), np.int64)
        counts[lanes] = counters.ravel()[: len(counts)]
        return counts

    def _add_channel(self, channel: Channel, offset: int) -> int:
        channel.offset = offset
        self._builder.add_output(channel.expression, offset)
        del channel.expression  # Its per-lane constants would outlive the circuit's compilation.
        return offset + channel.length

    def _add_counts(self, blocks: list[LaneBlock]) -> None:
        """Count the i-th lane in counter `i // count_length` of element `i % count_length`."""
        start = 0
        for block in blocks:
            counter_indexes = np.arange(start, start + len(block.lanes)) // self._count_length
            first_index, last_index = int(counter_indexes[0]), int(counter_indexes[-1])
            # The first counter takes the lanes that the others leave, so it needs no witness row.
            counters: dict[int, Expression] = {first_index: block.presence}
            for index in range(first_index + 1, last_index + 1):
                counters[index] = block.block.derive_variable(block.presence * (counter_indexes == index))
                counters[first_index] -= counters[index]
            for index, counter in counters.items():
                offset = self._count_offset + start - index * self._count_length
                self._builder.add_output(counter * self._multipliers[index], offset)
            start += len(block.lanes)
