# Reloads and key files

## Reloads

SIGHUP logged success whatever it had ignored. Comparing the fields of `RelayConfig` would repeat the
fault with the next key, since someone must remember to add its comparison. The relay compares the
flattened TOML documents instead. A changed key needs a restart unless it is on the list of reloadable
ones, so forgetting a key yields a cautious message, not silence. The cost: writing a default out
explicitly is reported as a change.

Three changes are invisible in the document, and are handled too: the content of a named file, a key
that `--set` overrides, and the default of `backbone.listen`, which follows the topology.

Applying the admin token opened a new hole. A file that moves the admin API to loopback and drops the
token is valid, but the listener stays public until a restart. That reload is refused.

## Key files

0.2.0 took a file's whole content as the key, apart from surrounding white space.

| Option | Consequence |
| --- | --- |
| Ignore decoration everywhere | A cluster whose secret has a byte order mark splits during its upgrade, and issued tokens fail. |
| Refuse it everywhere | No key ever changes, but a token key saved in Notepad stops a relay. |
| Keep the old reading for data directories of 0.2.0 | A new node and the command-line tools read the same file differently from the upgraded nodes. |
| By kind of key (chosen) | The cluster secret, on which nodes must agree, is refused with a command that preserves it. Token keys verify in both readings. The others ignore the decoration and warn. |

Binary keys must not be parsed as text: one in 256 starts with `#`. Content counts as text only if it is
UTF-8 without control characters, or has a line that starts with 32 printable characters. 20,000 seeded
random keys, 16,000 of them with a misleading prefix, are read as 0.2.0 read them.

## TOML variants

86 variants of a relay, a topology and a scenario file (line ends, byte order marks, spacing, case,
numbers as text) gave no crash and no silent misreading. The rejected ones break the TOML specification
or a key's range, and their errors name the line and the cause. A region in another case gives a warning.
