# One handshake with a nested certificate ended a replica or a client

Found by an independent tester (a model). Fixed.

**Symptom.** On JDK 17.0.15, a certificate of 8,000 nested sequences overflowed the handshake thread's stack. 45 connections ended 45 replicas.

**Cause.** `Handshake` checked its limit of 4,096 bytes after the engine had parsed up to 68 KB, and caught only `RuntimeException`.

**Fix.** Each record is counted before the engine sees it, and a `StackOverflowError` fails only that handshake.

**Test.** `TransportLimitsTest.parsesNoHandshakeRecordAboveTheByteLimit`, which failed before on every JDK.
