"""A file that is valid under two readings is an error until an option selects one."""

import pytest

from peermean.errors import InvalidInputError
from tests.files.support import read_costs

FILES = {
    # The text, the option in its error, the answer, and the cost of SEA-PDX with it.
    "matrix of miles": (
        "Origin,PDX,SLC\nSEA,174,\nDEN,,520\n",
        "'cost=count'",
        {"value_meaning": "cost=count"},
        174,
    ),
    "numeric status": (
        "lane,sc,cost\nSEA-PDX,40,1800\nSEA-PDX,99,2600\n",
        "'sc:NUMBER=skip'",
        {"value_meaning": ("sc:99=skip", "sc:40=count")},
        1800,
    ),
    "status of a whole lane": (
        "lane,Ergebnis,cost\nSEA-PDX,Abgesagt,2600\nDEN-SLC,Gefahren,900\n",
        "'ergebnis:Abgesagt=MEANING'",
        {"value_meaning": ("Abgesagt=skip", "Gefahren=count")},
        None,
    ),
    "second table": (
        "origin,destination,cost,hub,yard,total\nSEA,PDX,700,DEN,SLC,810\n",
        "set origin_column",
        {"origin_column": "origin", "destination_column": "destination"},
        700,
    ),
}


@pytest.mark.parametrize("name", FILES)
def test_second_meaning_is_an_error_until_an_option_decides(name):
    text, option, answer, expected = FILES[name]
    with pytest.raises(InvalidInputError, match=option):
        read_costs(text, duplicates="mean")
    assert read_costs(text, duplicates="mean", **answer).get("SEA-PDX") == expected
