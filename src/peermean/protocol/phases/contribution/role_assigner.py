"""Gives the roles of a member's dealing to its holders, and gathers one receipt per role.

A holder gets at most one role, ever, because two roles and one more cheater would cover every block. Roles
follow a fixed order and never the speed of response, which cheaters would win.

Spare holders are few, so they replace silent ones in waves that cover every missing role. More than F missing
roles include an honest holder's, which is awaited for longer. Once the dealing is certified, the remaining
holders get roles too, which they store for a recovery without expanding or signing anything.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping
from functools import partial
from itertools import cycle

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.certificates import (
    ROLE_COUNT,
    DealingCertificate,
    Receipt,
    compute_dealing_statement,
)
from peermean.protocol.core.dealers import is_guest
from peermean.protocol.core.hedge_timer import HedgeTimer
from peermean.protocol.core.step import Callback, Context
from peermean.protocol.core.timeouts import STALL_HEDGES
from peermean.protocol.dealing.items import ROLE_BLOCKS
from peermean.protocol.dealing.records import Holding
from peermean.protocol.manifest.mixing_graph import list_preferred_holders
from peermean.protocol.manifest.model import get_lane_mask_centers
from peermean.protocol.phases.contribution.encryption import KEYS_PURPOSE, encrypt_payload
from peermean.protocol.phases.contribution.messages import Dealing
from peermean.protocol.phases.contribution.receipts import verify_receipt


class RoleAssigner:
    """Calls `on_certificate` once. `answered_holders` are those that have taken part in round 2 so far."""

    def __init__(
        self,
        context: Context,
        timer: HedgeTimer,
        holding: Holding,
        difference: bytes,
        proof: bytes,
        answered_holders: Collection[int],
        on_certificate: Callable[[DealingCertificate], None],
    ) -> None:
        self.context = context
        self.holding = holding
        self._timer = timer
        self._holders = list_preferred_holders(context.roster, context.own_index)
        self._difference = difference
        self._proof = proof
        self._answered_holders = answered_holders
        self._on_certificate = on_certificate
        self.on_exhausted: Callback = lambda: None
        """Called when a wave is due, but too few spare holders are up."""
        self.roles: dict[int, int] = {}
        self._certificate: DealingCertificate | None = None
        self._receipts: dict[int, Receipt] = {}
        self._wave_count = 0
        self._is_wave_overdue = False

    def start(self) -> None:
        self._send_wave(self.rank_holders())

    def stop(self) -> None:
        self._wave_count += 1

    def rank_holders(self) -> list[int]:
        """Return the holders without a role, in the order in which they get one."""
        context = self.context
        # A center neighbors a whole set of lane-mask candidates, whose roles take longest to verify.
        has_lane_mask = self.holding.dealing.has_lane_mask
        centers = get_lane_mask_centers(context.roster, context.rotation_seed) if has_lane_mask else []
        return sorted(
            (holder for holder in self._holders if holder not in self.roles),
            key=lambda holder: (
                context.is_down(holder),
                holder not in self._answered_holders,
                holder in centers and holder != self._holders[0],
            ),
        )

    def send_dealing(self, holder: int, role: int, block_keys: Mapping[int, bytes]) -> None:
        context, needs_receipt = self.context, self._certificate is None
        keys = b"".join(block_keys[block] for block in ROLE_BLOCKS[role])
        message = Dealing(
            self.holding.dealing.header,
            role,
            encrypt_payload(context, KEYS_PURPOSE, holder, keys),
            self._difference if needs_receipt or is_guest(context.roster, context.own_index) else b"",
            self._proof if needs_receipt else b"",
        )
        context.send(holder, message)

    def add_signature(self, signer: int, signature: bytes) -> None:
        context, role = self.context, self.roles.get(signer)
        if role is None or role in self._receipts or self._certificate is not None:
            return
        digest = self.holding.dealing.digest
        statement = compute_dealing_statement(context.instance_id, context.own_index, digest, role)
        self._receipts[role] = verify_receipt(context.roster, statement, signer, signature)
        context.withdraw(Dealing, signer)
        if len(self._receipts) < ROLE_COUNT:
            self._start_timer()
            self.replace_holders()
            return
        receipts = tuple(self._receipts[role] for role in range(ROLE_COUNT))
        self._certificate = DealingCertificate(context.own_index, digest, receipts)
        holder_counts = Counter(self.roles.values())
        self._assign_roles(
            self.rank_holders(), cycle(sorted(range(ROLE_COUNT), key=holder_counts.__getitem__))
        )
        self._difference = self._proof = b""
        self._on_certificate(self._certificate)

    def replace_holders(self) -> None:
        """Start a wave if the last one is overdue or down, and the spare holders cover every missing role."""
        awaited_holders = (holder for holder, role in self.roles.items() if role not in self._receipts)
        if self._certificate is None and (
            self._is_wave_overdue or all(map(self.context.is_down, awaited_holders))
        ):
            spares = [holder for holder in self.rank_holders() if not self.context.is_down(holder)]
            if len(spares) + len(self._receipts) >= ROLE_COUNT:
                self._send_wave(spares)
            else:
                self.on_exhausted()

    def _send_wave(self, holders: Iterable[int]) -> None:
        self._wave_count += 1
        self._is_wave_overdue = False
        roles = [role for role in range(ROLE_COUNT) if role not in self._receipts]
        # One spare holder could be the second cheater, which would double the delay.
        self._assign_roles(holders, roles * FAULT_BOUND if len(roles) == 1 else roles)
        self._start_timer()

    def _assign_roles(self, holders: Iterable[int], roles: Iterable[int]) -> None:
        for holder, role in zip(holders, roles, strict=False):
            self.roles[holder] = role
            self.send_dealing(holder, role, self.holding.block_keys)

    def _start_timer(self) -> None:
        """Each receipt starts one, and the first to expire ends the wave."""
        handle_timeout = partial(self._handle_timeout, self._wave_count)
        if ROLE_COUNT - len(self._receipts) <= FAULT_BOUND:
            self._timer.call_after_hedges(self._wave_count, handle_timeout)
        else:
            self._timer.call_after_upload(STALL_HEDGES / 2, handle_timeout)

    def _handle_timeout(self, wave_count: int) -> None:
        if wave_count == self._wave_count:
            self._is_wave_overdue = True
            self.replace_holders()
