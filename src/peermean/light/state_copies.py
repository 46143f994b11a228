"""Notices that another copy of a light member's state has made a request, as after a restored backup.

Before each request, the member leaves a token at its gateways. A token that this store has not written shows
that it lacks requests. One gateway suffices, because a false report only makes the member fetch outcomes.
"""

import logging
import os
from collections.abc import Sequence

import msgspec

from peermean.api.light import STORE_ID_SIZE, StateToken, TokenQuery, TokenReply
from peermean.light.gateways import Gateways
from peermean.light.store import COMPLETE_KEY, LightStore
from peermean.light.unsettled_requests import UnsettledRequests
from peermean.membership.member import Member
from peermean.membership.roster import FAULT_BOUND

OLD_COPY_WARNING = (
    "warning: another copy of this member's directory has been in use. Use only one. If the other is lost or "
    "not yours, run `peermean member rotate-key --propose`."
)
_TOKEN_KEY = "light/token"
_logger = logging.getLogger(__name__)


async def check_state_copies(store: LightStore, gateways: Gateways, members: Sequence[Member]) -> None:
    """Mark `store` as incomplete if one of `members` has a foreign token."""
    token = _read_token(store)
    replies = await gateways.poll_gateways(members, TokenQuery(), TokenReply)
    foreign_count = sum(
        item.token is not None and (item.token.store_id != token.store_id or item.token.number > token.number)
        for item in replies
    )
    if foreign_count:
        store.delete_prefix(COMPLETE_KEY)
        UnsettledRequests(store).mark_all_outdated()
        store.delete_prefix(_TOKEN_KEY)  # With a new ID, the other copy notices this one too.
        await record_request(store, gateways, members)
    if foreign_count > FAULT_BOUND:
        _logger.warning(OLD_COPY_WARNING)


async def record_request(store: LightStore, gateways: Gateways, members: Sequence[Member]) -> None:
    """Leave the next token at `members`. Call `check_state_copies` first: this erases foreign tokens."""
    token = _read_token(store)
    token = StateToken(token.store_id, token.number + 1)
    store.write(_TOKEN_KEY, msgspec.msgpack.encode(token))
    store.commit()
    await gateways.poll_gateways(members, TokenQuery(token), TokenReply)


def _read_token(store: LightStore) -> StateToken:
    stored = store.read(_TOKEN_KEY)
    return (
        msgspec.msgpack.decode(stored, type=StateToken)
        if stored
        else StateToken(os.urandom(STORE_ID_SIZE), 0)
    )
