"""Writes `fixtures/version3-wide-bands.history`: a summary of format 3 whose bands are wider than its costs.

    PYTHONPATH=. python PATH/TO/generate_version3_wide_bands.py

Run it only in a checkout of release 0.4.0, the last one that can encode inputs in format 3.
"""

from pathlib import Path

from peermean.testing.topic import Topic
from tests.statistics.support import create_spec, create_submissions
from tests.statistics.test_negative_ranges import WIDE_RANGE, generate_costs

if __name__ == "__main__":
    topic, spec = Topic(format_version=3), create_spec([WIDE_RANGE] * 100, mode="protected")
    topic.run_session(spec, create_submissions(generate_costs(500, 100)))
    (Path(__file__).parent / "fixtures" / "version3-wide-bands.history").write_bytes(topic.history)
