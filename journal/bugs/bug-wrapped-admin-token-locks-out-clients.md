# A reload accepted an admin token that no request could carry

**Found by** independent testing of the operator's tools.

**Symptom.** With a token from `openssl rand -base64 64`, every command got 400.

**Cause.** The token kept its line break, which is invalid in a header.

**Fix.** The relay and the commands join the lines, and refuse a token with other control characters.

**Cost.** A relay with such a token does not start.

**Tests.** `SecretFileTest.AdminTokenFitsAnHttpHeader`.
