# The full fleet at its true size

**The question that needs separate machines:** is `muravia-grid.toml` on time on 21 hosts of 8 cores, and if not, where does the time go? [One cell](cell-on-separate-machines.md) cannot show what three share:
a skew that loads the cells unequally, and the slowest of 21 machines. The smallest cluster has 21 hosts of 8 cores, 21 wormholes of 2, and 12 generators of 6. **The second question:** if 21 hosts do not suffice, do 42?

**Neither suffices.** The late messages fell from 8.5% to 0.93% on 21 hosts, and are 0.05% on 42. No answer was wrong. [The manual](../docs/fleet-performance.md) has the method and the current figures.

## The three runs

Each had 9,350,452 messages, of which 461,356 were commands. They are single runs on different machines. Times are p50 / p99 in ms.

| | `9047d192`, 21 hosts | `b8a40452`, 21 hosts | `734fa286`, 42 hosts |
| --- | --- | --- | --- |
| late messages; late commands | 798,111; 34,325 | 87,062; 8,376 | 4,269; 557 |
| expired messages | 8,580 | 0 | 0 |
| a message | 88 / 1,671 | 76 / 223 | 66 / 119 |
| the floor's 6 hops | 64 / 114 | 62 / 110 | 54 / 93 |
| CPU of the replicas, ms a message | 2.82 | 2.54 | 2.72 |
| correct replicas that restarted | 1, cause lost with its log | 0 | 0 |

## Where the time goes

Means in ms, over a uniform sample of about 275,000 messages without commands. The limit is the floor probe's median in the second run.

| until | limit | first run: p45 to p55 | slowest 1% | second run: p45 to p55 | p90 to p99 | slowest 1% | 42 hosts: p45 to p55 | slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the deciding voter has read it | 16.1 | 37.5 | 3,502 | 31.9 | 71.6 | 202.7 | 26.2 | 65.1 |
| that voter has queued its write and vote | 0 | 1.8 | 25 | 1.6 | 2.8 | 4.2 | 0.9 | 3.0 |
| the deciding replier has the commit | 30.1 | 31.4 | 134 | 27.7 | 29.7 | 30.4 | 25.6 | 34.1 |
| it has fetched and applied the message | 0 | 6.5 | 36 | 6.2 | 11.0 | 15.8 | 5.1 | 12.7 |
| the sender and the receivers have 3 copies | 16.1 | 11.5 | 43 | 8.6 | 21.3 | 60.5 | 7.8 | 30.8 |
| a message | 62.4 | 88.6 | 3,739 | 76.0 | 136.5 | 313.6 | 65.6 | 145.7 |

The split between the two client legs rests on the machines' clocks, and is skewed. Half of the second run's slowest 1% had no trace left in the replicas' logs, and count as those legs.

| phase of the second run | half done | 90% | 99% | the last | long tail |
| --- | --- | --- | --- | --- | --- |
| a message, ms | 76 | 111 | 223 | 1,240 | 1,129 |
| a command until its substation may act, ms | 76 | 118 | 230 | 653 | 535 |
| a message in an avalanche, ms | 82 | 138 | 418 | 1,240 | 1,102 |
| a rebuild, planned, s | 11.7 | 16.9 | 26.6 | 26.6 | 9.7 |
| a rebuild, reactive, s | 8.1 | 13.9 | 16.7 | 16.7 | 2.8 |
| a generator waits for the hosts to seed and start, s | 114 | 124 | 124 | 124 | 0 |

| % of the 360 s | computing | kernel, with sending | waiting for disk | stolen | idle | disk busy |
| --- | --- | --- | --- | --- | --- | --- |
| first run's hosts | 27 to 42 | 26 to 35 | 3 to 9 | 2 to 26 | 5 to 35 | 60 to 92 |
| second run's hosts | 24 to 37 | 26 to 34 | 6 to 8 | 1 to 18 | 13 to 40 | 54 to 87 |
| its generators | 12 to 17 | 23 to 27 | 0 | 1 to 13 | 48 to 63 | 0 |
| 42 hosts | 12 to 26 | 16 to 25 | 4 to 9 | 1 to 59 | 6 to 64 | 32 to 96 |

| a host's threads: cores running / waiting for a core | first run | second run | 42 hosts |
| --- | --- | --- | --- |
| `ordering` | 1.82 / 1.93 | 1.70 / 1.44 | 0.92 / 0.23 |
| `state-reader` | 0.55 / 4.44 | 0.36 / 1.91 | 0.19 / 0.46 |
| compilation and garbage collection | 0.43 / 1.11 | 0.43 / 0.81 | 0.22 / 0.13 |
| `batch-log` | 0.18 / 0.73 | 0.19 / 0.66 | 0.13 / 0.17 |

Of the 5 busy cores of one of 21 hosts, about 1 is the network's tunnel, and up to 0.7 more the loop device of the seeded state and the benchmark's samplers. A wormhole used about 0.35 cores.

**Why the last were last.** In the first run, 72% of the late messages were in each cell's busiest shard. In the second, 53% were sent in the burst, which nearly doubles the fleet's load for 10 s, and 57% were in the one shard with 3,000 messages/s.
On 42 hosts, 63% were in one cell, in all of its shards at the same seconds. The hypervisor took a fifth of the cores of that cell's two generators, which is the likely cause.

## Dividing the first stage

A late message spent most of its time before the deciding voter had read it. [A patch](../experiments/request-trace/README.md) made the clients print each slow request.
It ran on one cell for 150 s, with the burst and the avalanche. Three of the hosts were short of cores, and 28% of the messages were late.

- A late message waited 317 ms in its client, behind a window of 2 requests that took 539 ms each. The interval itself was 114 ms.
- 99% of the late requests came in clusters of 10 or more in a shard's half second. **So lost packets are not the cause.**
- 11% of the late messages had gone to one primary only.
- The busiest shard's ordering thread ran for only a quarter of the time. The trace had counted the wait at the gate as the network's, and [the gate's window capped the shard](steady-window.md).

## What was tried

| change | result |
| --- | --- |
| [The gate and the clients](steady-window.md), [overwrites without a read](cpu-at-true-size.md), and the shares below | On one cell and the same machines, 311 of 1,329,218 messages were late, and 297,886 with `9047d192` afterwards. But the hypervisor took up to 0.4 cores in the first run and 1.8 in the second. CPU was 2.26 against 2.79 ms. |
| CPU shares by applied messages | Kept. The busiest shard had the smallest share, since its clients coalesced and its entries fell. Alternated each 30 s, and without the transfers' shares in the same phases, it had 5.4% late against 5.6%: **no gain is shown.** The gate still capped that shard then. |
| Rounds at least 7 or 14 ms apart | Rejected. Alternated each 10 s in that run, they saved 4% and 7% of a host's CPU time, and raised the p50 from 80 to 93 and 98 ms, and the late messages from 3.2% to 7.9% and 5.3%. |
| Dealing a new cell's groups to its shards in turn | Not built. It would even out the shards, but every shard would then be flooded and silent at once, which hides the workload's other attacks. An operator can move a busy group. |

**Wrong guess: that rounds are the cost.** A shard of 600 messages/s took 17% of a core in its ordering thread, and one of 2,700 took 25%. But the busy one was coalescing, and fewer rounds saved little.

**The check that attackers keep acting** had failed in each true-size run, always in the shard whose equivocators also flood. The inferred cause is the host's throttle on a flooder. Such a replica now has 30 s more.
An independent tester (a model) read the first version of that rule, found it too wide, and accepted the second.

## One cell for 35 minutes

**The question:** do latency, memory and disk use stay level through every slot's rebuild? `b8a40452` ran `muravia-grid-cell.toml` with separate wormholes for 2,100 s, once. The burst and the storms are in the first 300 s.
Of 17,610,712 messages, 19,560 were late, and 2,520 of those were commands. No answer was wrong, no correct replica restarted, and no rebuild was overdue. One `false_ack` attacker paused for 5.1 s, which fails the check that attackers keep acting.

| from second | 0 | 300 | 600 | 900 | 1,200 | 1,500 | 1,800 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the median second's p50; p99, ms | 72; 114 | 74; 115 | 72; 112 | 75; 115 | 75; 117 | 76; 118 | 70; 106 |
| late | 8,828 | 693 | 1,638 | 4,315 | 2,087 | 1,652 | 347 |
| resident memory of the 7 hosts, GiB | 83 | 94 | 98 | 97 | 98 | 100 | 103 |
| growth of one host's disk image, GiB | 1.2 | 1.7 | 0.7 | 0.9 | 0.7 | 0.8 | 0.9 |

**Latency is level, and memory and disk use are not.** The likely cause of the disk's growth is overwritten records, which a seeded group has not yet merged. Neither growth was traced, and the run is too short to show where they end.
A host also holds 52,000 open files. Two other runs of one cell ended before their load, since the cell took about 3 minutes to seed and start.

## What stands in the way

1. **Cores in the burst.** Twenty-one hosts are 13 to 40% idle on average, and the burst needs more than that. With twice the hosts, the ordering threads wait for a quarter of their running time in place of 85%.
2. **A command that follows another.** 4.5% of one generator's commands reached a substation whose previous command had no result yet, and so [needed a claim](standing-claims.md). Two commits take 140 ms, so a delay of 60 makes it late.
   In the quiet run of one cell, the commands' p99.9 was 148 ms until their delivery and 218 until the substation could act. Granting a second command would let one failure lose two, and put it beyond a tag's reach.
3. **The machines.** The floor's own probe was late 3 to 13 times in each run.
