# A row's charge word hid its unit

**Found by** a model that tested clients.

**Symptom.** A flat toll of 12 was multiplied by 300 miles, and fuel per mile was not. The equipment `Flat` kept a rate per mile unmultiplied.

**Cause.** One field held both the unit and the kind of charge, and the first match won.

**Fix.** `ChargeMarks` holds them apart. A row that contradicts its column's unit, and an unmarked surcharge above every rate, are errors.

**Cost.** `Flat` as equipment in a column of rates is refused.

**Tests.** `tests/files/test_units_and_totals.py`.
