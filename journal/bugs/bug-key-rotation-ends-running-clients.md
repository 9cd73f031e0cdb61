# The steps for key rotation ended running clients

Found by independent testing of operations.

**Symptom.** The old key was removed once its tokens had expired, as documented. At the next restart of their edge, a running
publisher and a running viewer ended with "the token's signature is invalid".

**Cause.** A publisher fails over with its expired token, and a viewer with a grant under its token's key. Removing the key revokes both.

**Why the relay is unchanged.** An operator removes a leaked key by the same steps. A client that started with a stolen token presents
exactly what a legitimate one does. So any credential that an edge moved to the new key, or derived from the cluster secret, would
outlive the revocation too, and its holder could renew it for ever. Only the issuer of tokens can tell the two apart.

**Fix.** Revocation stays. The steps now keep the old key until its clients have ended or have a new token.

A second look found no way out. Keeping a removed key for expired tokens only would let whoever has the key sign expired tokens, and
grants for viewers. Keeping it for the clients connected at the removal keeps the thief's too.
`tests/known_issues/operations/key_removal_ends_running_clients.py` shows what remains.
