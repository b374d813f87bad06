# Under load, messages take over 200 ms within the fault bounds

**This bug is open.**

**Found by.** The developers (models), with the benchmark and the audit.

**How it shows.** The [full fleet](../../docs/fleet-performance.md) has 0.9% of its messages late ([where the time goes](../fleet-at-true-size.md)). With every group at 10 times its rate, or on hosts
with half the cores, thousands are late, commands included. One group at 58,000 messages/s has 0.4 to 1.1% late.

When a wormhole restarts under twice the usual load, messages are late as its replicas return. While large states are loaded, and after exclusions in `live-shard.toml`,
[rebuilds are overdue](../store-tuning.md). Neither has a test.

**Cause.** Mostly CPU: a host's replicas and its wormhole queue for cores, and a command waits in those queues as long as telemetry. Members ask clients to
[coalesce](../flow-control.md), which does not shorten a backlog that has committed.

In [an avalanche](../avalanche-fan-out.md), the slowest commands take 0.2 to 0.4 s, and alarms 2 s to reach the last of 30 followers. `WideAreaAvalancheTest.noCommandAndNoOtherGroupIsLate` is expected to fail, and the alarms have no test.

An application that is loaded again after each checkpoint also runs its first calls cold. With Jackson in a large jar, at 1,000 calls a second
on a shared machine, 13% took over 200 ms, and up to 2 s. That is the price of [equal step counts](step-count-loses-confirmed-writes.md).

**Tried and failed.** See [overload](../overload.md) and [storms](../storms.md). [Shards with shared rounds](../shared-rounds.md) halve the CPU, and still have late messages.
On one machine, most of the tail of `cell.toml` comes from [the shared disk](../disk-stalls.md).

**Test.** `DeadlineScenarioTest.tenfoldRateInEveryGroupMeetsTheDeadline` is expected to fail. Under the simulator's CPU model, 20 groups on one core
a host take up to 475 ms at 10 times their rate, and about 12 ms at their usual rate. It shows the queueing alone, not the other causes.
