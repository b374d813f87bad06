# One TLS record of key updates blocked an ordering thread

Found by an independent tester (a model). Fixed.

**Symptom.** A peer without a credential sent records of 3,276 KeyUpdate messages each, 400 KiB/s to each of 4 replicas. The group was
unavailable, and 397 of 400 messages were late.

**Cause.** `TlsLink` limited records without data, but `SSLEngine.unwrap` derives new keys for every message of a record in one call, on the links' thread.

**Fix.** The engine looks up algorithms for each message: 14 for a key update on JDK 17, and 20 on JDK 25. `LookupLimiter` is a security provider without algorithms, at
the first position, that fails the lookups beyond a limit for one `unwrap`. That also covers session tickets, and key updates behind a handshake's last message.
A link that is not authorized may send one record without data, in place of 8 a second.

| option | why not |
| --- | --- |
| Close a link after a slow record | Links are free, and each would cost 100 ms. |
| Look at the record's type first | TLS 1.3 encrypts it, and the engine exports no traffic key. |
| A small maximum fragment length | It leaves 100 messages a record, and slows every large frame. |
| Remove the engine's consumer by reflection | Every client program would need `--add-opens`. |

The fix depends on the engine making those lookups, which the tests check on the JDK that runs them. A client program that puts another provider of AES-GCM first
loses the limit for its own links.

**Tests.** `TransportLimitsTest.closesLinkOnlyIfOneRecordHoldsManyKeyUpdates` and `closesUnauthorizedLinkAtItsSecondKeyUpdate`; both failed before.

**Cost.** Two thread-local writes for each received record.
