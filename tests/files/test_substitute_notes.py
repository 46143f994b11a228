"""A workbook that release 0.5.0 exported still verifies, although its note on substitutes has changed."""

from peermean.files.reports import results

DOCUMENT = {
    "id": "a",
    "topic": "t",
    "period": "p",
    "counted": ["m"],
    "excluded": {},
    "lanes": [{"lane": "A", "count": 0, "price": None, "withheld_reason": "too_few_contributors"}],
    "protections": {"mode": "protected", "substitute_prices": {"A": 1800.0}},
}


def test_workbook_with_the_released_note_verifies(monkeypatch):
    with monkeypatch.context() as patch:
        note = "Withheld lanes entered the constraints at their last or default price"
        patch.setattr(results, "_SUBSTITUTES_DESCRIPTION", note)
        workbook = results.export_result(DOCUMENT, "xlsx")
    assert results.is_export_of(workbook, DOCUMENT)
    changed = DOCUMENT | {"protections": {"mode": "protected", "substitute_prices": {"A": 1700.0}}}
    assert not results.is_export_of(workbook, changed)
