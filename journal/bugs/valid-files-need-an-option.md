# Some valid files that 0.3.0 read need an option (open)

- **Found by** a model that retested [the meanings of files](guessed-file-meanings.md).
- **Symptoms and causes.** Each error names an option.
  - With `load_column`, a fee, payment or opening balance without a load number, dated outside the range, counts as a charge of the load above it.
  - `Steel` or `Container` under `Load` counts as a load's ID, so a cost that is merged over two lanes is rejected.
  - An added cost column that displays an unknown flat unit, such as `/swap body`, counts as a rate.
- **Why it is open.** Accepting such cells stored wrong costs before: a load without its later surcharge, load `A` counted twice, and `75/stop` added as an amount. Only the meaning of a word distinguishes the cases:
  with `Floater` for the fee, `ABC` for `Steel`, or `/day` for `/swap body`, the same cells need the opposite answer. That includes accepting an unknown unit on only the largest term.
- **Cost.** Such a file needs the option that its error names.
- **Tests.** `tests/open_bugs/test_rejected_files.py`.
