# A coordinator chose a session's concurrent histories

- **Found by** a model that read 0.5.0, as a lead.
- **Symptom.** In the simulator, a cheating coordinator omitted one of two concurrent histories, and its lanes had no band. It could also add a superseded history, with its old caps and substitute prices.
- **Cause.** Voters checked only the first history, because their lists can differ after a lost disk.
- **Fix.** A voter rejects a list only if its own records prove that an omitted history is no ancestor of the listed ones, or that an added one is. Nobody can prove both, so different lists cannot stall a topic.
  *Rejected:* requiring the voter's own list. Members that learn a thirteenth concurrent history at different times would disagree for good.
- **A later fault,** found by a model-made review. A member that fetched results out of order kept a superseded history in its index for good: 3 of 11 did after a lost disk, with 8 periods. Voters then rejected each admission that it proposed.
  An update of the index now drops every history that the records prove to be an ancestor. One that 0.5.0 has left there stays until the topic's next result, and can cost a view until then.
- **Cost.** None if the lists are equal. An honest coordinator that lacks a concurrent history, or the link between two, costs a view. As for the newest history, a result can be omitted for `MAX_LAG_SECONDS`.
- **Test.** `tests/protocol/test_chosen_histories.py`. It was not shown on node processes.
