# A cell of shards on separate machines

## Questions

On one machine of 32 cores, the 7 hosts share one disk, which takes 17,000 writes a second, and their 35 replicas compete with the clients for cores.
Slow messages there wait for that disk and for cores, so those runs cannot answer these questions:

1. What is the p99 of `cell.toml` with a disk for each host, and is any message late?
2. Do 100 groups fit on 7 hosts of 8 cores? That decides between 21 and 35 hosts for the fleet.
3. Is a message late when a host fails at twice the rate, when the coordinator really loses power, or when a site is cut off?

The smallest set of machines that answers them is one cell: 7 hosts of 8 cores, and 4 generators of 4 cores.

## First runs

One run each at `b4a18e7a`, with `--round-trip-ms 3`:

| workload | late | p50 | p99 | max | CPU a message | a host's busy cores | its stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `cell.toml` | 4,213 of 1,039,790 | 32 | 162 | 385 | 1.98 | 2.2 to 2.8 | 0.3 to 2.8 |
| `fleet/cell-100.toml` | 4,664 of 1,734,557 | 39 | 145 | 636 | 1.56 | 2.8 to 3.4 | 0.6 to 2.1 |

- **The hypervisor set the tail.** Some hosts waited for a real core for longer than they ran. In the first run the median was 21 to 25 ms in the quietest periods, and 82 ms
  while 4 hosts lost 2.5 to 4.5 cores each. With 2 hostile members, a quorum cannot avoid such hosts.
- In the second run the slowest messages all came from one generator, and had no slow commit.
- **A successor never caught up.** Its shard committed about 3,700 batches a second beside 2 silent members. It exited after 48 s, when its peers had released the batch that it needed.
  It fetched at most 64 batches at a time, and its peers charged those as a flood. Both have been changed, and `JoinerFetchScenarioTest` covers it.

## Failures

These ran at `fb03a821` on other machines; [another entry](fleet-figures-before-0.4.0.md#one-cell) has the figures.

- In `cell-host-failures.toml` the only second with a p99 over 200 ms came 5 s after a wormhole's restart, when its 5 replicas return together. The late messages had no slow commit.
  The same second is the worst on one machine, so staggering those returns is the next thing to try.
- The run without a fault was meant to have the power loss, which was ordered too late.
- The site that was cut off had held the coordinator during the warm-up, but the role had moved. The loss of the coordinator's site is not measured with shards.

Question 1 has no good answer yet: these machines' hypervisor cost more than the shared disk had. For question 2, 100 groups use under half of the cores, but not with none late.
