# A short DTLS record ended a WebRTC session

**Found by** independent testing of the clients.

**Symptom.** One unauthenticated record of 15 bytes from the peer's address ended a WHEP session with "DTLS failed: unknown error".

**Cause.** OpenSSL 3.0 treats an encrypted record that is shorter than the cipher's overhead as fatal. RFC 6347, section 4.1.2.7, discards it.

**Fix.** `DtlsTransport` discards a datagram with such a record or a truncated one, and after the handshake one with another protocol version.
The plaintext messages of a handshake remain unauthenticated, as in all of DTLS 1.2. **Cost:** one pass over the record headers.

**Tests.** `DiscardsInvalidRecordsOfEverySize`, `DiscardsShortRecordsDuringHandshake`.
