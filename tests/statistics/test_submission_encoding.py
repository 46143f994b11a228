"""The encoding of a submission rejects arrays that it would change."""

import numpy as np
import pytest

from peermean.errors import InvalidInputError
from peermean.statistics.submission import Submission

ARRAYS = {"present": np.array([True, True, False]), "costs": np.array([110010, 240045, 0])}


@pytest.mark.parametrize(
    ("name", "array"),
    [
        ("present", np.ones(3, int)),
        ("present", [True, True, False]),
        ("costs", np.array([1100.10, 2400.45, 0]) * 100),
        ("costs", np.array([np.nan, 1, 0])),
        ("costs", np.array([2**63, 1, 0], np.uint64)),
        ("costs", np.ma.array([1, 2, 3], mask=[True, False, False])),
        ("costs", np.array([1, 2])),
        ("costs", np.ones((3, 1), int)),
        ("volumes", np.array([1.5, 2, 0])),
        ("slopes", np.ones(3)),
    ],
)
def test_array_that_would_change_is_rejected(name, array):
    with pytest.raises(InvalidInputError, match=name):
        Submission(**ARRAYS | {name: array}).to_bytes()


def test_whole_floats_are_encoded_exactly():
    submission = Submission(**ARRAYS | {"costs": np.array([110010.0, 240045.0, np.nan])})
    assert Submission.from_bytes(submission.to_bytes()).costs.tolist() == ARRAYS["costs"].tolist()
