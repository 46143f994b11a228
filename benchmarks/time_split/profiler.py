"""An engine whose process samples the stack of its main thread, and saves the samples with each trace."""

import os
import pickle
import signal
import time
import zlib
from collections import Counter
from pathlib import Path
from types import FrameType
from typing import Any

from peermean.protocol.engine.engine import Engine

DIRECTORY_VARIABLE = "PEERMEAN_PROFILE_DIRECTORY"
PROFILED_NODE_STRIDE = 8
SAMPLE_INTERVAL_SECONDS = 0.002
TIME_RESOLUTION_SECONDS = 0.1
SAVE_SIGNAL = signal.SIGRTMIN


class _Sampler:
    def __init__(self, name: str) -> None:
        self._path = Path(os.environ[DIRECTORY_VARIABLE]) / name
        self._cpu_seconds: Counter[tuple[int, tuple[Any, ...]]] = Counter()
        self._thread_seconds = time.thread_time()
        signal.signal(signal.SIGPROF, self._record_sample)
        signal.signal(SAVE_SIGNAL, self._save_samples)
        self._save_samples()

    def _record_sample(self, _: int, frame: FrameType | None) -> None:
        """A signal waits for the end of a kernel, so a sample weighs the CPU time since the previous one."""
        elapsed_seconds, stack = time.thread_time() - self._thread_seconds, []
        while frame is not None:
            stack.append((frame.f_code.co_filename, frame.f_code.co_qualname))
            frame = frame.f_back
        self._cpu_seconds[int(time.time() / TIME_RESOLUTION_SECONDS), tuple(stack)] += elapsed_seconds
        self._thread_seconds = time.thread_time()

    def _save_samples(self, *_: object) -> None:
        signal.setitimer(signal.ITIMER_PROF, 0)
        samples, self._cpu_seconds = self._cpu_seconds, Counter()
        self._path.with_suffix(".partial").write_bytes(pickle.dumps(samples))
        self._path.with_suffix(".partial").rename(self._path)
        self._thread_seconds = time.thread_time()
        signal.setitimer(signal.ITIMER_PROF, SAMPLE_INTERVAL_SECONDS, SAMPLE_INTERVAL_SECONDS)


class ProfiledEngine(Engine):
    def __init__(self, roster: Any, identity: Any, *arguments: Any, **keywords: Any) -> None:
        super().__init__(roster, identity, *arguments, **keywords)
        if zlib.crc32(identity.name.encode()) % PROFILED_NODE_STRIDE == 0:
            _Sampler(identity.name)
