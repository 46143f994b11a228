# A rate per loaded mile counted as a flat amount

- **Found by** a model that retested [the meanings of files](guessed-file-meanings.md).
- **Symptoms.** With two cost columns, 1800 and `$0.45/loaded mi` were stored as 1800.45 without a report. Two rates per loaded mile were rejected despite `distance_column`, as was an amount `/trailer` or `per move`; 0.3.0 read those.
- **Cause.** The pattern for `/load` matched the start of `/loaded`, and lacked the other two units.
- **Fix.** The pattern excludes `loaded`, and includes both units.
- **Second fix.** Any unit that contained a flat one, such as `/truck mile` or `/truck/day`, still counted as flat, as in 0.3.0. Now each denominator must be a flat unit as a whole. Only a currency, `flat` or a remark with punctuation may follow it.
  A retest found the same mistake in headers, so the patterns of the known rates now admit a flat unit before theirs. Any other word after a flat unit, as in `per truck day`, may be a unit, so a part in that column that is under a twentieth of another needs `unit_rates=keep`.
  At first that applied to every column of the row, and a retest showed that `Rate per load in USD` rejected a small toll beside it. A further retest added underscores, and `distance_column`, which multiplied such a rate. A third added other whitespace.
  `RatePerTruckDay` was added as an amount until headers were [split into words](../value-meanings.md). A small toll under `per_load_fee` now needs the option.
- **Cost.** An added column that displays `/load net` needs `unit_rates=keep`, which the error names. A list of the words that may not follow would miss the next `/truck day`.
- **Tests.** `tests/files/test_file_meanings.py`.
