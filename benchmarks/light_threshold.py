"""Compares the rules by which a lane with light members is opened. See journal/light-threshold.md.

    python -m benchmarks.light_threshold

It counts the lanes of a generated market that each rule publishes, and the elements of a protected vector.
"""

import json

import numpy as np

from peermean.statistics.spec import decode_spec
from peermean.statistics.vector.threshold import LightPopulation
from peermean.testing.freight import generate_market
from peermean.testing.topic import Topic

THRESHOLD, LANE_COUNT, LIAR_SHARE = 5, 2000, 0.25
POPULATIONS = ((1000, 9000), (100, 900), (30, 270), (100, 16))


def print_published_shares(full_count: int, light_count: int, is_present: np.ndarray) -> None:
    counts, full_counts = is_present.sum(axis=0), is_present[:full_count].sum(axis=0)
    honest_counts = counts - int(LIAR_SHARE * light_count)
    rules = {
        "all members": counts,
        "raised threshold": honest_counts,
        "full members": full_counts,
        "either": np.maximum(full_counts, honest_counts),
        "either, with 1% liars": np.maximum(full_counts, counts - light_count // 100),
    }
    print(
        "  published:", ", ".join(f"{name} {np.mean(item >= THRESHOLD):.1%}" for name, item in rules.items())
    )


def main() -> None:
    for full_count, light_count in POPULATIONS:
        member_count = full_count + light_count
        market = generate_market(member_count, LANE_COUNT, 1)
        submissions = list(map(market.get_submission, range(member_count)))
        print(f"{full_count} full and {light_count} light members")
        print_published_shares(full_count, light_count, np.array([item.present for item in submissions]))
        spec = decode_spec(json.dumps(market.get_spec_document("freight", "1", mode="protected")))
        for liar_bound in (0, int(LIAR_SHARE * light_count)):
            topic = Topic(member_count, light=LightPopulation(light_count, liar_bound))
            first = topic.run_session(spec, submissions)
            lengths = first.plan.layout.length, topic.create_plan(spec).layout.length
            published_share = np.mean(~np.isnan(first.get_column("mean")))
            width = np.nanmedian(first.get_column("honest_upper") / first.get_column("honest_lower"))
            print(
                f"  {liar_bound} light liars: {lengths} elements without and with history; a first period "
                f"publishes {published_share:.1%}, with a median honest_upper / honest_lower of {width:.2f}"
            )


if __name__ == "__main__":
    main()
