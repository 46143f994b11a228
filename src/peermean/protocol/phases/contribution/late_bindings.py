"""Binds a mask to a challenge that arrived after its issuer's header.

The issuer fingerprints each block of that mask under the challenge. Its holders check the rows of their
blocks, as they do for the header, and F + 1 receipts per block make a `LateBinding`. A late member therefore
keeps the masks that it received, and nobody has to wait for it.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from peermean.crypto.field import encode_vector
from peermean.crypto.hashing import DIGEST_SIZE
from peermean.protocol.core.certificates import Receipt
from peermean.protocol.core.step import Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.dealing.headers import compute_binding_statement, decode_binding
from peermean.protocol.dealing.items import covers_every_block, require_equal
from peermean.protocol.dealing.records import DealingStore, Holding
from peermean.protocol.dealing.scheme import MAX_EXTRA_USERS
from peermean.protocol.dealing.structures import LateBinding
from peermean.protocol.phases.contribution.messages import BindingReceipt, BindingRequest
from peermean.protocol.phases.contribution.receipts import verify_receipt
from peermean.protocol.phases.contribution.rounds import require_member


@dataclass
class _PendingBinding:
    block_fingerprints: bytes
    challenge_seed: bytes
    receipts: dict[int, Receipt] = field(default_factory=dict)


class BindingIssuer:
    """Calls `on_binding(user, binding)` once per user. `roles` is the dealer's live assignment."""

    def __init__(
        self,
        context: Context,
        holding: Holding,
        roles: Mapping[int, int],
        on_binding: Callable[[int, LateBinding], None],
    ) -> None:
        self._context = context
        self._holding = holding
        self._roles = roles
        self._on_binding = on_binding
        self._pending: dict[int, _PendingBinding] = {}

    def bind_mask(self, user: int, challenge_seed: bytes) -> None:
        """Call it at most once per user: the blinding of a mask hides only a few fingerprints."""
        table = encode_vector(self._holding.compute_binding(user, challenge_seed))
        self._pending[user] = _PendingBinding(table, challenge_seed)
        self._context.multicast(self._context.neighbors, BindingRequest(user, challenge_seed, table))

    def add_receipt(self, signer: int, message: BindingReceipt) -> None:
        context, dealing, user = self._context, self._holding.dealing, message.user
        pending, role = self._pending.get(user), self._roles.get(signer)
        if pending is None or role is None or signer in pending.receipts:
            return
        statement = compute_binding_statement(
            dealing.digest, user, pending.challenge_seed, pending.block_fingerprints, role
        )
        pending.receipts[signer] = verify_receipt(context.roster, statement, signer, message.signature)
        if covers_every_block(roles := tuple(self._roles[holder] for holder in pending.receipts)):
            del self._pending[user]
            self._on_binding(
                user, LateBinding(pending.block_fingerprints, tuple(pending.receipts.values()), roles)
            )


class BindingHolder(Step):
    """Checks one request per issuer and user, once this member has a role in the issuer's dealing."""

    def __init__(self, context: Context, records: DealingStore) -> None:
        super().__init__(context)
        self._records = records
        self._requests: dict[int, dict[int, BindingRequest | None]] = {peer: {} for peer in context.neighbors}
        """By issuer and user. A request is None once it has been checked."""
        records.holding_listeners.append(self._answer_requests)

    def get_handlers(self) -> Handlers:
        return {BindingRequest: self._handle_request}

    def _handle_request(self, sender: int, request: BindingRequest) -> None:
        require_member(sender, self._requests)
        requests = self._requests[sender]
        decode_binding(request.block_fingerprints)
        if len(request.challenge_seed) != DIGEST_SIZE:
            raise ProtocolViolationError("the challenge seed has the wrong size")
        if len(requests) < len(self.context.neighbors) + MAX_EXTRA_USERS:
            requests.setdefault(request.user, request)
        self._answer_requests(sender)

    def _answer_requests(self, issuer: int) -> None:
        for request in filter(None, self._requests.get(issuer, {}).values()):
            dealing = self._records.load_dealing(issuer)
            holding = None if dealing is None else self._records.load_holding(issuer, dealing.digest)
            if holding is None or holding.role is None:
                return
            self._requests[issuer][request.user] = None
            try:
                self._sign_binding(holding, holding.role, request)
            except ProtocolViolationError as error:
                self.context.record_observation(issuer, f"sent an invalid binding: {error}")

    def _sign_binding(self, holding: Holding, role: int, request: BindingRequest) -> None:
        dealing, user, seed = holding.dealing, request.user, request.challenge_seed
        require_member(user, dealing.users)
        expected = decode_binding(request.block_fingerprints)[list(holding.block_keys)]
        require_equal(holding.compute_binding(user, seed), expected, "a bound mask")
        statement = compute_binding_statement(dealing.digest, user, seed, request.block_fingerprints, role)
        self.context.send(dealing.dealer, BindingReceipt(user, self.context.identity.sign(statement)))
