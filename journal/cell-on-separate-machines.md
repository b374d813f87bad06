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

## The full workload

`muravia-grid-cell.toml --time-breakdown`: 100 groups of 4 GiB, 4 sites, 2 attackers in each shard, rebuilds, a burst and two storms, with 3,110,895 messages in 360 s. No answer was wrong. Times are p50 / p99 in ms.
The runs are not alternated, and their machines differ. The last had each wormhole on a machine of 2 cores, and the last two had generators of 6 cores in place of 4.

| | `302baed0` ([baseline](grid-baseline.md)) | `7d7f6227`: hashing at sealing | `1744cb6a`: and slow members, shares by load, warm starts, prefetch, the gate, separate wormholes |
| --- | --- | --- | --- |
| late messages | 43% | 13.5% | **0.63%** |
| late commands, of 153,229 | 69,569 | 18,734 | **1,477** |
| expired messages | 637,760 | 1,005 | 0 |
| a message | 168 / 35,684 | 95 / 2,767 | 74 / 229 |
| the slowest message | 208 s | 14 s | 1.4 s |
| until a substation may act | 165 / 72,876 | 93 / 2,710 | 74 / 198 |
| the floor's 6 hops; late of 7,322 | 81 / 195; 66 | 64 / 140; 11 | 59 / 81; 2 |
| over the floor | 2.1 / 183 | 1.47 / 19.7 | 1.25 / 2.83 |
| CPU, ms a message | 4.5 | 3.2 | 2.8, and about 0.35 in the wormholes |
| most stolen from a host; a generator | 37%; 18% | 18%; 35% | 8%; 12% |
| a planned rebuild, median; overdue rebuilds | 85 s; 4 | 18 s; 0 | 10.6 s; 0 |
| correct members excluded; restarted | 6; 3 | 0; 2 | 0; 0 |

Quieter machines explain a part of the last gain: the floor's p99 fell too. Both later runs also failed the check that every attacker keeps acting, since two equivocators in one shard paused for up to 27 s. That is untraced.
The logs of the last run have 6 exits for falling behind. The report attributes none to a correct member, so they were presumably attackers with their reduced CPU share.

**The link to a separate wormhole** crosses a tunnel with a round trip of about 4 ms under load. From the deciding vote to the commit, a typical message took 25.1 ms, against 25.2 in the run before. Other changes came with it, so this only shows that its cost is not large.
Each wormhole used 0.3 to 0.55 cores.

### Where the time goes at `1744cb6a`

Means in ms, over a uniform sample of 92,620 messages without commands. The limit is the floor probe's median on the same machines.

| until | limit | p45 to p55 | up to p90 | p90 to p99 | slowest 1% |
| --- | --- | --- | --- | --- | --- |
| the generator submits it | 0.0 | 0.2 | 0.2 | 0.4 | 0.7 |
| the deciding voter has read it | 16.2 | 31.9 | 32.1 | 67.5 | 270.0 |
| that voter has queued its write and vote | 0.0 | 1.2 | 1.3 | 4.0 | 9.1 |
| the deciding replier has the commit | 27.1 | 25.1 | 24.8 | 32.1 | 35.0 |
| it has fetched and applied the message | 0.0 | 5.9 | 6.3 | 16.0 | 24.6 |
| the sender has 3 replies | 16.2 | 9.6 | 9.8 | 15.2 | 16.8 |
| each receiver has 3 copies | 0.0 | 0.1 | 0.1 | 0.8 | 3.4 |
| a message | 59.4 | 74.0 | 74.7 | 136.1 | 359.5 |
| of that, an ordering thread waited for a core | 0.0 | 20.6 | 20.7 | 31.4 | 49.6 |

The two client legs add up to 41.5 ms for a typical message. Their split rests on the machines' clocks, and the second is below its limit, so it is skewed.

| phase | half done | 90% | 99% | the last | long tail |
| --- | --- | --- | --- | --- | --- |
| a message, ms | 74 | 104 | 229 | 1,430 | 1,326 |
| a command until its substation may act, ms | 74 | 106 | 198 | 513 | 407 |
| a message in an avalanche, ms | 87 | 188 | 444 | 1,430 | 1,241 |
| a rebuild, planned, s | 10.6 | 15.6 | 17.6 | 17.6 | 1.9 |
| a rebuild, reactive, s | 10.1 | 16.1 | 72.6 | 72.6 | 56.5 |
| a generator waits for the hosts to seed and start, s | 90 | 91 | 91 | 91 | 0 |

| % of the 360 s | computing | kernel, with sending | waiting for disk | stolen | idle | disk busy |
| --- | --- | --- | --- | --- | --- | --- |
| hosts | 32 to 38 | 30 to 35 | 7 to 8 | 2 to 8 | 18 to 26 | 73 to 81 |
| generators | 13 to 17 | 23 to 27 | 0 | 3 to 12 | 46 to 62 | 0 |

| a host's threads: cores running / waiting for a core | `7d7f6227` | `1744cb6a` |
| --- | --- | --- |
| `ordering` | 1.5 / 2.7 | 1.8 / 1.6 |
| `state-reader` | 0.5 / 3.3 | 0.5 / 2.7 |
| `batch-log`, `link-io` | 0.3 / 1.9 | 0.2 / 0.7 |
| `state-worker`, `state-transfer`, `data-files`, sealing | 0.6 / 2.4 | 0.3 / 0.9 |
| garbage collection and compilation | 0.4 / 1.9 | 0.4 / 0.7 |

**Why the last were last.** Of the 19,668 late messages, 31% were sent in the burst, and 31% in the last 10 s, for a reason that is untraced. A quarter of the slowest 1% were sent in the avalanche's second.
A late message spent 289 of its 394 ms before the deciding voter had read it, and only 72 behind a thread that waited for a core.

**What stands in the way.** That first stage. It holds the client's coalescing, a lost packet's retransmission, and the wait in a member's socket, and the trace does not tell them apart.
With 2 attackers, a quorum needs 4 of the 5 other members, so two delayed links are enough. Divide that stage before tuning any of the three.
