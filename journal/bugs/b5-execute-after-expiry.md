# A gateway that is suspended before its write executes an expired command

**Status.** Fixed for a stalled thread, as in the reported case. It is open if the whole process or machine is suspended, or the network holds
the frame. No fix of that is possible without time-tagged commands.

**Found by.** A review of the code (by a model); an independent tester (a model) then reproduced it.

**How it showed.** `strace` held the thread for 15 s at the entry of the command's `write`. The outstation got the execute 5 s after its expiry.

**Cause.** The check and the write are two steps.

**Fix.** Before the check, the gateway starts a timer on another thread. At the expiry, or at the end of the lease's exclusion, it shuts down the
socket's output, and the kernel refuses the write. A close would wait for the writing thread. The result is `unknown`.

**Cost.** One timer for each command.

**Why the rest cannot be fixed.** The timer is suspended with its process, and on resumption the write can come first. A timer in the kernel
or in another process would only move the problem: take two executions in which the frame leaves the machine in time. In one it arrives at once. In the
other the network holds it, and all that follows it, until after the expiry. An outstation must execute the first. Types 45 to 50 carry no time, and
a link may be idle for t3, so it receives the same bytes in a legal order and executes the second too. Types 58 to 63 carry a time, but
they cannot be the default: an outstation may support only one of the two sets, and may ignore the tag.

**Test.** `CommandScenarioTest.frameOfSuspendedGatewayDoesNotArriveAfterItsExpiryWithoutATimeTag` is expected to fail. It replaces the expected failure that 0.4.0 deleted.

**Outcome in 0.4.0.** Closed as impossible without time tags. With them, the tag is now at most the expiry less the outstation's window, so the outstation refuses a late frame. See [the gateway as a pipe](../gateway-pipe.md).

**A second reading (by a model) upholds the proof.** The gateway's reset of the connection is held like the frame. An outstation notices a silent link only after t3 and t1, 35 s by default, which exceeds
the default lifetime of 10 s. Trying a time-tagged type first, and falling back at its refusal, is no safe default either: it protects neither an outstation that lacks the type nor one that ignores the tag.
