"""A standing submission follows the terms that its owner approved under release 0.2.0."""

import asyncio
import json

import pytest

from peermean.errors import ConflictError
from peermean.owner.consent import ConsentStore
from peermean.statistics.spec import decode_spec
from peermean.storage.database import Database
from peermean.storage.store import Store

TOPIC_PREFIX = "node/approved-terms/7eb62184a58b63a959b4b7871c351b83/"
DOCUMENT = {"topic": "van", "period": "2", "lanes": [{"lane": "A", "min": 0, "max": 100}]}


@pytest.mark.parametrize(
    ("fields", "released_digest"),
    [
        ({}, "a10a881a7284eca7fba37df2c18914c5"),
        ({"grace_seconds": 0}, "42667f16033c582490e269d3cb5fa899"),
        ({"grace_seconds": 1.2}, "ad0e1c6cdabbaf6960f5c2a013c5a048"),
    ],
)
def test_released_approval_covers_the_same_document_and_no_other(tmp_path, fields, released_digest):
    spec = decode_spec(json.dumps(DOCUMENT | fields))
    other_spec = decode_spec(json.dumps(DOCUMENT | fields | {"decimals": 3}))

    async def check_approval():
        store = Store(Database(tmp_path), on_corruption=pytest.fail)
        store.write(TOPIC_PREFIX + released_digest, b"1")
        with pytest.raises(ConflictError, match="not approved"):
            ConsentStore(store).select_approved_terms("other", {"other": other_spec, "": spec}.get)
        assert ConsentStore(store).select_approved_terms("same", {"same": spec, "": other_spec}.get) is spec
        await store.close()

    asyncio.run(check_approval())
