# A `reimage_command` under `timeout` outlived its wormhole

**Found by.** An independent tester (a model), on real processes.

**How it showed.** After SIGKILL to the wormhole, the first hook still ran when a second one had finished.

**Cause.** `timeout` moves itself into a new process group, and the wrapper signalled only its own.

**Fix.** The wrapper starts the command with `exec`, and also kills that process and the group that it leads. A script's child in yet another group still survived.

**Second fix.** The wrapper leads a session, which a child leaves only with `setsid`. Linux cannot signal a session, so the wrapper scans `/proc` and kills its members
until a scan finds no new one. `pkill --session` would have added a dependency on procps, and a PID namespace would kill the daemon that a finished hook has started.

**Cost.** The first word of the command must be a program, not a shell builtin.

**Test.** `HostConfiguratorTest.killsReimageCommandUnderTimeoutWithTheLauncher` and `killsTimeoutInsideReimageScriptWithTheLauncher`.
