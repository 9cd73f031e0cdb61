# A WHEP session turned any signed token into a play grant

Found by independent testing of the clients and connectors.

**Symptom.** A viewer presented an expired token of another stream while anonymous play was on. After a reload had turned that off, its session gave it a renewable grant.

**Cause.** The session made its grant on request, from a credential that its admission had not verified, and `create_grant` checked only the signature.

**Fix.** The first grant is made at the admission, and only grants are renewed. `create_grant` also checks the scope, the stream and the audience.

**Cost.** A viewer that was admitted as anonymous needs a valid token for its next session.

**Test.** `IssuesGrantOnlyForCredentialThatAdmissionVerified`, `GrantNeedsCredentialOfItsScopeAndStream`.
