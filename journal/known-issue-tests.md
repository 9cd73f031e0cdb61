# Tests of open bugs

An open bug has a test that is expected to fail, so that its fix is noticed. [Guarantees](../docs/testing/development.md#tests-of-known-issues)
describes the mechanism.

A plain expected failure would also accept a broken harness. A script therefore counts only if it exits with 1 after its
`BUG:` line, and `expect_known_issue` covers only the one expectation that the bug breaks. Most scripts are not strict,
because real relays on a loaded machine can miss a trigger.

The former script `restart_applies_refused_cell` first showed two accepted publishers. Since the later fixes to the registrars, the refused cell
takes effect on every node instead, so the script also checks the cell's version.
