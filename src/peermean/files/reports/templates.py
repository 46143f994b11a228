"""Creates an input file with a session's lanes and empty cells for the member's values."""

from decimal import Decimal

from peermean.files.reports.export import export_tables
from peermean.statistics.spec import SessionSpec


def export_template(spec: SessionSpec, file_format: str = "csv") -> bytes:
    """The `min` and `max` columns show each lane's range; the reader ignores them."""
    value_columns = ["cost"]
    if spec.needs_volumes:
        value_columns.append("volume")
    if spec.needs_curves:
        value_columns.insert(0, "price")
    if spec.needs_fleet:
        value_columns += ["price", "elasticity", "miles"]
    empty_cells = [None] * len(value_columns)
    rows = [
        [name, *empty_cells, Decimal(minimum).scaleb(-spec.decimals), Decimal(maximum).scaleb(-spec.decimals)]
        for name, minimum, maximum in zip(
            spec.lane_names, spec.minimums.tolist(), spec.maximums.tolist(), strict=True
        )
    ]
    return export_tables({"Costs": [["lane", *value_columns, "min", "max"], *rows]}, file_format)
