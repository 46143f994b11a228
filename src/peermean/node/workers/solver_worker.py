"""Runs the price solver in a process of its own, because constraints bound neither its time nor memory."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial

from peermean.errors import InvalidInputError, LimitExceededError, PeermeanError, UnavailableError
from peermean.files.worker import MAX_CPU_SECONDS, MAX_MEMORY_BYTES
from peermean.node.workers.uploads import WorkerInterruptedError, run_worker
from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.spec import SessionSpec

FEASIBILITY_CPU_SECONDS = 0.3 * MAX_CPU_SECONDS
"""The prices take somewhat longer than this check, and another member's machine may be slower."""
RETRY_DELAYS_SECONDS = (0.5, 2, 8, 30, 60)
"""After an interrupted solve. They end, because the kernel may kill every solver for lack of memory."""
_INTERRUPTION_MESSAGE = "the price solver's process did not start, was killed, or got too little CPU time"
_MODULE_NAMES = ("peermean.statistics.pricing.solver",)

logger = logging.getLogger(__name__)


class SolverWorker:
    """Runs one solve and one feasibility check at a time."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._feasibility_lock = asyncio.Lock()
        self._tasks: set[asyncio.Task[None]] = set()

    def call_when_solved(
        self, solve: Callable[[], bytes], callback: Callable[[bytes], None]
    ) -> Callable[[], object]:
        task = asyncio.create_task(self._run_solver(solve, callback))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task.cancel

    async def check_feasibility(self, spec: SessionSpec) -> None:
        """Raise unless the solver finds prices that satisfy the constraints of the valid `spec`."""
        if spec.objective is None or not (constraints := PriceConstraints(spec)).row_count:
            return
        try:
            async with self._feasibility_lock:
                has_solution = await run_worker(
                    partial(_check_constraints, constraints),
                    _MODULE_NAMES,
                    max_cpu_seconds=FEASIBILITY_CPU_SECONDS,
                )
        except WorkerInterruptedError as error:
            raise UnavailableError(f"{_INTERRUPTION_MESSAGE}; retry") from error
        except PeermeanError as error:
            raise LimitExceededError(
                f"the solver found no prices for {constraints.row_count} constraints and couplings on "
                f"{len(constraints.lanes)} lanes within {FEASIBILITY_CPU_SECONDS:g} s of CPU time and "
                f"{MAX_MEMORY_BYTES // 2**20} MiB; link fewer lanes, or split the catalog"
            ) from error
        if not has_solution:
            raise InvalidInputError(
                "the constraints are infeasible: no prices within the lanes' ranges satisfy all "
                "constraints and couplings"
            )

    async def _run_solver(self, solve: Callable[[], bytes], callback: Callable[[bytes], None]) -> None:
        solution = b""
        for delay_seconds in (0, *RETRY_DELAYS_SECONDS):
            await asyncio.sleep(delay_seconds)
            try:
                async with self._lock:
                    solution = await run_worker(solve, _MODULE_NAMES)
            except WorkerInterruptedError:
                logger.warning(_INTERRUPTION_MESSAGE)
                continue
            except PeermeanError:
                logger.warning("the price solver failed, or exceeded its time or memory limit")
            break
        callback(solution)


def _check_constraints(constraints: PriceConstraints) -> bool:
    from peermean.statistics.pricing.solver import is_feasible

    return is_feasible(constraints)
