# Repeated gossip offers grew the outbox

- **Found by** a model that read the bounds of the queues.
- **Symptom.** A neighbor that offered one digest 100 times, and never served it, made the node retain 100 requests.
- **Cause.** The quota counts distinct digests, but each request was retained.
- **Fix.** Only the first request per neighbor and digest is retained. Later ones are still sent, because a restarted neighbor may have ignored the first.
- **Test.** `test_one_request_is_retained_for_an_offerer_that_never_serves_its_message` in `tests/protocol/test_delivery.py`.
- **Cost.** One set entry per request.
