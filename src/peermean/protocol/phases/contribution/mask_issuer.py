"""Sends each user of a member's masks the offer, and then the certificate and any late binding.

The user of a spare mask is a negative number. Its recipient is the first guest ID that gets it, at any time.
"""

from msgspec.structs import replace

from peermean.protocol.core.dealers import get_spare_user, is_guest
from peermean.protocol.core.step import Context
from peermean.protocol.dealing.builder import DealingBuilder
from peermean.protocol.dealing.items import FIRST_MASK_ITEM
from peermean.protocol.dealing.scheme import Scheme
from peermean.protocol.dealing.structures import LateBinding
from peermean.protocol.phases.contribution.encryption import SEEDS_PURPOSE, encrypt_payload
from peermean.protocol.phases.contribution.messages import DealingCertified, MaskOffer

SPARE_MASK_COUNT = 1
RETRY_SPARE_MASK_COUNT = 4


class MaskIssuer:
    def __init__(self, context: Context, scheme: Scheme) -> None:
        own_index = context.own_index
        self.extra_users: tuple[int, ...] = ()
        if not is_guest(context.roster, own_index):
            ring_users = context.roster.mask_users[own_index][len(context.neighbors) :]
            spare_count = RETRY_SPARE_MASK_COUNT if context.is_retry else SPARE_MASK_COUNT
            self.extra_users = (*ring_users * context.is_retry, *map(get_spare_user, range(spare_count)))
        self.users = scheme.get_mask_users(own_index, self.extra_users)
        self.recipients = {user: user for user in self.users if user >= 0}
        """The user of each member or guest ID that gets a mask."""
        self._context = context
        self._commitment = b""
        self._seeds: dict[int, bytes] = {}
        self._certified_message: DealingCertified | None = None
        self._late_bindings: dict[int, LateBinding] = {}

    @property
    def has_spare_mask(self) -> bool:
        return len(self.recipients) < len(self.users)

    def assign_spare_mask(self, guest_id: int) -> None:
        self.recipients[guest_id] = self.users[len(self.recipients)]
        if self._seeds:
            self._send_offer(guest_id)

    def send_offers(self, builder: DealingBuilder) -> None:
        self._commitment = builder.commit_masks()
        items = enumerate(self.users, start=FIRST_MASK_ITEM)
        self._seeds = {user: builder.get_item_seeds(item) for item, user in items}
        for recipient in self.recipients:
            self._send_offer(recipient)

    def send_certificate(self, message: DealingCertified) -> None:
        self._certified_message = message
        self._context.multicast(self.recipients, message)
        self._send_late_bindings()

    def add_late_binding(self, user: int, binding: LateBinding) -> None:
        self._late_bindings[user] = binding
        self._send_late_bindings()

    def _send_offer(self, recipient: int) -> None:
        user = self.recipients[recipient]
        encrypted_seeds = encrypt_payload(self._context, SEEDS_PURPOSE, recipient, self._seeds[user])
        spare_index = max(get_spare_user(0) - user, 0)
        self._context.send(recipient, MaskOffer(self._commitment, encrypted_seeds, spare_index))

    def _send_late_bindings(self) -> None:
        message = self._certified_message
        for recipient, user in self.recipients.items():
            if message is not None and user in self._late_bindings:
                excerpt = replace(message.excerpt, late_binding=self._late_bindings.pop(user))
                self._context.send(recipient, replace(message, excerpt=excerpt))
