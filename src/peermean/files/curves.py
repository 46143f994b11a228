"""Reads cost curves: a file with the columns lane, price and cost, and one row for each point."""

from peermean.files.options import DEFAULT_OPTIONS, ReadOptions
from peermean.files.records import ErrorList, RecordReader
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission

PRICE_COLUMN = "price"


def read_curve_submission(
    data: bytes, spec: SessionSpec, options: ReadOptions = DEFAULT_OPTIONS
) -> Submission:
    """Raise InvalidInputError unless the points of every lane in `data` form a convex curve."""
    errors = ErrorList()
    records = RecordReader(spec, options, [options.cost_column, PRICE_COLUMN], errors).read_records(data)
    errors.raise_errors()
    curves = {
        spec.lane_names[index]: [(float(price), float(cost)) for _, (cost, price) in lane_records]
        for index, lane_records in records.items()
    }
    return tabulate_curves(spec, curves)
