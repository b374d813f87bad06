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
