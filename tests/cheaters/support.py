"""Trials at a maximal placement, and assertions on them."""

from peermean.protocol.core.frames import Direct, Gossip, Relayed, decode_frame
from peermean.protocol.instance.endpoint import decode_message
from peermean.testing.cheaters import trials

MEMBER_COUNT = 24
ROSTER = trials.get_roster(MEMBER_COUNT)
COORDINATOR = trials.get_first_leader(ROSTER, "manifest")
HEAD = trials.get_largest_head(ROSTER)


def create_trial(strategy, required=(), seed=0):
    cheaters = trials.place_coalition(ROSTER, None, seed, required)
    return trials.Trial(MEMBER_COUNT, dict.fromkeys(cheaters, strategy), seed)


def run_exact_sessions(trial, session_count=1, paused=()):
    """Run concurrent sessions, and check that each is exact and counts every live honest member."""
    reports = trial.run_sessions(session_count, paused)
    for report in reports:
        assert (report.status, report.named_honest) == ("exact", [])
        assert report.omitted_honest == report.isolated_honest == []
    return reports


def run_exact_session(trial):
    return run_exact_sessions(trial)[0]


def list_observed(trial, text):
    """Return the members about which an honest member noted `text`."""
    return sorted({member for member, description in trial.count_observations() if text in description})


def record_messages(trial, message_type):
    """Return a list that gains (source, destination, message) for each such message that is sent."""
    records = []

    def record_frame(source, destination, data):
        frame = decode_frame(data)
        if isinstance(frame, Direct | Gossip | Relayed):
            message = decode_message(frame.body)
            if isinstance(message, message_type):
                records.append((getattr(frame, "source", source), destination, message))

    trial.simulation.frame_listeners.append(record_frame)
    return records
