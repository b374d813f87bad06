# Key updates blocked a client's I/O thread

Found by an independent tester (a model). Fixed.

Two members sent each client 8 such records every 1.5 s, and 301 of 400 messages were late. Clients use the same `TlsLink`, so the cause, the fix and the tests are those of
[key-updates-stall-replicas](key-updates-stall-replicas.md). The client now closes the link at the first such record.
