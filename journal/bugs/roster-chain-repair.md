# `roster install` could not replace a lost or damaged version

- **Found by** a model that tested the operator's tools.
- **Symptom.** It exited with 3 for a missing or truncated version below the newest, and the restarted node stayed `starting`.
- **Cause.** Installing needed an intact chain, and only appended to it.
- **Fix.** A version whose file is missing or invalid is written first, if its installed successor pins it. Its predecessor, if readable, must authorize it.
- **Follow-up.** A model that retested it changed one character of a signature, and added a second copy of a file. Both made `roster install` fail. A file that its predecessor does not authorize now counts as invalid, and equal copies as one.
- **Cost.** Up to three more roster verifications per installed file.
- **Test.** `test_install_repairs_a_version_below_the_newest` in `tests/alliance/test_member_commands.py`.
