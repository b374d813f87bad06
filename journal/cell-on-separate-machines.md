# One true-size cell on separate machines

**The question that needs separate machines:** the [baseline](grid-baseline.md) had no idle core, and rebuilds that hashed all the time. Is the cell on time without rebuilds and attackers, and if not, what fills its 8 cores a host?
Then: what do the later changes gain with the full workload? One machine has neither the cores nor the memory for 7 hosts of 100 groups. The smallest answer takes 7 hosts of 8 cores and 4 generators of 4.

All runs used shared virtual machines, whose network is a tunnel that takes about 0.6 of a host's cores. Sites and loss were set from outside, and the state was [seeded](seeded-state.md). Each figure is one run.

## Without attackers, rebuilds or storms

`a9a1bfa9` ran `muravia-grid-cell.toml` without its faults, avalanches and burst for 90 s, after the hosts had finished hashing. **It was not on time:** 4.7% of 748,327 messages were late, and 1,844 commands.
The p50 was 87 ms and the p99 337, against the floor's 65 and 108. A message cost 3.1 ms of CPU. The hypervisor took 26% and 50% of two hosts' cores, and the busiest shard's replicas there exited at 79 s, `too far behind the shard`.

| threads | cores running, on the mean host | waiting for a core |
| --- | --- | --- |
| `ordering`, of 8 shards | 1.50 | 3.2 |
| `state-reader` | 0.45 | 3.7 |
| the wormhole | 0.35 | 0.1 |
| `state-worker`, `state-transfer`, `data-files` | 0.52 | 2.9 |
| the agent's measuring of the sandboxes, by a profile of two hosts | 0.3 | |
| `link-io`, `batch-log` | 0.32 | 2.5 |
| garbage collection and compilation | 0.36 | 2.8 |

So hashing was not the only cause. A host with all its cores was 31% idle, but made 105,000 context switches a second, and a typical message spent 37 of its 87 ms behind an ordering thread that waited for a core.

At `7d7f6227`, on hosts that lost at most an eighth of their cores, the same traffic ran for 300 s. **680 of 2,496,645 messages were late.** The p50 was 64 ms and the p99 111, which are 1.12 and 1.56 times the floor's, at 3.0 ms of CPU.
So the machines explain most of the first run's misses.

### Scheduling the ordering threads

In that run, a script changed the ordering threads' scheduling every 10 s, six times for each variant. The table omits each change's first second, in which 511 of the late messages were sent.

| ordering threads | wait for a core, over the time running | median second's p50; p99 | late |
| --- | --- | --- | --- |
| as they are, two series | 1.63; 1.63 | 65, 64; 97, 99 | 11; 5 |
| nice -15 | 1.04 | 65; 91 | 10 |
| nice -15, and slices of 0.2 ms | 1.14 | 64; 95 | 141 |
| in a control group of their own, with 8 times the replica's weight | 0.53 | 63; 84 | 2 |

The second series was meant to be real-time scheduling, which the kernel refused. Neither gain is built. A hostile replica could put all its work into such a group, and starve its neighbours' collectors and log writers. That needs a run under attack, and a machine with cgroup version 2.
