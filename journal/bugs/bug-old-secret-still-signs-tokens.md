# After the documented change of the cluster secret, the old one still issued tokens

**Found by** independent testing of the operator's tools.

**Symptom.** `zephyr token` on a directory with only the old secret gave a token that the deployment accepted.

**Cause.** `zephyr init` writes the key that is derived from the secret as `token.key`, and lists that file, so the key outlives the secret. The procedure did not mention it.

**Fix.** The procedure now includes the rotation of that key. A random `token.key` was rejected: the guides promise that it is the default key, on which configurations without `auth.token_key_files` rely.

**Cost.** None.

**Tests.** None; only the guide has changed.
