"""The rules that members sign with the roster. They bound what an organizer, a competitor, may ask."""

from collections.abc import Mapping
from typing import Any, TypeVar

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import asdict, force_setattr, replace

from peermean.errors import InvalidInputError
from peermean.membership.protocols import IMPLIED_PROTOCOL_VERSION, NEWEST_PROTOCOL_VERSION, get_protocol

Settings = TypeVar("Settings", bound=msgspec.Struct)

MIN_DEGREE = 8
MAX_GRACE_SECONDS = 600.0
_SETTING_RANGES = {
    "max_grace_seconds": (2, MAX_GRACE_SECONDS),
    "persistent_noise": (0, 0.1),
    "exposure_budget": (1, 10**6),
    "min_data_age_days": (0, 3650),
    "min_open_hours": (0, 30 * 24),
    "board_veto_hours": (0, 14 * 24),
    "board_veto_count": (1, 10**6),
    "board_change_share": (0, 0.25),
    "light_liar_share": (0, 0.5),
}
"""The lowest `max_grace_seconds` admits a session with the default grace period of 0.2.0."""


class StoredSessionPolicy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The settings as a roster encodes them. UNSET is not encoded, so a roster of 0.2.0 keeps its ID.

    msgspec sizes a map's header for all fields, so a 16th field would change the ID of every roster.
    """

    allow_exact: bool = False
    """Exact sessions have no noise or clamping error. Off, because one liar moves their mean by 12%, and two
    results reveal an absent member's costs. Set it if members trust each other's inputs and accept that leak
    (journal/protected-sessions.md)."""
    min_period_hours: float = 0.0
    """Between two sessions of a topic to which a node contributes. It hides short-term changes of costs, but
    also blocks a corrected session. Set it if all topics have a fixed period (journal/exposure-budget.md)."""
    min_history_share: float = 0.5
    """A result that counts a smaller share of the members does not serve as history."""
    min_range_share: float = 0.5
    """A range's width divided by its larger magnitude. At 0.5, `max` is at least twice `min`."""
    max_split_step: float = 1.0
    """The coarsest step, in units of cost, of the separately opened high part of a wide sum."""
    max_volume: int = 100_000
    max_bucket_count: int = 16
    max_grid_size: int = 16
    max_linked_grid_size: int = 0
    """A positive value allows constraints and couplings between lanes with curves or a penalty. Off, because
    those open the whole slope table, which showed 5 of 15 exact costs at a `grid_size` of 64. Set it to 12 if
    the alliance needs such prices (journal/organizer-queries.md)."""
    share_earlier_results: bool = True
    """Whether nodes give a member the results of roster versions that did not list it."""
    max_grace_seconds: float | UnsetType = UNSET
    persistent_noise: float | UnsetType = UNSET
    exposure_budget: int | UnsetType = UNSET
    min_data_age_days: int | UnsetType = UNSET


class SessionPolicy(StoredSessionPolicy, frozen=True):
    """The defaults are those of a new alliance. `statistics.policy` checks specifications against them."""

    max_grace_seconds: float = 120.0
    persistent_noise: float = 0.04
    """The standard deviation of the secret factor on each of a member's costs in protected sessions."""
    exposure_budget: int = 60
    """The protected sessions a year to which a node contributes nearly equal costs without `allow_repeat`."""
    min_data_age_days: int = 0
    """A node submits only for a calendar period that ended at least this many days ago. 0 turns it off."""


IMPLIED_SESSION_POLICY = SessionPolicy(
    allow_exact=True,
    min_history_share=0.25,
    min_range_share=0.0,
    max_split_step=25.0,
    max_volume=10**7,
    max_bucket_count=64,
    max_grid_size=64,
    max_linked_grid_size=12,
    share_earlier_results=False,
    max_grace_seconds=MAX_GRACE_SECONDS,
)
"""Applies to a roster without `sessions`: a local cluster's, or one that version 0.1.0 wrote."""


class MembershipPolicy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Who may change the roster besides a quorum of the members (journal/roster-proposals.md)."""

    board: tuple[str, ...] = ()
    """The members that may add members, suspend them and change their addresses without a quorum."""
    board_threshold: int = 0
    """The board's approvals that a change needs. 0 means more than half of the board."""
    board_veto_hours: float = 48.0
    board_veto_count: int = 3
    """After this many vetoes, a change by the board needs a quorum's approvals."""
    board_change_share: float = 0.05
    """The share of the members that the board may change, until a quorum renews its allowance."""
    light_liar_share: float = 0.25
    """The share of the light members that may lie, for the bounds of results."""

    @property
    def board_quorum(self) -> int:
        return self.board_threshold or len(self.board) // 2 + 1


class OrganizerLimits(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """They keep an organizer from choosing what a result reveals (journal/organizer-limits.md).

    The defaults apply to a roster without them, which every roster of protocol 6 is.
    """

    min_open_hours: float = 0.0
    """If positive, members take no close before `closes_at`, nor this soon after the announcement."""
    approve_changed_terms: bool = False
    """Whether costs need their owner's approval to meet another range, topic or kind of statistic."""


NEW_ALLIANCE_LIMITS = OrganizerLimits(min_open_hours=24.0, approve_changed_terms=True)
ASSIGNABLE_SETTINGS = (
    *SessionPolicy.__struct_fields__,
    *OrganizerLimits.__struct_fields__,
    *MembershipPolicy.__struct_fields__[1:],
)
"""The names that `--policy NAME=VALUE` takes."""


class Policy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    degree: int = MIN_DEGREE
    contributor_threshold: int = 5
    """A lane with fewer contributors is withheld."""
    minimum_inputs: int = 5
    """A session with fewer non-empty inputs is refused."""
    organizers: tuple[str, ...] = ()
    """The members that may announce and close sessions."""
    sessions: StoredSessionPolicy | UnsetType = UNSET
    """UNSET is not encoded, so a roster without this field keeps its ID and signatures."""
    membership: MembershipPolicy | UnsetType = UNSET
    protocol_version: int | UnsetType = UNSET
    """See `protocols`. Release 0.6.0 refuses a roster that has this field."""
    limits: OrganizerLimits | UnsetType = UNSET

    def __post_init__(self) -> None:
        """The implied values of these settings are not encoded, so they alter no roster that lacks them."""
        if self.protocol_version == IMPLIED_PROTOCOL_VERSION:
            force_setattr(self, "protocol_version", UNSET)
        if self.limits == OrganizerLimits():
            force_setattr(self, "limits", UNSET)
        if isinstance(self.sessions, SessionPolicy) and not self.sessions.min_data_age_days:
            sessions = StoredSessionPolicy(**asdict(self.sessions))
            force_setattr(self, "sessions", replace(sessions, min_data_age_days=UNSET))

    @property
    def membership_policy(self) -> MembershipPolicy:
        return self.membership or MembershipPolicy()

    @property
    def organizer_limits(self) -> OrganizerLimits:
        return self.limits or OrganizerLimits()

    @property
    def session_policy(self) -> SessionPolicy:
        if self.sessions is UNSET:
            return IMPLIED_SESSION_POLICY
        # The stored sessions of a roster without `max_grace_seconds` must stay valid.
        return SessionPolicy(**{"max_grace_seconds": MAX_GRACE_SECONDS} | msgspec.to_builtins(self.sessions))

    def get_protocol_version(self) -> int:
        return IMPLIED_PROTOCOL_VERSION if self.protocol_version is UNSET else self.protocol_version

    def list_settings(self) -> dict[str, Any]:
        """Return every effective setting by name, with those of the nested policies at the top level."""
        settings = asdict(self) | asdict(self.session_policy) | asdict(self.membership_policy)
        del settings["sessions"], settings["membership"], settings["limits"]
        return settings | asdict(self.organizer_limits) | {"protocol_version": self.get_protocol_version()}


def validate_settings(policy: SessionPolicy | MembershipPolicy | OrganizerLimits) -> None:
    for name, value in asdict(policy).items():
        minimum, maximum = _SETTING_RANGES.get(name, (0, 1 if name.endswith("_share") else 10**9))
        if name != "board" and not minimum <= value <= maximum:
            raise InvalidInputError(f"{name} is {value}, expected {minimum} to {maximum:.10g}")


def parse_assignments(assignments: list[str]) -> dict[str, str]:
    """Return the values in `assignments` of the form `NAME=VALUE`, by name."""
    pairs = (assignment.partition("=") for assignment in assignments)
    return {name.strip().replace("-", "_"): value for name, _, value in pairs}


def update_session_policy(policy: SessionPolicy, assignments: list[str]) -> SessionPolicy:
    """Return `policy` with `assignments` of the form `NAME=VALUE` applied."""
    return update_policy(Policy(sessions=policy), parse_assignments(assignments)).session_policy


def create_alliance_policy(settings: Mapping[str, Any]) -> Policy:
    """Return the policy of a new alliance, with `settings` as in `update_policy`."""
    policy = Policy(sessions=SessionPolicy(), protocol_version=NEWEST_PROTOCOL_VERSION)
    if get_protocol(update_policy(policy, settings).get_protocol_version()).has_organizer_limits:
        policy = replace(policy, limits=NEW_ALLIANCE_LIMITS)
    return update_policy(policy, settings)


def update_policy(policy: Policy, settings: Mapping[str, Any]) -> Policy:
    """Return `policy` with `settings`, which are named as in `list_settings`. A value may be text."""
    if unknown_names := sorted(settings.keys() - policy.list_settings().keys()):
        raise InvalidInputError(
            f"invalid session policy: unknown setting {unknown_names[0]!r}; expected NAME=VALUE with one of "
            f"{', '.join(ASSIGNABLE_SETTINGS)}"
        )
    fields: dict[str, Any] = {}
    nested_policies = {
        "sessions": policy.session_policy,
        "membership": policy.membership_policy,
        "limits": policy.organizer_limits,
    }
    for field, nested in nested_policies.items():
        if not settings.keys().isdisjoint(nested.__struct_fields__):
            fields[field] = _update_fields(nested, settings)
    own_values = _update_fields(replace(policy, sessions=UNSET, membership=UNSET, limits=UNSET), settings)
    return replace(own_values, **{name: getattr(policy, name) for name in nested_policies} | fields)


def _update_fields(policy: Settings, settings: Mapping[str, Any]) -> Settings:
    values = {name: settings[name] for name in policy.__struct_fields__ if name in settings}
    try:
        return msgspec.convert(msgspec.to_builtins(policy) | values, type(policy), strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid session policy: {error}; expected NAME=VALUE") from error
