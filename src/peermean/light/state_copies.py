"""Notices that another copy of a light member's state has made a request, as after a restored backup.

Before each request, the member leaves a token at its gateways. A token that this store has not written shows
that it lacks requests. One gateway suffices, because a false report only makes the member fetch outcomes.

Amendments replace gateways. So a request also overwrites the token at the nodes that have the previous one,
and a check asks those too. That is where a later copy has left its first token.
"""

import asyncio
import logging
import os

import msgspec

from peermean.api.light import STORE_ID_SIZE, StateToken, TokenQuery, TokenReply
from peermean.light.gateways import Gateways
from peermean.light.rosters import LightRosters
from peermean.light.store import COMPLETE_KEY, LightStore
from peermean.light.unsettled_requests import UnsettledRequests
from peermean.membership.member import Member
from peermean.membership.roster import FAULT_BOUND

OLD_COPY_WARNING = (
    "warning: another copy of this member's directory has been in use. Use only one. If the other is lost or "
    "not yours, run `peermean member rotate-key --propose`."
)
_TOKEN_KEY = "light/token"
_GATEWAYS_KEY = "light/gateways"
_logger = logging.getLogger(__name__)


async def check_state_copies(store: LightStore, gateways: Gateways, rosters: LightRosters) -> bool:
    """Mark `store` as incomplete if a node has a foreign token, or too few of the earlier gateways answer.

    Return whether an honest node has one.
    """
    groups = await _poll_tokens(store, gateways, rosters, None)
    token = _read_token(store)  # A concurrent request may have left a later one during the poll.
    foreign_count = max(sum(_is_foreign(token, item) for item in replies) for replies in groups)
    if foreign_count or any(len(replies) <= FAULT_BOUND for replies in groups[1:]):
        store.delete_prefix(COMPLETE_KEY)
        UnsettledRequests(store).mark_all_outdated()
        store.delete_prefix(_TOKEN_KEY)  # With a new ID, the other copy notices this one too.
        await record_request(store, gateways, rosters)
    if foreign_count > FAULT_BOUND:
        _logger.warning(OLD_COPY_WARNING)
    return foreign_count > FAULT_BOUND


async def record_request(store: LightStore, gateways: Gateways, rosters: LightRosters) -> None:
    """Leave the next token at the gateways. Call `check_state_copies` first: this erases foreign tokens."""
    token = _read_token(store)
    token = StateToken(token.store_id, token.number + 1)
    store.write(_TOKEN_KEY, msgspec.msgpack.encode(token))
    store.commit()
    await _poll_tokens(store, gateways, rosters, token)
    store.write(_GATEWAYS_KEY, _encode_names(rosters.list_gateways()))


def read_store_id(store: LightStore) -> bytes:
    """It changes whenever the store notices a copy. Before the first request, each call returns another."""
    return _read_token(store).store_id


async def _poll_tokens(
    store: LightStore, gateways: Gateways, rosters: LightRosters, token: StateToken | None
) -> list[list[TokenReply]]:
    """Return the replies of the gateways, and then of those with the store's token if they differ."""
    groups = [rosters.list_gateways()]
    if (stored := store.read(_GATEWAYS_KEY)) is None:
        store.write(_GATEWAYS_KEY, _encode_names(groups[0]))
    elif stored != _encode_names(groups[0]):
        names = stored.decode().split()
        groups.append([item for item in rosters.latest.members if item.name in names and item.address])
    return await asyncio.gather(
        *(gateways.poll_gateways(item, TokenQuery(token), TokenReply) for item in groups)
    )


def _encode_names(members: list[Member]) -> bytes:
    return " ".join(sorted(item.name for item in members)).encode()


def _is_foreign(token: StateToken, reply: TokenReply) -> bool:
    other = reply.token
    return other is not None and (other.store_id != token.store_id or other.number > token.number)


def _read_token(store: LightStore) -> StateToken:
    stored = store.read(_TOKEN_KEY)
    return (
        msgspec.msgpack.decode(stored, type=StateToken)
        if stored
        else StateToken(os.urandom(STORE_ID_SIZE), 0)
    )
