"""The lanes of a session, by column."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True, eq=False)
class Catalog:
    names: list[str]
    bounds: NDArray[np.float64]
    """The minimum costs in row 0 and the maximum costs in row 1."""
    default_prices: NDArray[np.float64]
    """NaN for a lane without one."""
    is_legacy: bool = False
    """Whether it was decoded from version 1 of the specification's encoding."""
