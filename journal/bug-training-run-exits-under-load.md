# A training run exited with code 1 on an overloaded machine (fixed)

**Found by.** A tester (a model), once. Seven running hosts on one machine, at a load average of 60 to 100, prepared an image with a verified jar at once, and two refused it.
That was with the [LSM switch](lsm-switch-postponed.md). None of 14 runs without it failed, nor any of 56 repeats without a running host.

**Cause.** Unknown at first, since the host's retry had deleted the log. A failed run's log is now kept beside the cache. A collision of ports was the first guess, but each run has its own network namespace.

It recurred once in `ProductionCellIT`, and not in 48 further runs. A run with a verified jar has 173 threads, the sandbox allows 256 for each user, and each run drew one of 1,024 users at random.
Among 7 runs, two draw the same one in 2% of the cases, and both then lack threads. Forcing one user on three runs gave the same message. Neither original log survived to confirm it.

**Fix.** Each sandboxed command reserves its user with a file lock. `SandboxTest` checks that concurrent commands have distinct users.
