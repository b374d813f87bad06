# Key updates got a correct member excluded

Found by an independent tester (a model). Fixed.

A stranger's records kept one member from answering pings, so the other 6 accused it. The cause, the fix and the tests are those of
[key-updates-stall-replicas](key-updates-stall-replicas.md).
