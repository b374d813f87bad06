# A training run exited with code 1 on an overloaded machine (fixed)

**Found by.** A tester (a model), once. Seven running hosts on one machine, at a load average of 60 to 100, prepared an image with a verified jar at once, and two refused it.
That was with the [LSM switch](../lsm-switch-postponed.md). None of 14 runs without it failed, nor any of 56 repeats without a running host.

**Cause.** Unknown at first, since the host's retry had deleted the log. A failed run's log is now kept beside the cache. A collision of ports was the first guess, but each run has its own network namespace.

It recurred in `ProductionCellIT`. The sandbox allowed 256 threads for each user, as for one replica, but a training run holds 5 replicas and their workers.

| case | threads | evidence |
| --- | --- | --- |
| one version of a verified jar | 173 | 48 runs passed |
| two runs that drew the same of 1,024 random users, in 2% of the cases among 7 | over 256 | Forcing one user failed three of three runs. It fits the first report, whose log is lost. |
| two versions of the jar | over 256 | the log of `ProductionCellIT`, which failed three times in a row |

The shared user was the first guess for that test too, and fixing it alone did not help.

**Fix.** A training run gets the threads of 5 replicas, and each sandboxed command reserves its user with a file lock. `ProductionCellIT` and `SandboxTest` check them.
