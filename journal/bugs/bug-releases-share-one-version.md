# Every release reported version 0.1.0

**Found by** independent testing of operations: neither `zephyr --version` nor dpkg showed which nodes had been upgraded.

**Cause.** Nothing tied the number in `CMakeLists.txt` to the changelog.

**Fix.** The version is that of the changelog's newest entry. The C library keeps its soname, since its interface has not changed, and
`find_package(zephyr 0.1)` still succeeds.

**Test.** `test_version_is_the_newest_of_the_changelog`.
