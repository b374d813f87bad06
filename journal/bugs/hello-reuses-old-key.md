# A key that left a view over 1,024 joins ago could return

Found by the author (a model) of the first fix of [hello-reuses-key](hello-reuses-key.md). Fixed.

**Symptom.** A replica that was hostile before its first call announced a key that its group last saw over 1,024 joins ago, which
is two days of the default schedule. A view named it.

**Cause.** The replica chose its key, and the wormholes could remember only a bounded number of them.

**Fix.** The wormhole generates the key pair of each incarnation, and sends it as the first 64 bytes on the socket. A `Hello` with any other key is a
malformed call, so the slot is rebuilt. The list of used keys is gone. A wormhole could already forge every view, so it gains nothing from the private key.

| option | why not |
| --- | --- |
| Remember every key | The snapshot of 60 groups grows by 84 MB a year, and faster in a crash loop. |
| A Bloom filter | It fills, and then refuses correct keys. |
| The `Hello` signs its incarnation | An attacker has the private keys of the replicas that it owned. |

**Cost.** One key generation in the wormhole for each start, outside its event loop. The wormhole interface has version 3.

**Tests.** `JoinerKeyTest`, on real wormhole processes. All three cases fail without the check. `refusesKeyOfWhichNoWormholeHasARecord` is the one that no list can pass.
