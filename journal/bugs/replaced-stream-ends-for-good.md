# A replaced stream could end a standard client for good

Found by an independent tester (a model). Fixed.

**Cause.** At the limit a new stream replaces the oldest, whose reconnection could get 429. An `EventSource` never reconnects after that status. Of 21 model clients, 5 ended.

**Fix.** A request with `Last-Event-ID` gets 200, `retry` and its own id, and the stream ends. Each stream begins with an id, so every replaced reader has one. A new client still gets 429, now with `Retry-After`.

**Rejected.** The empty stream for all clients would hide the limit from `curl` and from a first connection.

**Test.** `HttpConnectionsTest.resumingReaderAtTheStreamLimitIsToldToReconnect`.
