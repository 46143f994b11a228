"""Designs that the default engine is measured against (journal/speed.md).

    PYTHONPATH=. PEERMEAN_TEST_ENGINE=benchmarks.alternatives.engines:DirectVoteEngine \\
        python -m benchmarks.burst --cheater-share 0
"""

from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.context import InstanceContext
from peermean.protocol.instance.state_machine import Instance


class _DirectVoteContext(InstanceContext):
    def send_to_collector(self, collector, message):
        self.send(collector, message)


class _DirectVoteInstance(Instance):
    context_class = _DirectVoteContext


class DirectVoteEngine(Engine):
    """Every member opens a connection to each collector, instead of relaying."""

    instance_class = _DirectVoteInstance
