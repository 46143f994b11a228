# Announcements were resent until they filled a slow uplink

**Found by** a model that ran stress tests on shaped links.

**Symptom.** At 25 Mbit/s, announcing 40 sessions sent 696 MB instead of 30, and excluded the organizer for minutes.

**Cause.** A request was repeated every two round trips, and each repeat queued a whole copy ahead of all other frames.

**Fix.** A source is not asked again before its answer ends, and no other is asked while chunks arrive. One chunk per peer and kind is in transit, of
16 KiB while a slot is dealing. The same run now sends 30 MB. A cheater could send chunks forever, so after 10 s a further source is asked, up to F +
1, and that time halves for a source that was awaited in vain.

Histories had the same defect, from all neighbors at once; now they offer a digest and one sends the record. The frames of a session go to each member
once: in a simulated burst at 20 Mbit/s, 0.01% of the bytes in large frames were duplicates.

**Follow-up.** With chunks of 64 KiB, a model that retested it saw a member with a round trip of 200 ms take 26 s for 40 announcements, and be excluded. Chunks now double, up to 1 MiB, while that does not delay their acknowledgement. It still took 14 s, against 5 s in 0.3.0, because each reply of 256 KiB started with small chunks again.
A reply now has up to 2 MiB (4 MiB outlasted the 10 s, and doubled the traffic at 20 Mbit/s), unless the member is near the organizer's limit. Sixty simulated announcements take 3.7 s instead of 12.3 (`test_many_missed_announcements_arrive_within_seconds`). A further source does not interrupt a slow download, but a lost link restarts its reply.

**Cost.** A transfer moves one chunk per round trip and source. One that takes over 10 s can arrive up to three times. Two cheating neighbors can
delay a member's fetches by about 20 s each, again after two minutes.

**Tests.** `test_announcements_cross_an_office_uplink_once_and_exclude_nobody`, `test_history_is_received_once_however_often_it_is_requested`, and
`tests/node/test_office_uplinks.py` on node processes behind a throttling proxy.
