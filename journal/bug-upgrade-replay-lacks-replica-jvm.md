# `upgrade` can drop an application's last confirmed writes

**Open, with no test and no attempt.** Found by an independent tester (a model), from both releases.

**How it shows.** An application depends on the replicas' security provider, as `Cipher.getInstance("AES/CBC/PKCS7Padding")` does, or on a property from
`GRIDCAST_REPLICA_JAVA_OPTIONS`. After a clean stop and `upgrade`, a counter with 20 confirmed increments reads 0. The command exits with 0. The entries after the last
checkpoint are lost, up to 10 s of them.

**Cause.** `ReplayMain` does not call the release's `CryptoProvider.install`, and `Replay` builds its command line without those options. The application throws in the replay,
which counts as a rejection, and nothing compares that with the replicas' results.

**Proposed fix.** Install the release's provider in `ReplayMain`, whose sandbox must then load its native library, and pass the options in `Replay`.
