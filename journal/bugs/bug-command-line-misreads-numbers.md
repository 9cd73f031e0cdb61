# `delete-recordings` misread its options

**Found by** independent testing of the operator's tools.

**Symptom.** `--all=false` deleted every broadcast, `--generation 010` deleted generation 8, and an empty value counted as 0.

**Cause.** The commands test only the presence of a flag, and CLI11 reads integers as C literals.

**Fix.** For all commands, a flag refuses another value, and an integer must be decimal.

**Cost.** Hexadecimal and empty values are errors.

**Tests.** `tests/e2e/test_command_line.py`.
