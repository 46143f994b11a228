"""The outcome formats that `Plan` implements. In this package, `is_legacy` selects the earlier one."""

LEGACY_FORMAT_VERSION = 3
FORMAT_VERSION = 4
