# A training run exited with code 1 on an overloaded machine (unexplained)

**Found by.** A tester (a model), once. Seven running hosts on one machine, at a load average of 60 to 100, prepared an image with a verified jar at once, and two refused it.
That was with the [LSM switch](lsm-switch-postponed.md). None of 14 runs without it failed, nor any of 56 repeats without a running host.

**Cause.** Unknown, since the host's retry had deleted the log. A failed run's log is now kept beside the cache. A collision of ports was the first guess, but each run has its own network namespace.
