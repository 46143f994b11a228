"""Places the price table of a class of lanes from what the topic's history says about them."""

import numpy as np

from peermean.statistics.price_table.parameters import (
    Hints,
    TableParameters,
    place_grid_table,
    place_hinted_table,
)
from peermean.statistics.protected.bands import MIN_MAGNITUDE, Bands, get_unit_name
from peermean.statistics.protected.knots import LaneClass
from peermean.statistics.protected.member_curves import compute_steepness_range
from peermean.statistics.spec import SessionSpec


def place_table(spec: SessionSpec, lane_class: LaneClass, bands: Bands) -> TableParameters | None:
    """Return None if the session has no price table."""
    table_format, lanes = lane_class.format.table, lane_class.lanes
    if table_format is None:
        return None
    if not table_format.has_hints:
        return place_grid_table(table_format, lane_class.bounds, MIN_MAGNITUDE, compute_steepness_range(spec))
    hints = Hints(
        bands.centers[lanes],
        lane_class.min_magnitudes,
        np.maximum(bands.get_caps("stretch")[lanes], 1),
        bands.counts[lanes],
        bands.get_caps(get_unit_name(spec))[lanes],
        np.where(np.isnan(bands.prices), bands.centers, bands.prices)[lanes],
    )
    return place_hinted_table(table_format, lane_class.bounds, hints)
