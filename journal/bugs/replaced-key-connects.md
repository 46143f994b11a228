# A replaced key still connected

- **Found by** a model that tested 0.5.0 (RO3), and known for tunnels (K79).
- **Symptom.** A quorum replaced a stolen full key with a light member's. The thief's node reconnected and overwrote the member's acknowledged input. A tunnel between two outbound-only members took any replaced key.
- **Cause.** Three places each looked up a member's key: links among the full records, light tunnels among the light ones, and other tunnels in the session's version.
- **Fix.** All use `find_newest_record`. An outbound-only member with a replaced key now also reaches the outbound-only holders of older versions.
- **Open.** A stolen organizer's key can still close its older sessions through a cheating member, since a close is only a signature. A member that changes between full and light cannot change its inputs to open sessions.
- **Cost.** After a new key, a tunnel pauses until both ends have that version. The tunnel's key changes, so it needs the next protocol version.
- **Tests.** `test_key_is_refused_after_its_replacement_by_a_light_member`, `test_tunnel_takes_only_the_newest_key_of_its_ends`.
