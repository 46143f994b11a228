# An error called a cost the sum of other rows, although only its volume was

- **Found by** a model that tested the clients.
- **Symptom.** Three rows of 1800 with volumes 1, 1 and 2 gave "1800 is the sum of 2 adjacent rows".
- **Cause.** The message always named the cost.
- **Fix.** It names the value that is the sum.
- **Cost.** None.
- **Test.** `tests/files/test_ordinary_files.py`.
