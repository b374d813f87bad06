# Repeated commands delayed or expired the next ones

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** Of 16 repeated set points to an outstation without terminations, all were `unknown` or `expired`, and a trip behind them expired. A second
refusal of an interlocked command delayed another breaker's trip by 5 s (repeated-refusal-delays-trip). Neither needed a fault.

**Cause.** Since a fix of [b12-copy-of-confirmation](b12-copy-of-confirmation.md), a possible copy held the queue until the next command had lost half
of its lifetime.

**Fix.** While a command is queued, a possible copy is accepted after 0.1 s without a contradiction.

**Cost.** That widens b12-copy-of-confirmation, which needs an outstation that sends copies.

**Test.** `GatewayConfirmationTest.possibleCopyDoesNotDelayNextCommand`.
