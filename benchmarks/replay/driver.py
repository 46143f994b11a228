"""One run: start the processes, open the links, pause some, submit the entries and close the sessions."""

import multiprocessing
import os
import random
import signal
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from benchmarks.replay.process import run_process
from benchmarks.replay.topology import SHARDS, Topology
from peermean.membership.identity import Identity
from peermean.membership.roster import create_local_roster

REPLY_TIMEOUT_SECONDS = 60
CONNECT_INTERVAL_SECONDS = 0.025
SETTLE_SECONDS = 1.0


class Replay:
    def __init__(self, settings, seed):
        self._settings, self._generator = settings, random.Random(seed)
        self._topology = Topology(settings, seed)
        self._processes, self._pipes = [], []

    def run_phases(self):
        """Return the measurements by name. Raise unless every entry is acknowledged and in the snapshot."""
        with ExitStack() as resources:
            directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
            self._start_processes(directory, resources)
            self._usage = initial_usage = self._read_usage()
            results = self._open_links()
            for member in self._topology.paused:
                os.kill(self._processes[member].pid, signal.SIGSTOP)
            results |= self._submit_entries() | self._close_sessions()
            disk_bytes = [sum(path.stat().st_size for path in node.iterdir()) for node in directory.iterdir()]
            return results | {
                "busiest links": self._usage["links"].max(),
                "busiest memory growth_mb": (self._usage["memory_mb"] - initial_usage["memory_mb"]).max(),
                "busiest file_mb": max(disk_bytes) / 1e6,
            }

    def _start_processes(self, directory, resources):
        context = multiprocessing.get_context("fork")
        identities = [Identity.generate(f"member-{index:04}") for index in range(self._settings.member_count)]
        for identity in identities:
            pipe, child_pipe = context.Pipe()
            arguments = self._settings, self._topology, identity, directory / identity.name, child_pipe
            process = context.Process(target=run_process, args=arguments, daemon=True)
            process.start()
            child_pipe.close()
            resources.enter_context(pipe)
            resources.callback(process.join)
            self._processes.append(process)
            self._pipes.append(pipe)
        for process in self._processes:
            resources.callback(process.kill)
        members = range(len(identities))
        addresses = [f"127.0.0.1:{port}" for port in self._receive_replies(members)]
        self._send_step(members, create_local_roster(identities, addresses).document)
        self._receive_replies(members)

    def _open_links(self):
        for member in range(self._settings.member_count):
            self._send_step([member], "connect")
            time.sleep(CONNECT_INTERVAL_SECONDS)
        growth = self._measure_growth()
        link_count = max(growth["links"].sum(), 1)
        results = {
            "link end cpu_ms": growth["cpu_ms"].sum() / link_count,
            "link end sent_kb": growth["sent_kb"].sum() / link_count,
            "link end memory_kb": growth["memory_mb"].sum() * 1000 / link_count,
        }
        if self._settings.idle_seconds:
            cpu_ms = self._measure_growth(self._settings.idle_seconds)["cpu_ms"]
            slope, intercept = np.polyfit(self._usage["links"], cpu_ms * 60 / self._settings.idle_seconds, 1)
            results |= {"idle minute cpu_ms per link": slope, "idle minute cpu_ms without links": intercept}
        return results if self._settings.links == "standing" else {}

    def _submit_entries(self):
        for member in self._topology.submitters:
            self._send_step([member], "submit")
            time.sleep(self._generator.expovariate(self._settings.entries_per_second))
        latencies_ms = 1000 * np.array(self._receive_replies(self._topology.submitters))
        results = {"ack median_ms": np.median(latencies_ms), "ack max_ms": latencies_ms.max()}
        growth = self._measure_growth()
        for name in ("cpu_ms", "sent_kb", "writes", "commits"):
            results[f"entry {name}"] = growth[name].sum() / self._settings.entry_count
        for name in ("cpu_ms", "sent_kb", "received_kb"):
            results[f"busiest {name}"] = growth[name].max()
        is_holder = np.array(self._topology.live) < SHARDS[-1].stop
        dealers = [*self._topology.submitters, *map(self._topology.issuers.get, self._topology.submitters)]
        is_only_holder = is_holder & ~np.isin(self._topology.live, dealers)
        if is_only_holder.any():
            for name in ("cpu_ms", "received_kb"):
                results[f"holder {name} per share"] = growth[name][is_only_holder].mean() / len(latencies_ms)
        return results

    def _close_sessions(self):
        proposers = [self._topology.select_verifiers(index)[0] for index in range(len(SHARDS))]
        self._send_step(proposers, "close")
        latencies_seconds, input_counts = zip(*self._receive_replies(proposers), strict=True)
        if sum(input_counts) != self._settings.entry_count * self._settings.session_count:
            raise RuntimeError(f"the snapshots have {sum(input_counts)} inputs, not all acknowledged ones")
        growth = self._measure_growth()
        return {
            "close latency_ms": 1000 * max(latencies_seconds),
            "close cpu_ms per shard": growth["cpu_ms"].sum() / len(SHARDS),
            "close sent_kb per shard": growth["sent_kb"].sum() / len(SHARDS),
            "close busiest received_kb": growth["received_kb"].max(),
        }

    def _measure_growth(self, wait_seconds=SETTLE_SECONDS):
        """Return each live member's usage since the previous call."""
        time.sleep(wait_seconds)
        previous, self._usage = self._usage, self._read_usage()
        return {name: values - previous[name] for name, values in self._usage.items()}

    def _read_usage(self):
        self._send_step(self._topology.live, "measure")
        rows = self._receive_replies(self._topology.live)
        return {name: np.array([row[name] for row in rows]) for name in rows[0]}

    def _send_step(self, members, step):
        for member in members:
            self._pipes[member].send(step)

    def _receive_replies(self, members):
        for member in members:
            if not self._pipes[member].poll(REPLY_TIMEOUT_SECONDS):
                raise TimeoutError(f"member {member} did not reply within {REPLY_TIMEOUT_SECONDS} s")
        return [self._pipes[member].recv() for member in members]
