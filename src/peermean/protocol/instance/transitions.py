"""The phases of an instance, and the events that lead from one to another."""

from enum import Enum, StrEnum, auto


class Phase(StrEnum):
    CONTRIBUTION = auto()
    AGREEMENT = auto()
    MIXING = auto()
    PRICES = auto()
    CERTIFICATION = auto()
    FINISHED = auto()


class Event(Enum):
    ENTRY_REPORTED = auto()
    MANIFEST_DECIDED = auto()
    SOLVER_NEEDED = auto()
    TOTALS_COMPLETED = auto()
    RESULT_STORED = auto()


TRANSITIONS: dict[Phase, dict[Event, Phase]] = {
    Phase.CONTRIBUTION: {Event.ENTRY_REPORTED: Phase.AGREEMENT, Event.MANIFEST_DECIDED: Phase.MIXING},
    Phase.AGREEMENT: {Event.MANIFEST_DECIDED: Phase.MIXING},
    Phase.MIXING: {Event.SOLVER_NEEDED: Phase.PRICES, Event.TOTALS_COMPLETED: Phase.CERTIFICATION},
    Phase.PRICES: {Event.TOTALS_COMPLETED: Phase.CERTIFICATION},
    Phase.CERTIFICATION: {},
    Phase.FINISHED: {},
}


def get_next_phase(phase: Phase, event: Event) -> Phase | None:
    """Return None if `event` is obsolete in `phase`. A result from a peer ends every phase."""
    if event is Event.RESULT_STORED and phase is not Phase.FINISHED:
        return Phase.FINISHED
    return TRANSITIONS[phase].get(event)
