# Repeated SRT key messages made an edge refuse viewers

Found by independent testing of the clients and connectors.

**Symptom.** 5,000 key messages per second from one publisher saturated a worker.

**Cause.** Each ran PBKDF2, also for an unchanged salt.

**Fix.** The wrapping key is kept. libsrt keeps its salt when it changes keys; a new salt is accepted once in 10 s.

**Cost.** A caller that changes its salt more often has to repeat its message.

**Test.** `SrtDecryptorTest`.
