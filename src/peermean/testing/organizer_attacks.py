"""What a cheating organizer can do with session documents alone. It needs no modified node.

Defenses: `node.owner.consent` for the range search, the normalized locks for respelling and narrowing, and
the roster's policy for the rest.
"""

from collections.abc import Callable
from typing import Any

Document = dict[str, Any]

_FULL_WIDTH_OFFSET = 0xFEE0


def search_cost(is_counted: Callable[[float], bool], minimum: float, maximum: float) -> float:
    """Bisect to the cent. `is_counted` runs a session with the given maximum, and observes the victim."""
    lower, upper = round(100 * minimum), round(100 * maximum)
    while lower < upper:
        middle = (lower + upper) // 2
        lower, upper = (lower, middle) if is_counted(middle / 100) else (middle + 1, upper)
    return lower / 100


def respell_name(name: str) -> str:
    """Return a name that the file reader matches with `name`, which starts with printable ASCII."""
    return chr(ord(name[0]) + _FULL_WIDTH_OFFSET) + name[1:].replace("-", " - ")


def respell_lanes(document: Document) -> Document:
    return document | {"lanes": [lane | {"lane": respell_name(lane["lane"])} for lane in document["lanes"]]}


def narrow_other_lanes(document: Document) -> Document:
    """Clip the curves' minimizers on all lanes but the first, so that most lanes look changed."""
    target, *others = document["lanes"]
    return document | {"lanes": [target, *(lane | {"max": lane["min"] + 1} for lane in others)]}


def request_slope_table(document: Document, grid_size: int) -> Document:
    """Link all lanes with a constraint that cannot bind, so that every grid price is opened."""
    constraint = {"terms": {lane["lane"]: 1 for lane in document["lanes"]}, "min": -1e12}
    objective = {"type": "quadratic", "below_cost_penalty": 3, "grid_size": grid_size}
    return document | {"statistics": [], "objective": objective | {"constraints": [constraint]}}


def move_channel_split(document: Document, price: float, capacity: int) -> Document:
    """Widen the ranges until the high channel of a sum counts the costs above about `price`."""
    return document | {"lanes": [lane | {"min": 0, "max": price * capacity} for lane in document["lanes"]]}
