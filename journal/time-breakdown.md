# Where the fleet's time goes

**A typical message takes 30 ms, 3.1 times the limit of these machines. The slowest 1% take 338 ms, and 85% of that lies between a client and a replica.** The machines mostly wait.

One run of `muravia.toml` at `a9588cd6`: 300 groups, 4,150 clients, 9,216,852 messages in 360 s, 2 hostile replicas in every shard, and rebuilds. It had 35 hosts of 8 cores and 17 generators of 4, all shared virtual machines.
**That is the full size except for the state: 8 MiB a group, not 4 GB.** A host had 24 GB of disk, and 60 such groups need over 240. Every machine's records were checked, and no answer was wrong.

## The table

A message's stages are means in milliseconds, over a uniform sample of 287,659 messages. The run's own phases are in seconds.

| | limit | typical (p45 to p55) | up to p90 | p90 to p99 | slowest 1% | what it waited for |
| --- | --- | --- | --- | --- | --- | --- |
| the generator submits it | 0 | 0.4 | 0.5 | 2.6 | 7.6 | a core |
| the deciding voter has read it | 1.4 | 6.5 | 8.2 | 47.4 | **142.5** | the client's queue, the network, the replica's next round |
| that voter has queued its write and vote | 0.05 | 1.0 | 1.0 | 1.7 | 1.5 | computing |
| the coordinator has 4 votes | 1.9 | **9.4** | 9.5 | 15.8 | 16.5 | a flush, a hop and the log's next round, at the slowest host of the quorum |
| the deciding replier has the commit | 4.7 | 6.0 | 5.8 | 11.2 | 14.4 | 3 hops and a sync of the cell log |
| it has applied the message | 0.05 | 1.8 | 1.8 | 4.8 | 8.4 | computing; a fetch, for 0.5 to 4.0 of it |
| the sender and each receiver have 3 copies | 1.4 | 5.1 | 6.0 | 27.2 | **146.6** | the network, and the generator's cores |
| **a message** | **9.5** | **30.1** | 32.8 | 110.5 | **337.6** | |
| of that, an ordering thread was runnable without a core | 0 | 6.4 | 6.4 | 12.2 | 11.8 | |

| phase | half done | 90% | the last | long tail | why the last were last |
| --- | --- | --- | --- | --- | --- |
| a message, ms | 30 | 77 | 1,581; p99 203 | 1,504 | Slower machines. 2 of the 17 generators sent 75% of the slowest 1%. |
| a host starts, s | 8.3 | 12.8 | 18.1 | 5.3 | Not traced. |
| a generator loads its state, s | 8.4 | 9.8 | 11.4 | 1.6 | Not traced. |
| all 25 shards rebuild a slot at once, s after the order | 6.7 | 8.9 | 10.0 | 1.1 | Not their size: the last fetched 9 MiB, and one with 64 MiB took 5 s. |
| 60 reactive rebuilds of shards, s | 2.7 | 5.2 | 35.3 | 30.1 | A fault, it seems: the 3 slowest rebuilds of the run were of one slot, in a shard whose attackers withhold state. |
| a generator waits for complete views and reads all data back, s | 64 | 69 | 74 | 5 | Not traced. |

| share of the 360 s | computing | in the kernel, sending included | waiting for the disk | withheld by the hypervisor | idle |
| --- | --- | --- | --- | --- | --- |
| a host's 8 cores | 14% | 18% | 2% | 16% | 50% |
| a generator's 4 cores | 15% | 30% | 0% | 17% | 38% |

A replica's ordering thread ran for 15% of the time, was runnable for 4%, and slept for 80%. Replicas used 1.1 cores of a host, and its wormhole 0.3. Other processes used 1.1, mainly the network's tunnel and the sampler.
A host sent 4.3 MB/s. Its disk wrote 13 MB/s in 2,200 requests a second, and had one in flight for 34% of the time. The load is an open loop, so these shares cover the whole run, and not only its first 90%.

**The limit** is this design's path on the idle machines: 6 hops (request, vote, append, acknowledgement, commit, reply) of half a round trip of 2.79 ms, 2 syncs of 0.54 ms, and about 0.1 ms of
[computing](shared-rounds.md#roofline). The round trip and the sync are the medians of bare datagrams and of 4 KiB writes, before the hosts started. Under load the datagrams' median was 4.2 ms between hosts and 6.0 from generators,
and their p99 was 122 and 135 ms. They share the tunnel with the product's packets, so they do not separate the machines from the load.

**The tail.** 96,069 messages were late, or 1.04%. In the second in which one of the slowest 1% was sent, its generator lost a mean of 2.3 of its 4 cores to the hypervisor, against 0.5 for a typical message,
and its slowest bare datagram took 228 ms, against 70. The deciding host hardly differed: it lost 2.2 cores against 1.8. The worst generator lost over 2.5 cores in 63 seconds, and its tunnel dropped 996 packets.
Without the two worst generators, 0.32% of the sample is still late, and its p99 is 150 ms. The previous run, of `69c557df` on other machines, had 24,410 late messages, a p50 of 30 ms and a p99 of 125.
The two were not alternated, so this neither shows nor excludes a regression.

## Past the normal load

One run each, of the same build. The first six are 60 s of `cell.toml` without its burst, with its attackers, and with a rebuild of every shard at 30 s. They had 7 hosts and 8 generators, from two sets of machines.

| load | set | p50, ms | p99, ms | late | CPU, ms a message | hosts' cores: busy; withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 messages/s, as specified | B | 34 | 207 | 1.1% | 2.60 | 36%; 20% |
| `group_skew = 2`, which gives one group 61% | B | 56 | 151 | 0.07% | 1.89 | 27%; 19% |
| every payload of 2 KiB | B | 32 | 101 | 0.01% | 2.97 | 40%; 17% |
| 10,000 messages/s | A | 30 | 152 | 0.4% | 1.60 | 45%; 9% |
| 20,000 messages/s | A | 58 | 317 | 4.9% | 0.98 | 52%; 9% |
| 40,000 messages/s | A | 106 | 399 | 11% | 0.57 | 56%; 18% |
| `live-4gb.toml`: one group of 4 GiB, on 7 other hosts with one generator | | 28 | 89 | 0 of 85,778 | 8.0 | 10%; 6% |

Every message of every run was answered, and the checker found no wrong answer and no exclusion of a correct member. So 8 times the rate did not find the limit of throughput. The median doubles between 2 and 4 times the rate.
The lightest load had a worse tail than two heavier ones on the same machines, so single runs here cannot rank tails. The 4 GiB loaded in 328 s, and its 7 rebuilds took up to 6.2 s.

## What stands in the way

Nothing was changed for speed. In the order of the time at stake:

1. **The tail is on the clients' side.** Generators on dedicated cores would show how much of it is the product's. The trace cannot split the first stage between the network and `RequestPacer`, which [may double a slow period](fleet-of-shards.md#answers).
   The returning stage has no pacer and is as long, which points at the machine.
2. **The typical message waits for others.** The fourth vote and the cell log take 15.4 ms, against a limit of 6.6. Beside 2 attackers, a quorum needs 4 of the 5 other hosts, and each lost 0.2 to 3.9 cores.
   Rounds of 4 to 6 ms in the replica and the cell log add to it, and were [chosen to save CPU](shared-rounds.md#rounds-that-follow-the-cell-log), which is half idle here. Shorter rounds are the first thing to try.
3. **A rebuild beside members that withhold state** took 35 s for 15 MiB, within its deadline. It was not traced.

## Method

The benchmark traces only slow messages. A patch, which has since become the option `--time-breakdown`, made it trace 1 commit in 32 instead, whatever its latency; the sample's p50 and p99 were 30.1 and 206 ms, against 30.0 and 203 for all messages.
[The trace](latency-trace.md) relates two machines' clocks to within a few milliseconds, so adjacent stages can trade that much. In particular, the cell log's fastest round counts toward the wait for 4 votes, so read those two stages together.
