"""Pauses node processes, and interrupts a client that waits for them."""

import os
import signal
import threading
from contextlib import contextmanager

import pytest

INTERRUPT_DELAY_SECONDS = 1
RESUME_DELAY_SECONDS = 8
"""A client that ignores its interrupt then completes its request, which the test detects."""


def send_signal(nodes, signal_number):
    for node in nodes:
        os.kill(node.pid, signal_number)


@contextmanager
def pause_nodes(nodes):
    send_signal(nodes, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(nodes, signal.SIGCONT)


@contextmanager
def pause_and_interrupt(nodes):
    """Expect the block to end with the KeyboardInterrupt that it gets while `nodes` are paused."""
    interrupt_arguments = threading.main_thread().ident, signal.SIGINT
    timers = (
        threading.Timer(INTERRUPT_DELAY_SECONDS, signal.pthread_kill, interrupt_arguments),
        threading.Timer(RESUME_DELAY_SECONDS, send_signal, (nodes, signal.SIGCONT)),
    )
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pause_nodes(nodes):
            for timer in timers:
                timer.start()
            with pytest.raises(KeyboardInterrupt):
                yield
    finally:
        for timer in timers:
            timer.cancel()
        signal.signal(signal.SIGINT, previous_handler)
