# `zephyr recover` under a strict umask kept the relay from starting

Found by independent testing of the operator procedures. With umask 077, the relay's user could not read the declaration.

**Cause.** The umask applied to the file's mode.

**Fix.** The command sets the mode explicitly.

**Test.** `test_declaration_is_readable_despite_a_strict_umask`.
