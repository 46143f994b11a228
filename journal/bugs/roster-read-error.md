# A read error or a broken link in `rosters/` hid versions for good

- **Found by** a model that read the code of the operator's tools. A model that tested those tools found the repaired version.
- **Symptom.** A dangling symbolic link hid every file. A file whose read had failed once was never read again. An earlier version that became readable after the start was listed, but its sessions answered 404, and excluded the member.
- **Cause.** One failed `stat` ended the scan, only a changed file was read again, and the engines start only in ascending order.
- **Fix.** Each failure is reported for its own file, and read errors are retried. The node restarts within its process when an earlier version that lists it appears.
- **Cost.** That restart.
- **Test.** `tests/alliance/test_roster_files.py`.
