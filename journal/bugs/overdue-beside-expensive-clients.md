# Rebuilds are overdue beside expensive clients (open)

**Found by.** The developers (models), with `workloads/containment.toml`.

**How it shows.** Hostile replicas exhaust every host, and 3 clients send the most expensive requests that their limits allow. 1 to 4 rebuilds of correct
members miss their deadline of 5 s, and the longest took 8.4 s. Two later runs, on 32 cores that other work also saturated, had 1 among 121
rebuilds and 11 among 122, all in groups with such clients.

**Cause.** In the simulator: no rule slows clients for a joiner. A client's limit is a share of a whole core, whatever its replica gets, so 3 clients that send
updates of 60 KB saturate replicas that have 3% or 10% of a core. A joiner must fetch what they have stored and apply all that they send, at the
members' own speed. [An earlier entry](../expensive-clients.md) has the causes that were removed.

On the real cell, the clients' records and streams grow their group's state from 16 to about 170 MiB, within its limits. In the last run, at a load average of up to 215,
correct members' rebuilds took 1.7 to 3.9 s with up to 61 MiB, and 3.8 to 14.9 s with 80 to 171 MiB. The deadline is a third of the rebuild interval, whatever the state's
size and the spare CPU. No rule was found that delays these joiners wrongly.

**Tried.** A surcharge on each heavy request while the view has a joiner. These are the durations of one rebuild in the simulator, whose deadline is 5 s.
Beside ordinary clients it takes 1.1 s.

| surcharge | 3% of a core | 10% of a core |
| --- | --- | --- |
| none | over 17 s | 16.6 s |
| 64 times the price | over 14 s | 5.0 s, overdue |
| 2,000 times | 5.4 s | 5.6 s |

Even clients that are all but stopped leave the rebuild overdue, since their data from before its start takes that long. The surcharge was not kept: it
would also delay a correct client's large messages by seconds in every rebuild.

[A limit that follows the CPU that the replicas really get](../bulk-limit.md) did not change the simulated run. Its trace shows another cause: the clients' first 12 requests
outlast the fixed timeout of 25 ms, so the members make 28 proposals of them in one second. The replicas then fall seconds behind, while only 4 MB arrive before the
rebuild. What remains to try is a timeout and a hedge delay that grow with the bytes in flight and the length of a round.

Two runs of `containment.toml`, shortened to 45 s, had no overdue rebuild of a correct member. The full workload was not repeated.

**Test.** `ExpensiveClientScenarioTest.rebuildsInTimeBesideExpensiveClients` is expected to fail.
