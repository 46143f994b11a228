"""Fuzzing of the frames between light and full members, inside their tunnels and encrypted channels."""

import random
from collections import Counter
from functools import partial

import msgspec

from peermean.crypto.sharing.encryption import encrypt_message
from peermean.protocol.core.frames import encode
from peermean.protocol.delivery import tunnel as tunnels
from peermean.protocol.delivery.fragments import Fragment
from peermean.protocol.engine import light_service
from peermean.testing.cheaters.corrupt_frames import corrupt_value
from peermean.testing.fuzzing import receive_secret
from peermean.testing.light_network import LightSimulation
from peermean.testing.random_values import ValueGenerator

MEMBER_COUNT, LIGHT_COUNT = 12, 3
COPY_COUNT = 3
"""Of each layer, per frame of a cheater."""


class LightFuzzer:
    """One light member attacks the nodes, and two nodes attack the other light members."""

    def __init__(self, seed):
        self.frame_counts = Counter()
        self.simulation = LightSimulation(MEMBER_COUNT, LIGHT_COUNT, seed)
        self._random = random.Random(seed)
        self._generator = ValueGenerator(self._random, MEMBER_COUNT + LIGHT_COUNT)

    def run(self):
        simulation = self.simulation
        cheater, *honest_members = simulation.light_members
        issuers = simulation.roster.placements[honest_members[0]].issuers
        cheating_nodes = [member for member in issuers if member][:2]
        session_id = simulation.open_session("1", simulation.full_members)
        self._generator.identifiers = [bytes.fromhex(session_id)]
        for member in cheating_nodes:
            self._intercept_frames(member)
        restart = simulation.restart

        def restart_intercepted(member):
            restart(member)
            if member == cheater:
                self._intercept_frames(member)

        simulation.restart = restart_intercepted
        for submission in (None, simulation.markets[session_id].get_submission(cheater)):
            simulation.start_light_request(cheater, session_id, submission)
            simulation.run_for(2)
        simulation.submit_light_inputs(session_id, honest_members)
        counted = simulation.finish_session(session_id)
        assert set(counted) >= {*simulation.full_members, *honest_members}
        expected = simulation.markets[session_id].compute_expected(counted, ())
        lanes = simulation.get_result(0, session_id).lanes
        assert [lane.mean for lane in lanes] == list(map(expected.get_mean, range(len(lanes))))

    def _get_channel(self, member):
        engine = self.simulation.nodes[member].engine
        return (engine.entry if member >= MEMBER_COUNT else engine.chain.pipeline.entry).channel

    def _intercept_frames(self, sender):
        tunnel, channel = self.simulation.nodes[sender].engine.services.tunnel, self._get_channel(sender)

        def intercept_method(target, name, layer):
            send = getattr(target, name)

            def send_with_copies(*arguments):
                *_, peer, frame = arguments
                if max(sender, peer) >= MEMBER_COUNT:
                    data = frame if isinstance(frame, bytes) else encode(frame)
                    for _ in range(COPY_COUNT):
                        inject = partial(self._inject_frame, layer, sender, peer, data)
                        self.simulation.call_later(self._random.uniform(0, 0.01), inject)
                send(*arguments)

            setattr(target, name, send_with_copies)

        intercept_method(tunnel, "_send_message", "segment")
        intercept_method(tunnel, "send_frame", "frame")
        intercept_method(channel, "send_encrypted", "secret")

    def _inject_frame(self, layer, sender, receiver, data):
        node = self.simulation.nodes[receiver]
        if node.host is None or self.frame_counts[sender, receiver] > 300:  # Replies cause further copies.
            return
        self.frame_counts[sender, receiver] += 1
        tunnel, channel = node.engine.services.tunnel, self._get_channel(receiver)
        is_light = receiver >= MEMBER_COUNT
        if self._random.random() < 0.4:
            frame_types = {
                "segment": tunnels._decoder.type,
                "frame": (node.engine if is_light else light_service)._decoder.type | Fragment,
                "secret": channel._decoder.type,
            }
            value = self._generator.generate_value(frame_types[layer])
        else:
            value = corrupt_value(msgspec.msgpack.decode(data), self._random, MEMBER_COUNT + LIGHT_COUNT)
        data = msgspec.msgpack.encode(value)
        if layer == "segment":
            subject = tunnel._compute_subject(sender, receiver)
            frame = tunnels.Tunneled(
                sender, receiver, encrypt_message(tunnel._get_key(sender), subject, data)
            )
            gateway = self.simulation.roster.list_gateways(max(sender, receiver))[0]
            receive = partial(
                tunnel.receive_encoded_frame, sender if gateway == receiver else gateway, encode(frame)
            )
        elif layer == "frame":
            receive = partial(tunnel._on_frame if is_light else tunnel.on_light_frame, sender, data)
        else:
            receive = partial(receive_secret, channel, sender, data)
        node.execute(node.host, receive)
