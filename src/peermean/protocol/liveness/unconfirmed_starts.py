"""The disk checks that ended without a verdict. Late answers give one, also after a restart."""

import msgspec

from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import Host
from peermean.protocol.liveness.progress_record import (
    Answer,
    Progress,
    RecordSource,
    is_conclusive,
    is_unverifiable,
)
from peermean.protocol.status import LossCause


class _Start(msgspec.Struct, array_like=True):
    progress: Progress
    """What the disk held before the check."""
    epoch: bytes
    """That of the check. A record of this or a later epoch has replaced the one that the check needs."""
    is_restored: bool
    """Whether the disk was a backup, which no restored witness can confirm."""
    sources: dict[int, RecordSource] = {}


class UnconfirmedStarts:
    def __init__(self, host: Host, key: str, witness_count: int, read_count: int) -> None:
        self._host = host
        self._key = key
        self._counts = witness_count, read_count
        stored = host.read(key)
        self._starts = msgspec.msgpack.decode(stored, type=list[_Start]) if stored else []

    def __len__(self) -> int:
        return len(self._starts)

    def add_start(self, progress: Progress, epoch: bytes, is_restored: bool) -> None:
        self._save_starts([*self._starts, _Start(msgspec.structs.replace(progress), epoch, is_restored)])

    def clear(self) -> None:
        if self._starts:
            self._save_starts([])

    def apply_answers(self, answers: dict[int, Answer]) -> LossCause | None:
        """Remove the starts that `answers` confirm. If one has failed its check, return the cause."""
        for start in self._starts:
            for peer, (source, progress, is_restored) in answers.items():
                if progress.epoch >= start.epoch:
                    source = RecordSource.LOST
                elif progress.is_later_than(start.progress):
                    return "old-disk"
                elif start.is_restored and is_restored:
                    source = RecordSource.LOST
                start.sources[peer] = max(source, start.sources.get(peer, source))
        if any(is_unverifiable(start.sources.values(), *self._counts) for start in self._starts):
            return "unverified-disk"
        self._save_starts(
            [start for start in self._starts if not is_conclusive(start.sources.values(), *self._counts)]
        )
        return None

    def _save_starts(self, starts: list[_Start]) -> None:
        self._starts = starts
        self._host.write(self._key, encode(starts))
