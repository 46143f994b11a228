"""Gives the roles of a member's dealing to its holders, and gathers one receipt per role.

A holder gets at most one role, ever, because two roles and one more cheater would cover every block. An
assignment therefore leaves only once it is witnessed. Roles follow a fixed order and never the speed of
response, which cheaters would win.

Spare holders are few, so they replace silent ones in waves that cover every missing role. More than F missing
roles include an honest holder's, which is awaited for longer. Once the dealing is certified, the remaining
holders get roles too, which they store for a recovery without expanding or signing anything.
"""

from collections import Counter
from collections.abc import Callable, Collection, Mapping
from functools import partial

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.certificates import (
    ROLE_COUNT,
    DealingCertificate,
    Receipt,
    compute_dealing_statement,
)
from peermean.protocol.core.step import Context
from peermean.protocol.core.timeouts import ESCALATION_TICKS, LAST_WAVE_TICKS
from peermean.protocol.dealing.items import ROLE_BLOCKS
from peermean.protocol.dealing.records import DealingStore, Holding, OwnRoles
from peermean.protocol.liveness.failure_rules import is_responsive
from peermean.protocol.manifest.model import get_lane_mask_centers
from peermean.protocol.phases.contribution.encryption import KEYS_PURPOSE, encrypt_payload
from peermean.protocol.phases.contribution.messages import Dealing, RoleGrant
from peermean.protocol.phases.contribution.receipts import verify_receipt


class RoleAssigner:
    """Calls `on_certificate` once. `answered_holders` are those that have taken part in round 2 so far."""

    def __init__(
        self,
        context: Context,
        records: DealingStore,
        holding: Holding,
        answered_holders: Collection[int],
        on_certificate: Callable[[DealingCertificate], None],
    ) -> None:
        self.context = context
        self.holding = holding
        self._records = records
        self._holders = records.scheme.get_holders(context.own_index)
        self._answered_holders = answered_holders
        self._on_certificate = on_certificate
        stored = records.load_record(context.own_index, OwnRoles) or OwnRoles({}, None)
        self.roles = dict(stored.roles)
        self._certificate = stored.certificate
        self._granted_holders: set[int] = set()
        self._receipts: dict[int, Receipt] = {}
        self._expired_timeout_count: int | None = None
        """Of the latest wave. It is None while that wave has not left."""
        self._wave_index = 0
        self._is_stopped = False

    def start(self, on_witnessed: Callable[[], None]) -> None:
        """Call `on_witnessed`, and then send the roles, once all that is stored so far is witnessed."""
        if not self.roles:
            self.roles = dict(zip(self.rank_holders(), range(ROLE_COUNT), strict=False))
        self._store_roles(on_witnessed)

    def stop(self) -> None:
        self._is_stopped = True

    def rank_holders(self) -> list[int]:
        """Return the holders without a role, in the order in which they get one."""
        context = self.context
        # A center neighbors a whole set of lane-mask candidates, whose roles take longest to verify.
        has_lane_mask = self.holding.dealing.has_lane_mask
        centers = get_lane_mask_centers(context.roster, context.rotation_seed) if has_lane_mask else []
        return sorted(
            (holder for holder in self._holders if holder not in self.roles),
            key=lambda holder: (
                not is_responsive(context, holder),
                holder not in self._answered_holders or context.is_suspected(holder),
                holder in context.memory.late_holders,
                holder in centers,
                (holder - context.own_index) % context.roster.member_count,
            ),
        )

    def send_grant(self, holder: int, role: int, block_keys: Mapping[int, bytes]) -> None:
        keys = b"".join(block_keys[block] for block in ROLE_BLOCKS[role])
        encrypted_keys = encrypt_payload(self.context, KEYS_PURPOSE, holder, keys)
        self.context.send(holder, RoleGrant(role, encrypted_keys, needs_receipt=self._certificate is None))

    def add_signature(self, signer: int, signature: bytes) -> None:
        context, role = self.context, self.roles.get(signer)
        if role is None or role in self._receipts or self._certificate is not None:
            return
        digest = self.holding.dealing.digest
        statement = compute_dealing_statement(context.instance_id, context.own_index, digest, role)
        self._receipts[role] = verify_receipt(context.roster, statement, signer, signature)
        context.memory.late_holders.discard(signer)
        context.withdraw(Dealing, signer)
        if len(self._receipts) < ROLE_COUNT:
            self.replace_holders()
            return
        receipts = tuple(self._receipts[role] for role in range(ROLE_COUNT))
        self._certificate = DealingCertificate(context.own_index, digest, receipts)
        self._assign_spare_roles()
        self._on_certificate(self._certificate)

    def replace_holders(self) -> None:
        """Start a wave if every missing role is overdue or has only suspected holders."""
        context, expired_count = self.context, self._expired_timeout_count
        if expired_count is None or self._certificate is not None:
            return
        missing_roles = [role for role in range(ROLE_COUNT) if role not in self._receipts]
        holders = [holder for holder, role in self.roles.items() if role in missing_roles]
        if len(missing_roles) > FAULT_BOUND:
            is_due = expired_count > 1
        else:
            is_due = expired_count > 0 or all(map(context.is_suspected, holders))
        if not is_due:
            return
        spares = [holder for holder in self.rank_holders() if not context.is_suspected(holder)]
        if len(spares) >= len(missing_roles):
            context.memory.late_holders.update(holders)
            self.roles.update(zip(spares, missing_roles, strict=False))
            self._store_roles()

    def _assign_spare_roles(self) -> None:
        holder_counts = Counter(self.roles.values())
        roles = sorted(range(ROLE_COUNT), key=holder_counts.__getitem__)
        for index, holder in enumerate(self.rank_holders()):
            self.roles[holder] = roles[index % ROLE_COUNT]
        self._store_roles()

    def _store_roles(self, on_witnessed: Callable[[], None] | None = None) -> None:
        self._expired_timeout_count = None
        self._wave_index += 1
        record = OwnRoles(dict(self.roles), self._certificate)
        self._records.store_record(self.context.own_index, record)
        self.context.call_when_witnessed(partial(self._send_grants, record, self._wave_index, on_witnessed))

    def _send_grants(
        self, record: OwnRoles, wave_index: int, on_witnessed: Callable[[], None] | None
    ) -> None:
        if on_witnessed is not None:
            on_witnessed()
        for holder, role in record.roles.items():
            if holder not in self._granted_holders:
                self._granted_holders.add(holder)
                self.send_grant(holder, role, self.holding.block_keys)
        if self._is_stopped:
            return
        if record.certificate is None:
            self._expired_timeout_count = 0
            handle_timeout = partial(self._handle_timeout, wave_index)
            self.context.call_after_ticks(ESCALATION_TICKS, handle_timeout)
            self.context.call_after_idle_ticks(LAST_WAVE_TICKS, handle_timeout)
        elif on_witnessed is not None:
            self._on_certificate(record.certificate)

    def _handle_timeout(self, wave_index: int) -> None:
        if (
            wave_index == self._wave_index
            and self._expired_timeout_count is not None
            and not self._is_stopped
        ):
            self._expired_timeout_count += 1
            self.replace_holders()
