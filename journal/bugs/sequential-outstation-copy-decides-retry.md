# A copied confirmation decides a retry

**Found by.** An independent tester (a model), on a `gridcast dev` cell.

**How it shows.** After a backlog, an outstation that takes 8 s for each command repeated a confirmation and refused the next retry. The gateway reported `succeeded`.

**Cause, by reading.** `CommandExchange.handleResponse` computes `repeatDeadlineNanos` from `sendNanos`, not from the restarted timeout.

**Fix and test.** Neither exists, for lack of time.

**Outcome in 0.4.0.** Fixed, unless `--confirmations single` is declared falsely. A confirmation that may be a copy gives `unknown`. See [the gateway as a pipe](../gateway-pipe.md).
