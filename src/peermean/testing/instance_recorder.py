"""Keeps the instances of one simulated member, whose manifests and certificates no outcome contains."""

from typing import cast

from peermean.protocol.chain.slot import Slot
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.testing.simulator import Simulation


class InstanceRecorder:
    def __init__(self, simulation: Simulation, member: int = 0) -> None:
        self._node = simulation.nodes[member]
        self._instances: dict[bytes, Instance] = {}
        self.slots: dict[int, Slot] = {}
        simulation.frame_listeners.append(self._handle_frame)

    def list_instances(self, session_id: str) -> list[Instance]:
        """Return the instances that ran the session, in order."""
        self._record_instances()
        return [
            instance
            for instance in self._instances.values()
            if any(part.progress.session_id.hex() == session_id for part in instance.parts)
        ]

    def _handle_frame(self, source: int, destination: int, frame: bytes) -> None:
        if source == self._node.index:
            self._record_instances()

    def _record_instances(self) -> None:
        chain = cast(Engine, self._node.engine).chain
        self.slots.update(chain.slots)
        instances = chain.list_instances()
        self._instances.update((instance.context.instance_id, instance) for instance in instances)
