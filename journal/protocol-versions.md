# Advertised protocol versions

## Problem

Each module guessed a peer's release from an absent field, a refusal or silence, and kept code for 0.2.0 and 0.3.0. No message had room for a version that
0.3.1 would pass on.

## Options

| Option | Result |
| --- | --- |
| A field in every hello | 0.3.1 takes all remaining bytes for the tag, and rejects it. |
| The format in the nonce's low bits, and the version in the answers to such a nonce | Chosen. 0.3.1 ends its nonces in binary 100 and accepts 000; 0.2.0 and 0.3.0 set bit 0 or 1, which identifies them without a further message. |
| The version in the boot id, or in spare bits of the cell mask, which 0.3.1 forwards | Exact, but a random boot id of 0.3.1 can look like a version, and 0.3.1 reads the mask. Not built. |
| A field in the node status | Chosen. 0.3.1 decodes and encodes each advertisement again, which drops the field. |

The status therefore gives a lower bound. A node keeps the highest version of each boot, and floods a copy with the same stamp but a higher version again.
Without that, the last upgrade would leave versions missing until each site's next advertisement, up to 30 s later.
