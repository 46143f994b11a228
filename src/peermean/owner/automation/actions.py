"""Runs automatic actions, and keeps the error of each one that is due and has failed."""

import logging
from collections.abc import Awaitable, Callable, Container, Coroutine
from typing import Any

from peermean.errors import PeermeanError

Action = Coroutine[Any, Any, None]
ActionGuard = Callable[[str, Action], Awaitable[None]]
"""It awaits the named action, and keeps an unexpected exception from committing a part of its writes."""

logger = logging.getLogger(__name__)


class ActionRunner:
    """`errors` is by the name of the action. Show one only through `private_text.render_message`."""

    def __init__(self, guard: ActionGuard) -> None:
        self.errors: dict[str, str] = {}
        self._guard = guard
        self._previous_errors: dict[str, str] = {}

    def start_round(self, due_names: Container[str]) -> None:
        """Forget the errors of all other actions."""
        self._previous_errors = self.errors
        self.errors = {name: error for name, error in self.errors.items() if name in due_names}

    async def run_action(
        self, name: str, action: Action, is_expected: Callable[[Exception], bool] = lambda error: False
    ) -> Exception | None:
        """Return the error of a failed `action`. One that `is_expected` is not logged."""
        try:
            await self._guard(name, action)
            self.errors.pop(name, None)
        except (PeermeanError, OSError) as error:
            self.errors[name] = f"{name}: {error}"
            if self._previous_errors.get(name) != self.errors[name] and not is_expected(error):
                # The message can quote a cost, so it goes to the API and not to the log.
                logger.warning("automatic action failed; see `peermean node status`", extra={"action": name})
            return error
        except Exception as error:  # The other actions must still run.
            self.errors[name] = f"{name}: internal error; see the node's log"
            if self._previous_errors.get(name) != self.errors[name]:
                logger.exception("automatic action failed", extra={"action": name})
            return error
        return None
