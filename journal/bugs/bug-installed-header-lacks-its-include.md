# An installed header included one that is not installed

**Found by** independent reading of the packages.

**Symptom.** `wire/cell_codec.h` could not be compiled from the client package.

**Cause.** All headers of `wire` were installed, and this one is for relays.

**Fix.** It is not installed.

**Cost.** None.

**Tests.** `test_installed_headers_include_only_installed_ones`.
