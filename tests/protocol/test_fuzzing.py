"""Malformed peer frames never fail a job or change a result. benchmarks/fuzz_frames.py runs more seeds."""

import pytest

from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.entry.frames import BackgroundEncrypted
from peermean.testing.fuzzing import FrameFuzzer
from tests.light.fuzzer import LightFuzzer
from tests.protocol.amendments.fuzzer import RosterFuzzer


@pytest.mark.parametrize("seed", range(3))
def test_session_ends_exactly_under_malformed_frames(seed):
    fuzzer = FrameFuzzer(seed)
    fuzzer.run()
    assert fuzzer.frame_counts.keys() >= {"submission", "agreement", "mixing", "certification"}
    assert all(node.engine.counters["protocol_violations"] > 0 for node in fuzzer.simulation.nodes)


@pytest.mark.parametrize("fuzzer_class", [LightFuzzer, RosterFuzzer])
def test_light_inputs_and_amendments_survive_malformed_frames(fuzzer_class):
    fuzzer = fuzzer_class(seed=0)
    fuzzer.run()
    assert fuzzer.frame_counts.total() > 1000


def test_every_frame_class_is_among_the_generated_types():
    """`LightFuzzer` generates the tunnel's two. A class without a tag is only a base."""
    classes = {
        kind
        for kind in list_subclasses(BaseFrame)
        if kind.__module__.startswith("peermean.protocol.") and kind.__struct_config__.tag is not None
    }
    tags = {kind.__struct_config__.tag for kind in FrameFuzzer(0)._types}
    assert BackgroundEncrypted.__struct_config__.tag in tags
    classes.remove(BackgroundEncrypted)
    assert {kind.__name__ for kind in classes - {*FrameFuzzer(0)._types}} == {"_Segment", "_Acknowledgement"}


def list_subclasses(base):
    return [item for kind in base.__subclasses__() for item in (kind, *list_subclasses(kind))]
