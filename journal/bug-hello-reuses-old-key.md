# A key that left a view over 1,024 joins ago can return

**This bug is open.** It is what the fix of [hello-reuses-key](bug-hello-reuses-key.md) leaves.

**Found by.** The author of that fix (a model).

**How it shows.** A replica that is hostile before its first call announces a key that its group last saw over 1,024 joins ago,
which is two days of the default schedule. A view names it. That replica already counts as a fault, and no other slot has the
key, so no client counts a replica twice.

**Cause.** `UsedKeys` is bounded.

| option | outcome |
| --- | --- |
| Remember every key | Rejected: the snapshot of 60 groups grows by 84 MB a year, and faster in a crash loop. |
| A Bloom filter | Rejected: it fills, and then refuses correct keys. |
| The `Hello` signs its incarnation | No fix: an attacker has the private keys of the replicas that it owned. |
| The wormhole generates each key | It would fix it. Not tried: it changes the start of every replica, and puts their private keys in the wormhole. |

**Test.** `JoinerKeyTest.remembersAKeyAfterAnyNumberOfJoins`, which is expected to fail.
