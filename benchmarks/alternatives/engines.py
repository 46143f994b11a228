"""Designs that the default engine is measured against (journal/speed.md).

    PYTHONPATH=. PEERMEAN_TEST_ENGINE=benchmarks.alternatives.engines:DirectSumEngine \\
        python -m benchmarks.burst --cheater-share 0
"""

from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.context import InstanceContext
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.audit.auditor import Auditor
from peermean.protocol.phases.audit.phase import Audit
from peermean.protocol.phases.mixing.phase import Mixing


class _DirectVoteContext(InstanceContext):
    def send_to_collector(self, collector, message):
        self.send(collector, message)


class _DirectVoteInstance(Instance):
    context_class = _DirectVoteContext


class DirectVoteEngine(Engine):
    """Every member opens a connection to each coordinator and auditor, instead of relaying."""

    instance_class = _DirectVoteInstance


class _NoMixing(Mixing):
    def start(self, manifest):
        self.manifest = manifest


class _DirectSumAuditor(Auditor):
    def start(self, manifest, fetcher):
        super().start(manifest, fetcher)
        self._advance_rotation(0)


class _DirectSumAudit(Audit):
    auditor_class = _DirectSumAuditor


class _DirectSumInstance(Instance):
    mixing_class = _NoMixing
    audit_class = _DirectSumAudit


class DirectSumEngine(Engine):
    """No mixing: the auditor adds the values at once, directly or in groups, as it does after a lie."""

    instance_class = _DirectSumInstance
