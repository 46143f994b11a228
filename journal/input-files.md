# Reading members' spreadsheets

A misread cost is worse than a rejected file: once masked, nobody can see it again. So the reader guesses nothing that the
file does not prove.

## Ambiguous numbers

`1.234` and `1,234` each have two readings.

| Option | Outcome |
|---|---|
| Take the convention from the delimiter | Not used: decimal commas also occur, quoted, in comma-separated files |
| Take the reading that lies in the lane's range | Not used: a price in the wrong unit would be accepted as 1,000 times itself |
| Infer from the same column | It rejected 4 of 112 generated variants that a person reads without doubt: the volume `1,200` beside the cost `1,873.25` |
| Infer from all value columns, else ask for `decimal_separator` | Chosen |

The 112 variants are one CSV and one xlsx sample, each changed in one way. 61 give the sample's values. 4 differ as
intended (an emptied cell, no rows). 47 are rejected with the cause: changed lane names, `NaN` and other text as a cost,
full-width digits, a totals, units or stray row, a missing column, an empty file. None is misread.

Two public data sets (Table 5 of the US Department of Transportation's Consumer Airfare Report, and the freight rates of the Supply Chain Logistics
Problem Dataset by T. Kalganova and I. Dzalbs, Brunel University London) load for each of their 37 and 9 carriers, and every lane
equals an independent computation with fractions.

Those counts are of the first release. With the rules below, 183 variants of three samples (rates as CSV and xlsx, and a load export) give
125 unchanged results, 4 that differ as intended (a cost emptied or set to `n/a`), and 54 rejections with the cause. None is misread. The run
found three faults of the new rules: `**SEA-PDX**` was skipped as a footnote, a date saved as a day number was rejected, and so was a row of dashes under the header.

## Silent misreads

The first release had no misread among the variants and still misread five kinds of real export. Each variant changes one cell or one
convention; these files are wrong in how cells relate.

| Fault | Cause | Rule now |
|---|---|---|
| A second filter replaced the first | Flags and query parameters were read as a dictionary | They are read as pairs. Filters combine, and any other repeated option is an error |
| Merged cells dropped lanes | The covered cells are empty, which means "not served" | The value is repeated. A merged volume is refused, because it may be per row or in total |
| USD and CAD were averaged | Only the cost's text was checked | Its format and the row's currency column count too |
| Subtotals were averaged in | They repeat the lane | See below |
| `CHI-ATL,1,873.25,` was 1.00 | Extra empty fields were allowed, for exporters that end rows with a delimiter | They are allowed if all rows have them and one row shows no split number, or if the last column is in use and intact |

A label alone cannot identify a total: Total is also the name of an oil company and the first word of a freight broker. Arithmetic alone cannot either,
because 700, 700 and 1,400 are plausible loads. So a row with a catalog lane needs two signs (a label or extra empty cells, and the sum), except for
`Subtotal`. A label that the amounts contradict is an error. The first version let any row with an empty cell end a run of rows, so
an optional column broke the sum under a real `Total`; labelled rows are now confirmed first.

Undetected until [a later change](file-layouts.md): a split number in a file whose rows all have the header's length, under a numeric next column. `950,716` is a valid cost and distance.
The first release's policy of skipping nothing had a cost too, since every footer was an error. Skipping is safe only because every submission now lists what it skipped.

## Encodings

Decoding is one call to charset-normalizer, restricted to the three encodings that Excel writes. On 3,452 small generated files:

| Parameters | Wrong or refused |
|---|---|
| Defaults | 89 |
| No limit on the "mess" score | 75, all UTF-8 taken for Windows-1252 (`€` as `â‚¬`) |
| Also a sample of one character, so that the first encoding that decodes wins | 0; chosen |

A first trial of 276 files, each with one repeated word, had passed the second row; an existing test with a euro amount caught it.
Windows-1250 is not a candidate, because no byte pattern tells its `Ł` from the `£` of Windows-1252.

## Outliers

Seven loads of 1,400 and one of 14,000 gave 2,975. A warning would leave that result wrong, and dropping rows unasked would alter honest data,
so the question was which rule can reject a file. Rows that each rule hits, on lanes with three or more rows:

| Rule, as a ratio to the lane's median | Airfares, 37 carriers | Freight `minimum cost`, 9 carriers | Freight `rate` |
|---|---|---|---|
| Beyond 3 | 3 | 191 | 170 |
| Beyond 5 | 0 | 53 | 53 |
| Beyond 8 | 0 | 30 | 11 |
| Beyond 5, rare, and 3 times beyond the nearest ordinary row | 0 | 2 | 11 |
| Beyond 5, rare, and all other rows within 2 | 0 | 0 | 0 |

The freight data is a rate card with weight brackets, so its spread is real, and no ratio alone separates it from a typo. The last rule rejects the file,
and the first is reported. The trials used the usual median; the reader uses the lower one, so that it is always a row's cost. A typo on a widely spread lane is only reported.

## Saved options

Applying a topic's last options blindly has one dangerous case: they select last month. A saved `sheet=Jan`, `Month=Jan` or date range would
read old rows from a cumulative workbook without any error. So those are not carried over, unless the range was the session's period.
Saved options also must not change how a filled template is read, or a program that relies on the defaults would break after one manual upload.

## Workbooks

openpyxl's read-only worksheets return the same value for an empty cell and for a formula without a stored result, and they hide merged ranges.
The first release opened each workbook twice to tell formulas apart. The reader now drives the parser underneath once, and scans for merged ranges
with expat: 75 to 122 ms for 2,000 rows instead of 155 to 203 ms. The price is a few private names, so openpyxl is pinned to 3.1.

## Uploads that exhaust a node

A 223 KB workbook with 30 million style records killed a node, and a 12 KB one took 46 s and 867 MB. The limit on uncompressed bytes missed both:
`<xf/>` is 5 bytes and becomes an object of hundreds.

| Measure | Gain alone |
|---|---|
| Count XML elements before parsing | Both workbooks are refused in 0.5 s, nearly all of it the start of the worker |
| A worker process with limits on address space and time | Covers what counting misses. One row of 9 million unknown elements (40 KB) passes the counts, and ends at 512 MiB after 9 to 11 s, while the node answers within 15 ms |
| Stream rows, and keep one compact record for each row that counts | A CSV of 650,000 loads (10.6 MB): 211 MB and 4.7 s instead of 430 MB and 9.8 s. Skipped and filtered rows take no memory |

Limits alone would need a rule for every part that openpyxl parses, and a thread can be neither bounded nor killed. So every workbook goes to the worker, even a small one,
at 0.3 to 0.5 s each. Small text files do not, because their size bounds their cost. The largest text that the limits admit (1,040,000 rows with volumes on one lane, 33 MB) peaks at 507 MB.

## Speed

Best of 10 to 200 repeats, in three alternating runs on a busy AMD EPYC host:

| 2,000 rows | First release | Now |
|---|---|---|
| `files/plain.py`: one regular expression over the file, then whole columns in numpy | 1.0 to 1.2 ms | 0.6 to 1.2 ms; the same algorithm |
| General reader, plain numbers | 14 ms | 15 to 26 ms |
| General reader, decimal commas | 23 to 30 ms | 25 to 45 ms |

The checks above make the general reader up to twice as slow, and its profile is flat. Its time would be a large part of a node's CPU time for a whole
session, and machine-written files are the ones that come in bursts. So they get the fast path, which also takes a byte order mark. It only accepts or declines,
which leaves every error message in one place, and a test compares both readers on 6,000 mutated files.
