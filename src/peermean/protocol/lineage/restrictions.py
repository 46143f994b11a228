"""What the newest roster version forbids in a session of an older one, for full and light members alike."""

from peermean.errors import ConflictError, InvalidInputError
from peermean.membership.policy import Policy
from peermean.membership.roster import Roster
from peermean.statistics.policy import check_policy
from peermean.statistics.spec import SessionSpec

_MINIMUM_SETTINGS = (
    "contributor_threshold",
    "minimum_inputs",
    "min_history_share",
    "min_period_hours",
    "min_data_age_days",
    "persistent_noise",
    "light_liar_share",
)


def list_stricter_settings(policy: Policy, latest_policy: Policy) -> list[str]:
    """Return the settings that `latest_policy` tightens, apart from those that `check_policy` covers."""
    old_settings, new_settings = policy.list_settings(), latest_policy.list_settings()
    names = [name for name in _MINIMUM_SETTINGS if new_settings[name] > old_settings[name]]
    return names + ["exposure_budget"] * (new_settings["exposure_budget"] < old_settings["exposure_budget"])


def find_restriction(roster: Roster, latest_roster: Roster, organizer: int, spec: SessionSpec) -> str | None:
    """Return why `latest_roster` allows no new input to a session of `roster`, or None."""
    organizer_name, hint = roster.members[organizer].name, format_hint(latest_roster)
    if latest_roster.find_index(organizer_name) is None:
        return f"has removed its organizer {organizer_name}; {hint}"
    if names := list_stricter_settings(roster.policy, latest_roster.policy):
        return f"has a stricter {', '.join(names)}; {hint}"
    try:
        check_policy(spec, latest_roster.policy.session_policy, roster.total_member_count)
    except InvalidInputError as error:
        return f"does not allow it: {error}"
    return None


def format_hint(latest_roster: Roster) -> str:
    return f"an organizer must announce it again under version {latest_roster.version}"


def create_restriction_error(
    session_id: str, roster: Roster, latest_roster: Roster, reason: str
) -> ConflictError:
    return ConflictError(
        f"session {session_id} runs under roster version {roster.version}, and version "
        f"{latest_roster.version} {reason}"
    )
