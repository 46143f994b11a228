"""Writes `fixtures/version{5,6}-profit-derivations.xz`: the passes of random profit sessions, with digests.

    PYTHONPATH=. python PATH/TO/generate_profit_derivations.py FORMAT_VERSION

Run it only in a checkout of the release that introduced FORMAT_VERSION. The sessions run without the
protocol, and a case's `period` is the index of its pass.
"""

import dataclasses
import sys

import numpy as np
from derivation_cases import DerivationCase, compute_digests, write_cases
from generate_derivations import choose_item, encode_opening, encode_outcome
from profit_derivations import apply_outcome, derive_documents, get_profit_fixture_path

from peermean.statistics.spec import Constraint, Objective
from peermean.testing.fleet_market import FleetMarket
from peermean.testing.topic import Topic

SESSION_COUNT, LANE_COUNT = 12, 12
MARKETS = [(12, 0.5), (24, 0.9), (24, 0.6), (400, 0.9)]
"""The member count and the density. They give lanes that are withheld, and both limits of the caps."""


def generate_cases(format_version, seed):
    generator, (member_count, density) = np.random.default_rng(seed), MARKETS[seed % len(MARKETS)]
    market = FleetMarket(member_count, LANE_COUNT, density, seed)
    names, prices = market.lane_names, market.current_prices.round().tolist()
    constraints = Constraint({names[0]: 1}, max=0.9 * prices[0]), Constraint({names[1]: 2}, min=3 * prices[1])
    objective = Objective(
        "profit", pass_count=choose_item(generator, 2, 5, 10), constraints=constraints[: seed % 3]
    )
    spec, fleets = market.create_spec("1", objective), list(map(market.create_fleet, range(member_count)))
    topic, progress = Topic(member_count, seed=seed), None
    submissions = [fleet.create_submission(spec) for fleet in fleets]
    stored_submission = submissions[0].to_bytes()
    # A linked cost that the first pass lacks drives the prices to their limits.
    function_cost = choose_item(generator, 0.0, 0.0, 1e4, -1e4)
    for index in range(objective.pass_count):
        case = DerivationCase(seed, index, member_count, 5, 2, topic.persistent_noise)
        session = dataclasses.replace(topic, session_count=index).run_session(spec, submissions)
        is_counted = np.array([submission is not None for submission in submissions])
        opening = encode_opening(session.plan.layout, session.totals, is_counted)
        fields = [bytes([index]) * 32, b"", b"", 0, opening, None, format_version]
        case.outcome = encode_outcome(format_version, spec, fields)
        progress = apply_outcome(progress, case)
        case.submission = stored_submission
        case.digests = compute_digests(derive_documents(progress, case))
        yield case
        if progress.is_final:
            return
        spec, absent_count = progress.next_spec, generator.integers(member_count // 4 + 1)
        submissions = [None] * absent_count + [
            progress.search.compute_answer(
                fleets[member], topic.derive_secrets(member)[1], topic.persistent_noise, function_cost
            )
            for member in range(absent_count, member_count)
        ]


if __name__ == "__main__":
    format_version = int(sys.argv[1])
    cases = [case for seed in range(SESSION_COUNT) for case in generate_cases(format_version, seed)]
    write_cases(get_profit_fixture_path(format_version), cases)
