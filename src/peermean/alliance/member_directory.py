"""The files of one member, and the operations on them.

peermean.toml        the node's configuration
member.key           the private keys
member.key.next      new keys, from `rotate_key` until a roster that lists them is installed
approvals/           this member's approval for each roster version and seed, which prevents a second one
rosters/, state/     the roster directory and the node's store
"""

from dataclasses import dataclass
from pathlib import Path

from peermean.addresses import parse_address
from peermean.alliance.approvals import Approval, approve_draft
from peermean.alliance.seeding import SeedRequest, sign_seed
from peermean.api.config import CONFIG_FILE_NAME, NodeConfig, generate_token, load_config, save_config
from peermean.documents import create_directory, load_document, save_document
from peermean.errors import ConflictError, ForbiddenError, InvalidInputError
from peermean.light.store import initialize_light_state
from peermean.membership.identity import Identity
from peermean.membership.key_files import adopt_next_key, load_next_identity, prepare_next_identity
from peermean.membership.member import LightMember, Member, Record, validate_public_address
from peermean.membership.roster import Roster, RosterDraft
from peermean.membership.roster_directory import install_roster, load_latest_roster

KEY_FILE_NAME = "member.key"
STATE_DIRECTORY_NAME = "state"


@dataclass(frozen=True)
class Installation:
    is_new: bool
    is_listed: bool
    """Whether the newest installed roster lists this member with its current key."""
    is_key_rotated: bool


def create_member(
    directory: Path, name: str, address: str | None, listen_address: str | None, api_address: str
) -> Member:
    """Create the keys, configuration and store of a new member, and return its join request.

    Without `listen_address`, the node listens on all interfaces, on the port of `address`.
    """
    identity = Identity.generate(name)
    if address is not None:
        validate_public_address(address)
        host, port = parse_address(address)
        listen_address = listen_address or (f"[::]:{port}" if ":" in host else f"0.0.0.0:{port}")
    config = NodeConfig(
        key_file=Path(KEY_FILE_NAME),
        roster_directory=Path("rosters"),
        state_directory=Path(STATE_DIRECTORY_NAME),
        listen_address=listen_address,
        api_address=api_address,
        token=generate_token(),
    )
    _write_member_files(directory / CONFIG_FILE_NAME, identity, config)
    return identity.describe_member(address)


def create_light_member(
    directory: Path, identity: Identity, config_name: str = CONFIG_FILE_NAME
) -> LightMember:
    """Like `create_member`, for a member that runs no node."""
    config = NodeConfig(
        key_file=Path(KEY_FILE_NAME),
        roster_directory=Path("rosters"),
        state_directory=Path(STATE_DIRECTORY_NAME),
        light=True,
        token=generate_token(),
    )
    _write_member_files(directory / config_name, identity, config)
    return identity.describe_light_member()


def _write_member_files(config_file: Path, identity: Identity, config: NodeConfig) -> None:
    directory = config_file.parent
    for path in (config_file, directory / config.key_file):
        if path.exists():
            raise ConflictError(f"{path} exists already; a member is initialized once")
    try:
        create_directory(directory, 0o700)
        create_directory(directory / config.roster_directory)
        if config.light:
            initialize_light_state(directory / config.state_directory)
        else:
            from peermean.storage.store import initialize_state_directory  # It needs `fcntl`.

            initialize_state_directory(directory / config.state_directory)
        identity.save(directory / config.key_file)
        save_config(config, config_file)
    except OSError as error:
        raise InvalidInputError(f"cannot initialize {directory}: {error.strerror}") from error


class MemberDirectory:
    def __init__(self, config_file: Path) -> None:
        self.config = load_config(config_file)
        self.identity = Identity.load(self.config.key_file)
        self._approval_directory = self.config.key_file.with_name("approvals")

    def load_latest_roster(self) -> Roster | None:
        return load_latest_roster(self.config.roster_directory)

    def require_node(self) -> None:
        if self.config.light:
            raise ForbiddenError(f"{self.identity.name} is a light member, and this command needs a node")

    def load_own_record(self) -> Member:
        """Return this member's record in the newest roster, where it may be suspended."""
        self.require_node()
        roster = self.load_latest_roster()
        for member in (roster.members + roster.draft.suspended) if roster else ():
            if member.name == self.identity.name:
                return member
        raise ForbiddenError(
            f"the newest roster in {self.config.roster_directory} omits {self.identity.name}"
        )

    def create_request(self, address: str | None) -> Member:
        """Return a record with `address`, and with the new keys if a rotation is pending."""
        self.require_node()
        if address is not None:
            validate_public_address(address)
        return (load_next_identity(self.config.key_file) or self.identity).describe_member(address)

    def rotate_key(self) -> Record:
        """Generate new keys, unless some are pending, and return the request that publishes them."""
        if self.config.light:
            return prepare_next_identity(self.config.key_file).describe_light_member()
        address = self.load_own_record().address
        prepare_next_identity(self.config.key_file)
        return self.create_request(address)

    def approve_draft(self, draft: RosterDraft, replaces_earlier: bool = False) -> Approval:
        """Sign `draft`. Two quorums intersect in an honest member, so one approval each prevents a fork."""
        approval = approve_draft(self.identity, draft, self.load_latest_roster())
        description = f"draft of version {draft.version}"
        self._record_approval(approval, f"version-{draft.version:06d}", description, replaces_earlier)
        return approval

    def sign_seed(self, request: SeedRequest, replaces_earlier: bool = False) -> Approval:
        """Sign the graph seed of `request`. A second signature would give the assembler a second graph."""
        seed = sign_seed(self.identity, request)
        self._check_founding_approved(request.draft, request.approvers)
        self._record_approval(seed, "seed", "seed request", replaces_earlier)
        return seed

    def install_roster(self, roster: Roster) -> Installation:
        """Add `roster` to the roster directory, and switch to the pending keys if it lists them."""
        next_identity = load_next_identity(self.config.key_file)
        record = _find_active_record(roster, self.identity.name)
        has_own_key = record is not None and any(
            identity and identity.find_identity(record.signing_key)
            for identity in (self.identity, next_identity)
        )
        is_first = self.load_latest_roster() is None
        if is_first and not has_own_key:
            raise ForbiddenError(
                f"roster version {roster.version} does not list {self.identity.name} with this key; "
                "the first installed version must"
            )
        if roster.draft.has_seed_committee and is_first and not self.config.light:
            self._check_founding_approved(roster.draft, roster.document.approvers)
        is_new = install_roster(self.config.roster_directory, roster)
        latest = self.load_latest_roster() or roster
        adopted_identity = adopt_next_key(self.config.key_file, latest, self.identity)
        self.identity = adopted_identity or self.identity
        return Installation(is_new, is_listed(latest, self.identity), adopted_identity is not None)

    def _read_approved_digest(self, name: str) -> bytes | None:
        path = self._approval_directory / f"{name}.json"
        return load_document(path, Approval, "approval").draft_digest if path.exists() else None

    def _record_approval(
        self, approval: Approval, name: str, description: str, replaces_earlier: bool
    ) -> None:
        earlier_digest = None if replaces_earlier else self._read_approved_digest(name)
        if earlier_digest is not None and earlier_digest != approval.draft_digest:
            raise ConflictError(
                f"{self.identity.name} has approved another {description} "
                f"({earlier_digest.hex()[:16]}); pass --replace only if the alliance abandoned that one"
            )
        create_directory(self._approval_directory)
        save_document(approval, self._approval_directory / f"{name}.json")

    def _check_founding_approved(self, draft: RosterDraft, approvers: tuple[str, ...]) -> None:
        """Anybody can put this member's public request in a roster whose other members it controls."""
        is_approved = self._read_approved_digest("version-000001") == draft.compute_statement()
        if not is_approved and self.identity.name not in approvers:
            raise ForbiddenError(
                f"{self.identity.name} has not approved draft {draft.compute_statement().hex()[:32]}; "
                "review it with `peermean roster approve` first"
            )


def is_listed(roster: Roster, identity: Identity) -> bool:
    record = _find_active_record(roster, identity.name)
    return record is not None and record.signing_key == identity.signing_key


def _find_active_record(roster: Roster, name: str) -> Record | None:
    return next((record for record in roster.all_members if record.name == name), None)
