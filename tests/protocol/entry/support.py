"""Hooks that record, alter or drop the frames that one member sends."""

OWNER = 1


def alter_frames(entry, alter):
    """Pass each frame of `entry` through `alter(peer, frame)` before its encryption. None drops it.

    Return the list of the original frames that were changed or dropped.
    """
    altered = []

    def wrap_sender(send):
        def send_altered(peer, frame):
            result = alter(peer, frame)
            if result is not frame:
                altered.append(frame)
            if result is not None:
                send(peer, result)

        return send_altered

    multicast = entry.services.multicast_frame
    send_plain = wrap_sender(lambda peer, frame: multicast([peer], frame))
    object.__setattr__(
        entry.services, "multicast_frame", lambda peers, frame: [send_plain(peer, frame) for peer in peers]
    )
    entry.channel.send_encrypted = wrap_sender(entry.channel.send_encrypted)
    return altered


def alter_type(network, member, frame_type, alter):
    def alter_if_selected(peer, frame):
        return alter(peer, frame) if isinstance(frame, frame_type) else frame

    return alter_frames(network.get_component(member), alter_if_selected)


def drop_type(network, member, frame_type):
    return alter_type(network, member, frame_type, lambda peer, frame: None)


def record_type(network, member, frame_type):
    """Return a list that receives the recipient and the frame of each such frame of `member`."""
    sent = []
    alter_type(network, member, frame_type, lambda peer, frame: sent.append((peer, frame)) or frame)
    return sent


def open_ready_session(network):
    """Open a session, and wait until the lane masks cause no more frames."""
    session_id = network.open_session()
    network.simulation.run_until(lambda: network.has_lane_masks(session_id))
    network.simulation.run_for(0.2)
    return session_id


def list_issuers(network, member=OWNER):
    return network.assignment.placements[member].issuers


def list_reasons(network, member=OWNER):
    return {reason for _, _, reason in network.get_component(member).guard.recent_rejections}
