# A gateway that is suspended before its write executes an expired command

**Status.** Open.

**Found by.** A review of the code (by a model); an independent tester (a model) then reproduced it.

**How it showed.** `strace` held the thread for 15 s at the entry of the command's `write`. The outstation got
the execute 5 s after its expiry.

**Cause.** The check and the write are two steps.

**Fix.** None is possible in the gateway. The last check precedes the write, and the process, its kernel or
the network can stop for any time after it. The frame that then arrives is the same as a timely one, so only
the outstation can refuse it, by the time tag of `--time-tagged-commands`. The same holds for the check of the
lease.

**Tried and failed.** On paper: a watchdog thread that closes the socket at the expiry stops with the process.
`TCP_USER_TIMEOUT` counts from the write. Neither recalls a frame that the network holds.

**Test.** Expected to fail: `GatewayCommandOrderTest.doesNotWriteCommandThatExpiresWhileProcessIsSuspended`.
