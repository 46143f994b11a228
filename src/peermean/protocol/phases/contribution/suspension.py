"""Defers the long jobs of a dealing while a retry is being decided, because they would delay its votes."""

from peermean.protocol.core.step import Callback, Context


class Suspension:
    def __init__(self, context: Context) -> None:
        self.is_active = False
        self._context = context
        self._jobs: dict[object, Callback] = {}

    def run_job(self, key: object, job: Callback) -> None:
        """Run `job` now, or when the suspension ends unless a job with `key` is already waiting."""
        if self.is_active:
            self._jobs.setdefault(key, job)
        else:
            job()

    def set_active(self, is_active: bool) -> None:
        self.is_active = is_active
        for key in () if is_active else list(self._jobs):
            self._context.call_soon(self._jobs.pop(key))
