"""The stated limits of the reader: a file that is valid as it stands is read as it stands.

Each pair differs in the evidence for its other meaning. journal/value-meanings.md says why none is refused.
"""

import pytest

from peermean.errors import InvalidInputError
from tests.files.support import read_costs

FILES = {
    # The template, a value without and one with evidence, and the cost of SEA-PDX without it.
    "decimal comma": ("lane,cost,{}\nSEA-PDX,1873,25\nDEN-SLC,1450,50\n", "volume", "miles", 1873),
    "matrix of miles": ("{}\nOrigin,PDX,SLC\nSEA,174,\nDEN,,520\n", "", "Miles", 174),
    "numeric status": ("lane,{},cost\nSEA-PDX,40,1800\nSEA-PDX,99,2600\n", "sc", "status", 2200),
    "phrase in a note": ("lane,notes,cost\nSEA-PDX,,1800\nSEA-PDX,{},2600\n", "scrubbed", "voided", 2200),
    "status of a whole lane": (
        "lane,{},cost\nSEA-PDX,Abgesagt,2600\nDEN-SLC,Gefahren,900\n",
        "Ergebnis",
        "Status",
        2600,
    ),
    "second table": ("origin,destination,cost,hub,yard,{}\nSEA,PDX,700,DEN,SLC,810\n", "total", "pay", 700),
    "repeated total": ("load,lane,cost\n{0},SEA-PDX,1800\n{0},SEA-PDX,1800\n,SEA-PDX,2100\n", "", "71", 1900),
}


@pytest.mark.parametrize("name", FILES)
def test_second_meaning_is_an_error_only_with_evidence(name):
    template, neutral_value, evidence, expected = FILES[name]
    assert read_costs(template.format(neutral_value), duplicates="mean")["SEA-PDX"] == expected
    with pytest.raises(InvalidInputError):
        read_costs(template.format(evidence), duplicates="mean")
