"""Progress displays. They write to stderr, and animate only on a terminal."""

import time
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager

from peermean.api.documents import SessionInfo
from peermean.cli.common import escape_text
from peermean.client import Client, WaitTimeoutError
from peermean.protocol.status import PHASES, RequestStatus

_REFRESH_SECONDS = 0.25
_SLOW_REQUEST_SECONDS = 5.0
"""Without a terminal, a faster request prints no progress."""


def show_activity(description: str) -> AbstractContextManager[object]:
    """Show a spinner while the context is active."""
    from rich.console import Console

    return Console(stderr=True).status(description)


@contextmanager
def show_requests(client: Client, session_ids: Iterable[str]) -> Iterator[None]:
    """Show the progress of the sessions' submissions and withdrawals while the context is active."""
    from rich.console import Console
    from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

    console = Console(stderr=True, markup=False, highlight=False)
    columns = BarColumn(), TimeElapsedColumn(), TextColumn("{task.description}", markup=False)
    progress = Progress(*columns, console=console, transient=True, disable=not console.is_terminal)
    task, start_seconds, previous_state = progress.add_task("", total=1.0), time.monotonic(), ""

    def show_progress(requests: list[RequestStatus]) -> None:
        nonlocal previous_state
        if not requests:
            return
        first = max(requests, key=lambda request: request.progress)
        noun = f"{len(requests)} requests are" if len(requests) > 1 else f"The {first.kind} is"
        state = f"{noun} stored, and not committed yet: {first.reason}"
        completed = sum(request.progress for request in requests) / len(requests)
        progress.update(task, description=state, completed=completed)
        is_slow = time.monotonic() - start_seconds > _SLOW_REQUEST_SECONDS
        if is_slow and state != previous_state and not console.is_terminal:
            console.print(previous_state := state, soft_wrap=True)

    with progress, client.watch_requests(session_ids, show_progress):
        yield


def describe_state(session: SessionInfo) -> str:
    conditions = {
        session.phase: session.status in ("running", "delayed"),
        "cancellation pending": session.is_cancellation_pending,
        "you were not counted": session.has_input and session.is_counted is False,
    }
    details = ", ".join(text for text, is_true in conditions.items() if is_true)
    state = f"{session.status} ({details})" if details else session.status
    return escape_text(f"{state}{f': {session.reason}' if session.reason else ''}")


def watch_session(
    client: Client, session_id: str, timeout_seconds: float | None, start_seconds: float | None = None
) -> SessionInfo:
    """Show the session's progress until it is final. The node may restart in the meantime."""
    from rich.console import Console
    from rich.progress import BarColumn, Progress, SpinnerColumn, TextColumn, TimeElapsedColumn

    console = Console(stderr=True, markup=False, highlight=False)
    columns = (
        SpinnerColumn(),
        BarColumn(),
        TimeElapsedColumn(),
        TextColumn("{task.description}", markup=False),
    )
    start_seconds = start_seconds or time.monotonic()
    previous_state = None
    with Progress(*columns, console=console, transient=True, disable=not console.is_terminal) as progress:
        task = progress.add_task("", total=len(PHASES) - 1)
        while True:
            try:
                return client.wait_until_final(session_id, _REFRESH_SECONDS)
            except WaitTimeoutError as error:
                session = error.session
            state = describe_state(session) if session else "waiting for the node"
            if timeout_seconds is not None and time.monotonic() - start_seconds >= timeout_seconds:
                raise WaitTimeoutError(session_id, timeout_seconds, state, session)
            completed = PHASES.index(session.phase) if session and session.phase in PHASES else None
            progress.update(task, description=state, completed=completed)
            if state != previous_state and not console.is_terminal:
                console.print(state, soft_wrap=True)
            previous_state = state
