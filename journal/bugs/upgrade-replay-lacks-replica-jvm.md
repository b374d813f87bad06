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

**What still differed in 0.3.0.** The JDK, if `upgrade` runs on another one than the service; the options, if `state/run` is gone and the variable is unset, which `upgrade` prints;
the environment of replicas that ran without the sandbox or under `replica_wrapper`; and the collector and compiler of large groups. The manual names the first three.

**Left open in 0.3.0: the missing options.** Without `state/run` and the variable, a service that had options looks like one that had none. A refusal was considered and not built:
it would stop the documented upgrade of a backup without `run` for every cell that never set the variable.

## The second fix

"Nothing can be compared" was wrong. The disks hold more than the last checkpoint.

| evidence | use |
| --- | --- |
| The previous checkpoint, and the entries and batches since then. Members keep them for joiners. | A control replay starts there, and must reach the root that a quorum committed. The root covers rows, events and stored replies. |
| A checkpoint that a replica wrote, and that the stop kept from being committed | No file names its root. But a tree's first row holds the digest of the applied entries, so `UncommittedCheckpoints` finds the nodes on the path to that row, and compares those of the same position. |
| The replicas' command line, and the path and size of the JDK's `lib/modules` in the cache's stamp | The replay runs on that JDK, not on the upgrade's own. |
| The two replays' final roots | They differ for an application that is not deterministic. One JVM is warm and the other cold, so their identity hashes differ too. |
| The `diverged` mark in the cell log | A refusal. The upgrade used to pick one result, and drop the alarm. |
| The other hosts' results | Unchanged: hosts with different states halt with `fork`. The copies are taken before any host converts, so there is nothing to compare earlier. |

The refusal that was rejected above is now narrow enough. It needs an operator's application, a message after the last checkpoint, and a JVM that is neither
recorded nor stated. And it has a remedy that always works: a restart of the old release without clients takes a checkpoint that covers every message.

That remedy had a gap. Each host checks its own disk, so the fourth may refuse after three have converted, and the old release needs five logs.
`upgrade --undo` closes it, from the files that the upgrade archives anyway.

The replay first wrote into `state.dat`, as the conversion does. On paper that failed twice: it frees the older checkpoints, which are the evidence,
and a refused replay leaves its own nodes, which a repetition would take for a replica's. So it now writes to a scratch file.

**What cannot be detected.** Two runs of the old release that differ only in a result after the last written checkpoint leave equal disks.

**Tests.** `ReplayTest`, `ReleasedJvmTest`, and `ReleasedLogTest.replayReachesTheRootThatTheReleaseCommitted` for all three releases.

## The third fix: a safe default

Since no check can detect that case, the default must not depend on one. The upgrade now refuses to replay any message of an operator's application, unless it gets `--accept-replay`.
A restart of the old release without clients leaves nothing to replay, also after a power failure. The bundled grid application reads nothing of its host, and is replayed as before.

A scan of the jar for calls such as `System.getenv` would refuse less often. It was rejected as unsound: the JDK reads the time zone, the locale and files on the application's behalf.

**Cost.** One restart of the old release, or one option. `dev` has no such option, so a directory with messages to replay needs one `upgrade --accept-replay`.

**Tests.** `ReplayTest.refusesToReplayAnOperatorsApplicationByDefault`, which failed before, and `ApplicationUpgradeIT`.
