"""Records when each honest node enters a phase, what it sends, and what it spends its time on.

The launcher loads `TracingEngine`. On `DUMP_SIGNAL`, a node writes its trace to the trace directory, reads
the settings from there, and starts a new trace.
"""

import asyncio
import os
import pkgutil
import signal
import time
from collections.abc import Callable, Mapping
from enum import Enum
from functools import cache
from pathlib import Path
from typing import Any

import msgspec

from peermean.cluster.nodes import ClusterNode
from peermean.node.runtime.engine_selection import DEFAULT_ENGINE, ENGINE_VARIABLE
from peermean.protocol.core.frames import decode_frame
from peermean.protocol.core.step import Message

DUMP_SIGNAL = signal.SIGUSR2
DUMP_TIMEOUT_SECONDS = 60.0
_STAGE_PHASES = {"FROZEN": "freeze", "SUMMING": "manifest", "SUMMED": "totals"}
_DIRECTORY_VARIABLE = "PEERMEAN_TRACE_DIRECTORY"
_BASE_ENGINE_VARIABLE = "PEERMEAN_TRACED_ENGINE"
_SETTINGS_FILE_NAME = "settings"
_COORDINATOR_SUFFIX = ".coordinator"
_SLOW_COORDINATOR_FILE_NAME = "slow-coordinator"


class TraceSettings(msgspec.Struct):
    resolution_seconds: float = 1.0
    sample_seconds: float = 0.0
    """With 0, the node takes no samples and has no timer."""


class Trace(msgspec.Struct):
    phases: list[tuple[str, str, float]] = []
    """The instance, the phase, and the Unix time at which the node entered it."""
    traffic: dict[tuple[str, int], list[int]] = {}
    """Frames and bytes, by message type and Unix time in units of `resolution_seconds`."""
    peers: set[int] = set()
    finished_at: dict[str, float] = {}
    """The Unix time at which the node's last session finished each phase of phases.py."""
    samples: list[tuple[float, float, float, float, int]] = []
    """The Unix time; the total seconds on a core, queued for one, and in commits; and the frame bytes."""


def enable_tracing(directory: Path) -> None:
    """Apply to the nodes that this process starts later, on top of any engine that it has selected."""
    directory.mkdir()
    os.environ[_DIRECTORY_VARIABLE] = str(directory)
    os.environ[_BASE_ENGINE_VARIABLE] = os.environ.get(ENGINE_VARIABLE, DEFAULT_ENGINE)
    os.environ[ENGINE_VARIABLE] = f"{__name__}:TracingEngine"
    paths = [str(Path(__file__).parents[2]), os.environ.get("PYTHONPATH")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))


def read_next_coordinator(organizer_name: str) -> str:
    """Return the name of the first coordinator of the undecided slot, as a local organizer knows it."""
    return (_get_directory() / (organizer_name + _COORDINATOR_SUFFIX)).read_text()


def request_slow_coordinator() -> None:
    """Make the coordinator at the next close cheat like the strategy `slow`, in that slot only."""
    (_get_directory() / _SLOW_COORDINATOR_FILE_NAME).touch()


def _get_directory() -> Path:
    return Path(os.environ[_DIRECTORY_VARIABLE])


async def collect_traces(nodes: Mapping[int, ClusterNode], settings: TraceSettings) -> dict[int, Trace]:
    """Return the traces of the honest `nodes` since the previous call, and apply `settings`."""
    directory = _get_directory()
    (directory / _SLOW_COORDINATOR_FILE_NAME).unlink(missing_ok=True)
    (directory / _SETTINGS_FILE_NAME).write_bytes(msgspec.msgpack.encode(settings))
    for node in nodes.values():
        node.send_signal(DUMP_SIGNAL)
    traces = {}
    async with asyncio.timeout(DUMP_TIMEOUT_SECONDS):
        for index, node in nodes.items():
            while not (path := directory / node.name).exists():
                await asyncio.sleep(0.02)
            traces[index] = msgspec.msgpack.decode(path.read_bytes(), type=Trace)
            path.unlink()
    return traces


class _Tracer:
    """The state of one node process."""

    def __init__(self) -> None:
        self.trace = Trace()
        self.decode_frame: Callable[[bytes], object] = decode_frame
        self._settings = TraceSettings()
        self._commit_seconds = 0.0
        self._frame_bytes = 0
        self._plaintext_name = ""
        """The type of the frame that is being encrypted."""
        self._certified_shards: set[tuple[bytes, int]] = set()

    def time_commits(self, database: Any) -> None:
        def commit_and_time() -> None:
            started_at = time.monotonic()
            try:
                type(database).commit(database)
            finally:
                self._commit_seconds += time.monotonic() - started_at

        database.commit = commit_and_time

    def name_encrypted_frames(self, channel: Any) -> None:
        def send_named_frame(peer: int, frame: Any) -> None:
            role = getattr(frame, "role", None)
            self._plaintext_name = type(frame).__name__ + ("" if role is None else f"/{role.name.lower()}")
            type(channel).send_encrypted(channel, peer, frame)

        channel.send_encrypted = send_named_frame

    def wrap_certificate_handler(self, handle_certificate: Callable[[Any], None]) -> Callable[[Any], None]:
        def handle_traced_certificate(certificate: Any) -> None:
            keys = {(session_id, certificate.shard_index) for session_id in certificate.snapshots}
            if not keys <= self._certified_shards:
                self._certified_shards |= keys
                self.finish_phase("snapshot certificates")
            handle_certificate(certificate)

        return handle_traced_certificate

    def finish_phase(self, phase: str) -> None:
        self.trace.finished_at[phase] = time.time()

    def wrap_sender(self, send_frame: Callable[[int, bytes], None]) -> Callable[[int, bytes], None]:
        def send_traced_frame(peer: int, data: bytes) -> None:
            name = get_type_name(self.decode_frame(data))
            name = self._plaintext_name or name if name == "Encrypted" else name
            key = name, int(time.time() / self._settings.resolution_seconds)
            totals = self.trace.traffic.setdefault(key, [0, 0])
            totals[0] += 1
            totals[1] += len(data)
            self.trace.peers.add(peer)
            self._frame_bytes += len(data)
            send_frame(peer, data)

        return send_traced_frame

    def dump_trace(self, name: str) -> None:
        directory = _get_directory()
        settings = (directory / _SETTINGS_FILE_NAME).read_bytes()
        self._settings = msgspec.msgpack.decode(settings, type=TraceSettings)
        partial_file = directory / f"{name}.partial"
        partial_file.write_bytes(msgspec.msgpack.encode(self.trace))
        partial_file.rename(directory / name)
        self.trace, self._certified_shards = Trace(), set()
        if self._settings.sample_seconds:
            self._take_sample(self.trace)

    def _take_sample(self, trace: Trace) -> None:
        if trace is self.trace:
            with open("/proc/self/schedstat", "rb", buffering=0) as file:
                queued_seconds = int(file.read(100).split()[1]) / 1e9
            trace.samples.append(
                (time.time(), time.process_time(), queued_seconds, self._commit_seconds, self._frame_bytes)
            )
            asyncio.get_running_loop().call_later(self._settings.sample_seconds, self._take_sample, trace)


def get_type_name(frame: object) -> str:
    body = getattr(frame, "body", None)
    # A message is a MessagePack array whose first element is its tag.
    return type(frame).__name__ if body is None else _get_message_name(type(frame), memoryview(body)[1])


@cache
def _get_message_name(frame_type: type, tag: int) -> str:
    message_types = [Message]
    for message_type in message_types:
        message_types += message_type.__subclasses__()
    name = next((kind.__name__ for kind in message_types if kind.__struct_config__.tag == tag), str(tag))
    return f"{frame_type.__name__}/{name}".removeprefix("Direct/")


_tracer = _Tracer()
_base_engine: Any = pkgutil.resolve_name(os.environ.get(_BASE_ENGINE_VARIABLE, DEFAULT_ENGINE))


class TracingEngine(_base_engine):
    def __init__(self, roster: Any, identity: Any, host: Any, *arguments: Any, **keywords: Any) -> None:
        host.send_frame = _tracer.wrap_sender(host.send_frame)
        asyncio.get_running_loop().add_signal_handler(DUMP_SIGNAL, _tracer.dump_trace, identity.name)
        super().__init__(roster, identity, host, *arguments, **keywords)
        _tracer.decode_frame = self.decode_frame
        _tracer.time_commits(host._store._database)
        pipeline = self.chain.pipeline
        _tracer.name_encrypted_frames(pipeline.entry.context.channel)
        pipeline.handle_certificate = _tracer.wrap_certificate_handler(pipeline.handle_certificate)
        pipeline.entry.lane_masks.listeners.append(lambda *_: _tracer.finish_phase("lane masks"))
        self.chain.sessions.stage_listeners += _record_stage, self._slow_down_if_requested
        if self.services.own_index in roster.organizers:
            self.chain.decision_listeners.append(self._write_next_coordinator)

    def _write_next_coordinator(self, *_: object) -> None:
        coordinator = self.services.roster.members[self.chain.head.agreement.consensus.clock.leader]
        (_get_directory() / (self.services.identity.name + _COORDINATOR_SUFFIX)).write_text(coordinator.name)

    def _slow_down_if_requested(self, stage: Enum) -> None:
        """Only the coordinator at a trace's first close qualifies. Its consensus has not started yet."""
        agreement = self.chain.head.agreement
        is_first_close = stage.name == "CLOSING" and len(_tracer.trace.phases) == 1
        is_coordinator = is_first_close and agreement.consensus.clock.leader == self.services.own_index
        if is_coordinator and (_get_directory() / _SLOW_COORDINATOR_FILE_NAME).exists():
            agreement.__class__ = pkgutil.resolve_name("peermean.testing.cheaters.slow:SlowAgreement")


def _record_stage(stage: Enum) -> None:
    """Sessions have no common instance, so the timeline pools them."""
    if stage.name != "OPEN":
        _tracer.trace.phases.append(("each session", stage.name.lower(), time.time()))
    if stage.name in _STAGE_PHASES:
        _tracer.finish_phase(_STAGE_PHASES[stage.name])
