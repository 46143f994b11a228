"""Runs all passes of a profit session without the protocol, on the production vectors."""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial

import numpy as np
from msgspec.structs import replace as replace_fields

from peermean.crypto.circuit import Witness
from peermean.statistics.layout import Layout
from peermean.statistics.profit.fleet import Fleet
from peermean.statistics.profit.search import CAP_LEVEL, PriceSearch
from peermean.statistics.protected.layout import ProtectedLayout
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import FloatArray, SessionSpec
from peermean.testing.topic import Topic


def run_passes(
    spec: SessionSpec,
    fleets: Sequence[Fleet],
    seed: int,
    lies: Sequence[FloatArray] = (),
    absent_share: float = 0.0,
) -> PriceSearch:
    """Each of `lies` is a liar's direction on each lane, 1 or -1. The first pass has no absence."""
    topic, generator = Topic(len(fleets) + len(lies), seed=seed), np.random.default_rng(seed)
    liars = [partial(_create_first_lie, directions) for directions in lies]
    lanes = topic.run_session(spec, [fleet.create_submission(spec) for fleet in fleets], liars).lanes
    names = [f"member-{index}" for index in range(topic.member_count)]
    result = SessionResult("", spec.topic, spec.period, names, {}, lanes)
    search = PriceSearch.from_first_pass(spec, result, names, first_min_count=1)
    while not search.is_complete:
        pass_spec, members = (
            search.create_pass_spec(),
            np.flatnonzero(generator.random(len(fleets)) >= absent_share),
        )
        answers = [
            search.compute_answer(fleets[member], topic.derive_secrets(member)[1], topic.persistent_noise)
            for member in members.tolist()
        ]
        pass_topic = replace(topic, history=b"", session_count=len(search.iterates))
        lanes = pass_topic.run_session(pass_spec, answers).lanes
        # A liar chooses its noise too, so it reaches the end of what the proof admits.
        lie_sums = (CAP_LEVEL + pass_spec.noise_amplitudes) * np.sum(lies, axis=0)
        lanes = [
            replace_fields(lane, mean=lane.mean + lie_sum / lane.count) if lane.mean is not None else lane
            for lane, lie_sum in zip(lanes, lie_sums.tolist(), strict=True)
        ]
        if len(counted := [""] * (len(answers) + len(lies))) >= search.min_input_count:
            search = search.apply_pass(replace_fields(result, counted=counted, lanes=lanes))
    return search


def _create_first_lie(directions: FloatArray, layout: Layout) -> Witness:
    if not isinstance(layout, ProtectedLayout):
        raise TypeError("the first pass of a profit session is protected")
    return layout.encode_levels(layout.create_levels(directions * np.inf))
