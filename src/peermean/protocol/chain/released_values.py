"""A slot that 0.3.0 or 0.4.0 had locked or decided, as a value of this chain (journal/upgrade.md).

The votes and locks of those releases stay binding, so such a value can still be decided. Its checkpoint and
its refusals hold. The sessions that it opens are *half-opened*: their sums may be known, so they never run
again, and `outcome_poll` ends them. Nobody prepares such a value without a prepare certificate, because its
agenda is empty.
"""

from functools import cached_property

from peermean.frozen.interrupted.manifests import decode_released_manifest, is_released_manifest
from peermean.protocol.chain.checkpoint import Checkpoint, SequenceRange
from peermean.protocol.chain.values import Agenda, SlotValue, decode_slot_value


class ReleasedValue(SlotValue, frozen=True, kw_only=True):
    half_opened_ids: tuple[bytes, ...]

    @cached_property
    def opened_ids(self) -> list[bytes]:
        return list(self.half_opened_ids)


def decode_any_slot_value(data: bytes) -> SlotValue:
    """Decode a slot value of this or an earlier release, or raise ProtocolViolationError."""
    if not is_released_manifest(data):
        return decode_slot_value(data)
    manifest = decode_released_manifest(data)
    consumed_ranges = tuple(SequenceRange(*item) for item in manifest.consumed_ranges)
    return ReleasedValue(
        coordinator=manifest.coordinator,
        agenda=Agenda(),
        openings=(),
        refusals=manifest.refusals,
        checkpoint=Checkpoint(consumed_ranges, manifest.consumed_forks),
        admissions=(),
        consents=(),
        half_opened_ids=manifest.opened_ids,
    )
