# Periods without a date were misordered after a lost disk

- **Found by** a model that tested the clients.
- **Symptom.** Two organizers announced `Jan-26` to `Jun-26`. A node with a new disk listed April to June first, and March as the latest period.
- **Cause.** Such periods were ordered by arrival, and a node fetches missed announcements one organizer after another.
- **Fix.** Each organizer's results keep their order. Those of different organizers are merged by the slot that consumed them, unless the node has an input in both, and so saw both arrive.
  The same order selects the latest result of a repeated period. `Jan-26` is still no date, because it may be a day.
- **Cost.** With several organizers, the first report on such a topic after a start reads each of its records. If two organizers' sessions finish in the opposite order of their announcements,
  a node without an input in one of them lists them as they finished, since an announcement has no signed time.
- **Tests.** `tests/node/test_announcement_order.py`.
