"""The part of an issuer's neighbor in one stage: it signs the issuer's tables and serves its own blocks."""

from collections.abc import Callable

from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.core.timeouts import ISSUER_TIMEOUT_TICKS, RELEASE_TIMEOUT_TICKS
from peermean.protocol.dealing.items import require_equal
from peermean.protocol.dealing.records import Holding
from peermean.protocol.phases.lane_opening.block_shares import create_shares
from peermean.protocol.phases.lane_opening.messages import (
    BlockRequest,
    BlockShare,
    HolderRole,
    TableReceipt,
    TableRequest,
)
from peermean.protocol.phases.lane_opening.recovery import Recovery

MAX_TABLES_PER_STAGE = 2
"""An issuer's joint attempt and its own."""


class Holder:
    """Starts `recovery` if its issuer fails, sends a false table, or does not release in time."""

    def __init__(self, recovery: Recovery, is_failed: Callable[[int], bool]) -> None:
        self.recovery = recovery
        self.seeds: dict[int, bytes] = {}
        self._holding: Holding | None = None
        self._stage = recovery.stage
        self._context = recovery.stage.context
        self._issuer = recovery.issuer
        self._is_failed = is_failed
        self._requests: list[TableRequest] = []
        self._served_requests: set[tuple[int, int]] = set()
        self._shares: dict[int, list[BlockShare]] = {}
        self._has_announced_role = False
        self._has_notice = False
        self._needs_recovery = False

    def start(self) -> None:
        self._context.call_after_ticks(ISSUER_TIMEOUT_TICKS, self._handle_notice_timeout)
        self.check_progress()

    def check_progress(self) -> None:
        if self.recovery.is_needed and (self._needs_recovery or self._is_failed(self._issuer)):
            self._announce_role()
            self.recovery.start(self.seeds)

    def set_holding(self, holding: Holding | None) -> None:
        """Take part with the blocks of `holding`, which may arrive late or be restored from a backup."""
        if self.seeds or holding is None or holding.role is None:
            return
        self._holding, self.seeds = holding, holding.get_seeds(holding.dealing.lane_item)
        if self._has_announced_role:
            self._has_announced_role = False
            self._announce_role()
        for request in self._requests:
            self._sign_table(request)
        self.check_progress()

    def add_notice(self) -> None:
        if not self._has_notice:
            self._has_notice = True
            self._context.call_after_ticks(RELEASE_TIMEOUT_TICKS, self._handle_table_timeout)

    def add_table(self, request: TableRequest) -> None:
        if request not in self._requests and len(self._requests) < MAX_TABLES_PER_STAGE:
            self._requests.append(request)
            self._context.call_after_ticks(RELEASE_TIMEOUT_TICKS, self._require_recovery)
            self._sign_table(request)

    def add_role(self, holder: int, message: HolderRole) -> None:
        self._announce_role()
        self.recovery.add_role(holder, message.role)

    def serve_block(self, holder: int, request: BlockRequest) -> None:
        if (holder, request.block) not in self._served_requests and request.block in self.seeds:
            self._served_requests.add((holder, request.block))
            for share in self.get_shares(request.block):
                self._context.send(holder, share)

    def get_shares(self, block: int) -> list[BlockShare]:
        if block not in self._shares:
            assert self._holding is not None
            header = self._holding.dealing.header
            self._shares[block] = create_shares(self._stage, self._issuer, header, block, self.seeds[block])
        return self._shares[block]

    def _sign_table(self, request: TableRequest) -> None:
        if self._holding is None or (role := self._holding.role) is None:
            return
        stage, seed = self._stage, request.challenge_seed
        try:
            self._verify_table(request)
        except ProtocolViolationError as error:
            self._context.record_observation(self._issuer, f"sent an invalid lane table: {error}")
            self._require_recovery()
            return
        statement = stage.compute_table_statement(self._issuer, seed, request.table, role)
        self._context.send(
            self._issuer, TableReceipt(stage.index, seed, role, self._context.identity.sign(statement))
        )

    def _verify_table(self, request: TableRequest) -> None:
        stage = self._stage
        table = stage.decode_table(request.table)
        rows = stage.expand_seeds(self.seeds.values())
        fingerprints = stage.create_challenge(request.challenge_seed).compute_fingerprints(rows)
        require_equal(fingerprints, table[list(self.seeds)], "a block")

    def _announce_role(self) -> None:
        if not self._has_announced_role:
            self._has_announced_role = True
            role = None if self._holding is None else self._holding.role
            self._context.multicast(self.recovery.others, HolderRole(self._stage.index, self._issuer, role))

    def _handle_notice_timeout(self) -> None:
        if not self._has_notice:
            self._handle_table_timeout()

    def _handle_table_timeout(self) -> None:
        if not self._requests:
            self._require_recovery()

    def _require_recovery(self) -> None:
        self._needs_recovery = True
        self.check_progress()
