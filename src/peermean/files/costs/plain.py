"""Fast path for machine-written CSV: `lane,cost` or `lane,cost,volume`, unquoted, with plain numbers.

It converts whole columns at once and is about twenty times faster than the general reader. It reports no
errors: a file that it declines goes to the general reader, which agrees with it on all other files.
"""

import codecs
import re

import numpy as np

from peermean.errors import InvalidInputError
from peermean.files.options import DEFAULT_OPTIONS, ReadOptions
from peermean.statistics.lane_text import get_lane_text
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission, validate_submission

_MAX_DECIMALS = 7  # Keeps 11 digits times the scale within int64.
# A lane is printable ASCII without quotes, commas or padding.
_LANE_AND_COST = r"[!#-+\--~](?:[ !#-+\--~]*+(?<! )),[0-9]{1,9}+(?:\.[0-9]{1,2}+)?+"
_VOLUME = "[1-9][0-9]{0,8}+"  # With a leading zero, it may be the cents after a decimal comma.
_PLAIN_FILE = re.compile(
    rf"lane,cost\n(?:{_LANE_AND_COST}\n)++|lane,cost,volume\n(?:{_LANE_AND_COST},{_VOLUME}\n)++".encode()
)


def read_plain_submission(
    data: bytes, spec: SessionSpec, options: ReadOptions = DEFAULT_OPTIONS
) -> Submission | None:
    has_options = bool(options.explicit_values.keys() - {"saved_options"})
    if has_options or spec.needs_curves or spec.decimals > _MAX_DECIMALS:
        return None
    data = data.removeprefix(codecs.BOM_UTF8).replace(b"\r\n", b"\n")
    if not data.endswith(b"\n"):
        data += b"\n"
    if not _PLAIN_FILE.fullmatch(data):
        return None
    header, _, body = data.decode("ascii").partition("\n")
    width = header.count(",") + 1
    cells = body[:-1].replace("\n", ",").split(",")
    if (indexes := get_lane_text(spec.catalog).find_indexes(cells[0::width])) is None:
        return None
    # The pattern admits 11 significant digits, which float64 carries exactly through this rounding.
    hundredths = np.rint(np.array(cells[1::width], np.float64) * 100).astype(np.int64)
    present = np.zeros(spec.lane_count, np.bool_)
    costs, volumes = np.zeros((2, spec.lane_count), np.int64)
    present[indexes] = True
    costs[indexes], remainders = np.divmod(hundredths * spec.scale, 100)
    if remainders.any() or present.sum() < len(indexes):
        return None
    if width == 3:
        # An unquoted `1,873` has the same fields as a cost and a volume.
        rows = np.flatnonzero((hundredths % 100 == 0) & (costs[indexes] <= spec.maximums[indexes] // 1000))
        if any(len(cells[3 * row + 2]) == 3 and "." not in cells[3 * row + 1] for row in rows):
            return None
    if spec.needs_volumes and width == 3:
        volumes[indexes] = np.array(cells[2::width], np.int64)
    submission = Submission(present, costs, volumes if spec.needs_volumes else None)
    try:
        validate_submission(spec, submission)
    except InvalidInputError:
        return None
    return submission
