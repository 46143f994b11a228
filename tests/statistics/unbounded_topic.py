"""A topic for tests over many seeds. It skips the bounds, which take most of a rank statistic's time."""

from peermean.statistics.vector.columns import build_lane_results
from peermean.testing.topic import Topic


class UnboundedTopic(Topic):
    def create_plan(self, spec):
        plan = super().create_plan(spec)

        def decode_statistics(totals, byzantine_bound, prices):
            columns = plan.layout.decode_statistics(totals.total, totals.opened_groups, prices)
            return build_lane_results(spec.lane_names, *columns)

        plan.decode_lanes = decode_statistics
        return plan
