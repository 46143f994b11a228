# A review of the operation features

A model that wrote none of them used them as a carrier and an organizer, on local clusters of 10 to 32 nodes, following the docs. The review is model-made.

## Faults

Each is fixed, and has a test that failed before, in `tests/files/test_markets.py` or `tests/node/test_{access_control,complete_periods}.py`.

| Input | What happened | Now |
|---|---|---|
| Origin `30303-1234` and destination `7001`, as a spreadsheet saves them | **Wrong lane.** The joined name was split again, into 30303 and `1234-7001` | Two columns are never split again |
| The lane `30303-1234` | **Wrong lane,** to 01234 | A ZIP+4 code is never split, and all splits must give the same markets, whether or not the catalog has their lanes |
| `Walmart DC 6012` | **Wrong lane,** to the ZIP code 06012 | A number after text is a ZIP code only if the text ends in a state with that first digit |
| `Monterrey, NL 64000` | **Wrong lane,** to Kansas City, although the table listed the town | The same |
| `Atlanta, GA > Dallas, TX > Chicago, IL 60601` | **Wrong lane.** Everything before the last ZIP code was one town | A town with a further stop matches nothing |
| The title `All amounts in CAD` in a USD session | **Wrong costs** | An error |
| A table whose ZIP code 00501 was saved as `501` | It became the prefix of Des Moines | An error, if other codes have lost zeros and that prefix's codes are in other markets |
| The locations `300-303` and `606xx`; markets named `Atlanta` for lanes with `ATL` | Accepted, but no row could match | Errors |
| `--currency UDS`; a catalog in euros with `--currency USD` | Accepted | Errors |
| The columns `origin zip` and `destination zip` | They needed two options | Recognized, with the country if both ends have one |
| A standing submission before `min_data_age_days` had passed | The alert `submission_failed`, for weeks | Only a warning with the date |
| A damaged file in `tokens/` | No token could be revoked | It is skipped |

The checks of an announcement run only on the organizer's node, so they change the validity of no signed session.

**Open.** A Mexican postal code has five digits too. Without its town, or a country column that is read, it matches as a ZIP code.

*Rejected:* letting a listed town precede the ZIP code. It repairs Monterrey only if the organizer has listed it, and a town can span two markets.
The cost of the chosen rule is that `München 80331` needs its town in the table, or the code in its own column.

## What held

- **The README's example and `make demo`** ran as written.
- **Tokens.** Every route of the OpenAPI document was called with a `metrics` and a `viewer` token, on a node with a result, a rejected standing file and a limited one, and with variants of `own_costs`, `own_lanes`, `filter` and `format`.
  No body or header had a cost or a customer, and neither had the log. A viewer does see how many lanes the member submitted, and that some cost was outside its range.
- **TLS** with a certificate of a private authority for another host name; a wrong or missing key is a clear error.
- **An encrypted backup** restored, and the input from before it still counted. A wrong key or a truncated file writes nothing. An encrypted file that is put in place of `store.db` is moved to `corrupt/`.
- **Schedules** with offsets and delays, also under `min_data_age_days`, which rejects a schedule whose next session would close too early.
- **With 4 of 10 nodes stopped,** `alliance status` named them and exited with 1, and a webhook got `submission_pending` and `delayed`.
- **Variants.** 62 ways to save an export and 51 to save a table of locations gave no wrong cost or lane.

## 41,000 ZIP codes

135 markets and 2,000 lanes. CPU time on a busy host, as the median of three runs. All 2,000 costs were right.

| Step | Seconds |
|---|---|
| Reading the table | 0.20 |
| Validating the announcement, on every node. The table adds 249 KB to it | 0.14 |
| An export of 20 rows | 0.06 |
| An export of 100,000 loads with ZIP and ZIP+4 codes; with the markets' names instead | 6.6; 3.2 |

## Not tried

A schedule or a waiting standing submission across a real change of date, the dashboard, and Prometheus.
