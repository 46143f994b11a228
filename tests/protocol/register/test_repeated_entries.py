"""Each repeat of a batch's request counts the acknowledgements from its own start on."""

from peermean.protocol.register.attempts import WriteResult
from tests.protocol.register.support import FIRST, SECOND, WriterNode, create_shard


def test_later_repeat_discards_no_acknowledgement_of_another_session():
    shard, holders = create_shard()
    writer = WriterNode(shard)
    entry = writer.run_write(holders, [], session_ids=(FIRST, SECOND)).entry

    def deliver_replies(selected_holders, nonce):
        for holder in selected_holders:
            writer.apply_effects(writer.core.handle_reply(holder.index, holder.handle_request(entry), nonce))

    first_nonce = writer.core.repeat_entry(entry, {FIRST}, 1000).nonce
    deliver_replies(holders[:20], first_nonce)
    second_nonce = writer.core.repeat_entry(entry, {SECOND}, 500).nonce
    deliver_replies(holders[20:], first_nonce)
    for unused_nonce in (0, second_nonce + 1):
        deliver_replies(holders, unused_nonce)
    assert writer.results == {FIRST: WriteResult.COMMITTED}
    deliver_replies(holders, second_nonce)
    assert writer.results[SECOND] is WriteResult.COMMITTED
