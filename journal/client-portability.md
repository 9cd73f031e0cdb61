# A client library that a phone can link

**Problem.** `zephyr::client` linked all of `base` and `wire`: ipsec-mb, which exists only for x86, and ISA-L, spdlog, toml++ and
every schema of the relay. Following the includes of `src/client` showed that it uses 7 source files of `base`, 3 of `wire` and 2
schemas.

## The split

The files stay where they are, and each module's `CMakeLists.txt` builds its client part first. Moving them would have changed the
include paths of released programs. A client part that uses a server symbol fails to link, since the shared object is linked with
`--no-undefined`; a test also checks its `NEEDED` entries.

The one shared function with a server dependency was the CRC32C of segments:

| Option | Verdict |
| --- | --- |
| Keep ISA-L, which Debian has for arm64 | A storage library with assembly, for one function. |
| `absl::crc32c` | Newer than Debian 12's Abseil. |
| Boost.CRC everywhere | A table lookup per byte on the relay's storage path. |
| Boost.CRC in the archive, and an ISA-L object file that overrides it in programs that link `zephyr_wire` | Chosen. |

## The C interface

| Option | Verdict |
| --- | --- |
| The application polls a descriptor and calls a step function | Every binding needs its own event loop, and encoder threads still need a queue. |
| One thread per client; each function posts to it | Chosen. Calls from a callback are deferred, so the C++ rule that a callback must not call its object cannot be broken. |

Destruction has two steps. The callbacks are cleared synchronously on the client's thread, and the object is deleted by a later
task, since it may be on the call stack. The handles share the thread, which detaches if a callback destroys the last one.

## The sysroot

`dpkg --add-architecture arm64` changes the machine, and `-dev` packages of two architectures must have equal versions.
`mmdebstrap --variant=extract` unpacks the arm64 packages under `build/` in 12 s and runs no script. The first cross build needed no
change to any source file.
