"""`ConsentStore` derives an approval or a withdrawal whose own key is revoked or missing."""

import asyncio
import json

import pytest

from peermean.errors import ConflictError
from peermean.owner.consent import ConsentStore
from peermean.statistics.names import normalize_session_name
from peermean.statistics.spec import decode_spec
from peermean.storage.database import Database
from peermean.storage.store import Store

LANES = [{"lane": "A", "min": 0, "max": 100}]
SPECS = {
    period: decode_spec(json.dumps({"topic": "van", "period": period, "lanes": LANES}))
    for period in ("2026", "2027-01", "2027-02", "2027-03")
}
"""Each period is also the ID of its session."""


def run_with_store(directory, check_store):
    async def run_check():
        store = Store(Database(directory), on_corruption=pytest.fail)
        try:
            check_store(store)
        finally:
            await store.close()

    asyncio.run(run_check())


def test_period_format_stays_approved_while_a_later_submission_has_it(tmp_path):
    def check_store(store):
        consent = ConsentStore(store)
        for period in ("2026", "2027-01"):
            consent.approve_terms(period, SPECS[period])
        consent.record_withdrawal("2027-01", SPECS["2027-01"])
        with pytest.raises(ConflictError, match="format is not approved"):
            consent.check_period_format(SPECS["2027-03"], SPECS.get)
        for period in ("2027-01", "2027-02"):
            consent.approve_terms(period, SPECS[period])
        consent.record_withdrawal("2027-01", SPECS["2027-01"])
        consent.check_period_format(SPECS["2027-03"], SPECS.get)

    run_with_store(tmp_path, check_store)


def test_withdrawal_without_its_key_is_found_in_its_session(tmp_path):
    def check_store(store):
        consent = ConsentStore(store, {normalize_session_name("van", "2027-01"): "2027-01"}.get)
        with pytest.raises(ConflictError, match="you withdrew from session 2027-01"):
            consent.check_not_withdrawn(SPECS["2027-01"])
        consent.check_not_withdrawn(SPECS["2027-02"])

    run_with_store(tmp_path, check_store)
