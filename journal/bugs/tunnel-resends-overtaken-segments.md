# A light member resent segments that later ones had overtaken

- **Found by** `test_segments_that_wait_for_a_slow_uplink_are_not_resent`, after further frames at a start had changed its schedule.
- **Symptom.** In 3 of 8 seeds, 1 or 2 of 40 large segments were sent twice on a slow uplink.
- **Cause.** A segment's timeout allowed for the bytes that preceded it. But the links to the gateways share the uplink, so later segments on shorter queues delay it too.
- **Fix.** The timeout also allows for all bytes that are still unacknowledged.
- **Test.** The same. None of the 8 seeds resends a segment now.
- **Cost.** During an upload, a light member replaces a silent gateway later by the time that those bytes take at 2.5 MB/s.
