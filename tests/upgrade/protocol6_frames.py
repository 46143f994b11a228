"""Records the frames of simulated sessions, and finds those that a release misreads. It also runs in 0.6.0.

python tests/upgrade/protocol6_frames.py record FILE    # With 0.6.0, this wrote the fixture.
python tests/upgrade/protocol6_frames.py check FILE
"""

import lzma
import sys
from collections import defaultdict
from pathlib import Path

import msgspec

from peermean.decoding import ProtocolViolationError
from peermean.membership.changes import RosterChanges
from peermean.protocol.core.frames import Direct, Gossip, Relayed, encode
from peermean.protocol.instance.endpoint import decode_message
from peermean.testing.resources import Resources
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBER_COUNT = 16
MAX_FRAMES_PER_KIND = 3


def decode_layers(engine, data):
    """Return the encoding and the decoded value of a frame, and of the message inside it."""
    layers = [(data, frame := engine.decode_frame(data))]
    if isinstance(frame, Direct | Gossip | Relayed):
        layers.append((bytes(frame.body), decode_message(frame.body)))
    return layers


def record_frames(**options):
    """Return frames of each kind, by its name. `options` are those of `Simulation`."""
    resources = Resources(outbound_only_share=0.25)
    simulation = Simulation(MEMBER_COUNT, seed=1, resources=resources, **options)
    engine, frames = simulation.nodes[0].engine, defaultdict(dict)

    def record_frame(source, destination, data):
        kind = "/".join(type(value).__name__ for _, value in decode_layers(engine, data))
        if len(frames[kind]) < MAX_FRAMES_PER_KIND:
            frames[kind][memoryview(data).tobytes()] = None

    simulation.frame_listeners.append(record_frame)
    members = list(range(MEMBER_COUNT))
    for number, fields in enumerate(({}, {"mode": "protected"})):
        simulation.crash(5)
        session = FreightSession(
            simulation, number, submitters=members[:5] + members[6:], dense=True, **fields
        )
        simulation.withdraw(3, session.id)
        simulation.restart(5)
        simulation.run_for(2)
        simulation.crash(6)
        session.close()
        simulation.wait_until_final(session.id, members[:6])
        simulation.nodes[6].disk.clear()
        simulation.restart(6)
        simulation.wait_until_final(session.id, members)
    node, changes = simulation.nodes[0], RosterChanges(policy={"minimum_inputs": 3})
    node.execute(node.host, lambda: engine.proposals.propose_changes(changes))
    simulation.run_for(40)
    return {kind: list(items) for kind, items in sorted(frames.items())}


def list_misread_kinds(frames):
    """Return the kinds with a frame that this release refuses, or decodes with a loss or an addition."""
    engine = Simulation(9, seed=1).nodes[0].engine

    def is_misread(data):
        try:
            layers = decode_layers(engine, data)
        except ProtocolViolationError:
            return True
        return any(encode(value) != encoded for encoded, value in layers)

    return [kind for kind, items in frames.items() if any(map(is_misread, items))]


def save_frames(frames, path):
    path.write_bytes(lzma.compress(msgspec.msgpack.encode(frames)))


def load_frames(path):
    return msgspec.msgpack.decode(lzma.decompress(path.read_bytes()))


if __name__ == "__main__":
    if sys.argv[1] == "record":
        save_frames(record_frames(), Path(sys.argv[2]))
    else:
        print(*list_misread_kinds(load_frames(Path(sys.argv[2]))), sep="\n", end="")
