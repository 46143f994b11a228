# An organizer's own costs were published as attributes

**Found by** a model that tested files, and one that tested clients.

**Symptom.** `Our cost per` over `Mi` reached every member as a distance, and `$412.75` under `Equipment` as equipment.

**Cause.** Default attributes were selected by the header's last row alone.

**Fix.** A default attribute with text above it, a currency, or numeric equipment is an error until `attributes` names the columns to publish. A bare
`Mi` over plain numbers has the cells of a distance, and is published.

**Cost.** Such catalogs need `attributes`.

**Tests.** `tests/files/test_catalog_checks.py`.
