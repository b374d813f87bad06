# `upgrade` dropped an application's last confirmed writes

Found by an independent tester (a model), from both releases.

**How it showed.** An application depends on the replicas' security provider, as `Cipher.getInstance("AES/CBC/PKCS7Padding")` does, or on a property from
`GRIDCAST_REPLICA_JAVA_OPTIONS`. After a clean stop and `upgrade`, a counter with 20 confirmed increments read 0. The command exited with 0. The entries after the last
checkpoint were lost, up to 10 s of them.

**Cause.** `ReplayMain` did not call the release's `CryptoProvider.install`, and `Replay` built its command line without those options. The application threw in the replay,
which counts as a rejection. The replicas' results after the last checkpoint are not on disk, so nothing can be compared with them.

**Fix.** The replay installs the release's provider, and fails if the host can load it but the replay cannot. It takes its flags from `JvmProfile`, as a replica does.
The variable is the service's and the operator's shell rarely has it, so `ReleasedJavaOptions` reads the options from the command line that 0.2.0 left in `state/run`.
The jar of a 0.1.0 application gets its own class loader, as it had in a replica.

**Cost.** The replay of each group loads the native provider and runs its self-tests. An option that prints to standard output makes `upgrade` fail until it is left out.

**What still differs.** The JDK, if `upgrade` runs on another one than the service; the options, if `state/run` is gone and the variable is unset, which `upgrade` prints;
the environment of replicas that ran without the sandbox or under `replica_wrapper`; and the collector and compiler of large groups. The manual names the first three.

**Open: the missing options.** Without `state/run` and the variable, a service that had options looks like one that had none. A refusal was considered and not built:
it would stop the documented upgrade of a backup without `run` for every cell that never set the variable.

**Test.** `ReplayTest`. Its `refusesOrKeepsTheOptionsAfterTheRunDirectoryIsDeleted` is expected to fail. The other differences have no test.
