# Earlier figures on separate machines

At 60 groups on hosts of 8 cores, every message is answered, but **a few miss the deadline**, and the 99th percentile
is far above its goal. In no run was a message or event lost, duplicated, reordered or answered wrongly.

## Machines and commands

Hosts are virtual machines with 8 AMD EPYC cores and 32 GiB, on shared hardware, with Linux 7.3 and JDK 25. A cell has 3 or 4 generators of 4 cores.
The network is a user-space tunnel, which takes about one core of each host, and which the control channel shares. The hypervisor
takes 0.2 of a host's cores at quiet times, and at others over 4. One idle group has a median of 9.0 ms and a p99 of 12.6.

Every run follows [Several machines](../docs/tasks/benchmark.md), with `--round-trip-ms 3` and a workload from `workloads/` or
`workloads/fleet/`. Latencies are in milliseconds, and CPU is in milliseconds a message over all replicas and wormholes.

## One cell

One run each with 5 shards: the first two at `b4a18e7a`, the others at `fb03a821`. The last three have the traffic of `cell.toml` for 70 s, without attackers.

| workload | sent | late | p50 | p99 | max | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| `cell.toml` | 1,039,790 | **4,213** | 32 | 162 | 385 | 2.0 |
| `cell-100.toml`, with 100 groups | 1,734,557 | **4,664** | 39 | 145 | 636 | 1.6 |
| `cell-host-failures.toml` | 1,647,102 | **350** | 26 | 92 | 367 | 1.3 |
| no fault | 349,353 | 0 | 21 | 54 | 173 | 1.8 |
| the coordinator's host loses power, and starts 10 s later | 349,353 | 0 | 24 | 71 | 156 | 1.8 |
| [four sites](#four-sites); one with 2 hosts, but not the coordinator, is cut off | 349,353 | 0 | 55 | 91 | 161 | 1.5 |

A host had at most 3.4 busy cores. **In each run the hypervisor withheld a mean of 1.6 to 2.8 cores from the worst host**, and latency followed that.
In the second and the fifth run a correct successor was restarted once, which fails them. [The journal](shards-on-separate-machines.md) has the details.

The remaining sections were measured before shards, with one group in each process.

## The full fleet

`muravia.toml` has 300 groups on 35 hosts, 600 hostile replicas, and 9,216,852 messages in 360 s. **Each group holds 8 MiB of state, not 4 GB.**

One run, at `58876d3`:

| late | p50 | p99 | p99 of commands | max | CPU |
| --- | --- | --- | --- | --- | --- |
| 6,579, or 0.07% | 41 | 131, or 10 times that of an idle group | 95 | 540 | 5.4 |

No correct member was excluded or restarted, and none of 1,514 rebuilds was overdue. The slowest messages came in one cell in the
attacks' first second, and waited for cores.

## Faults and large state

One run each, on one cell. The journal has the details of [transfers](state-transfer.md), [storms](storms.md) and
[coordinators](coordinator-handover.md).

| case | result | verdict |
| --- | --- | --- |
| `cell-4gb.toml` | 341 late of 1.4 million, p99 128; 4 GB in 13 to 40 s, and 67 s for one that was ordered twice | **fails** |
| a 4 GB transfer over a link of 300 MB/s | 235 MB/s under load, 120 to 175 under attack | **below** 80% |
| an order for one slot in all 60 groups | 29.5 s | within 30 s |
| the longest that a swap left a slot without a voter, in the runs of `cell.toml` | 116 to 344 ms, without the clients' links | **over** 200 ms in 3 of 5 |
| the coordinator is paused 3 times and cut off once, without attackers | none late, max 179 | passes |
| 30 ms of delay on the coordinator | a handover after 1.5 s; 29 late, none of them a command | **fails** |
| every group at 10 times its rate, with 9 generators | the hosts saturate, and thousands are late | **fails** |
| `containment.toml` | none late, p99 60; a correct member reached its exposure bound | **fails** |
| `power-loss-all.toml`: all hosts drop their unsynced writes, and start 1 to 8 s later | nothing acknowledged is lost; the slowest message takes 21 s | passes |

These machines keep direct writes through a power loss, so only the simulator tests the [shared flush](../docs/concepts/storage.md) itself.

## Four sites

These runs are of commit `274bd6f` and, for the cut, `76b6104`. **The hosts have 4 cores.** The sites have 2, 2, 2 and 1 hosts, with round trips of
10, 15 or 20 ms and `--round-trip-ms 20`. The 3 generators are in a site with 2 hosts.

| workload | sent | late | p50 | p99 | p99.99 | max |
| --- | --- | --- | --- | --- | --- | --- |
| `wan-attack-10.toml` | 106,000 | 0 | 46 | 79 | 132 | 174 |
| `wan-site-cut-10.toml` | 75,114 | 30 | 42 | 66 | 223 | 235 |

Under attack, messages over 100 ms come mostly in the attacks' first 7 s and in the alarm storm. In the other run, the coordinator's site
lost all packets from 15 s to the end. All late messages were sent in that second, and waited for the election.

## Overload

`cell-overload.toml` runs 60 groups under attack on 7 hosts of **4 cores**. **It fails:** at `8e49017`, every message was answered, but
3,698 of about 30,000 commands were late, with a p99 of 537. Commands wait about as long as telemetry.
[Periodic telemetry](overload.md) helped there, but also delayed a healthy cell.

## Not measured

- The fleet on 21 hosts, scaling with the number of cells, the control channel's load, and a run of one hour, which only [5 groups](one-hour-under-attack.md) have had. The
  [figures of release 0.1.0](figures-of-0.1.0.md) have them.
- The most groups that a cell carries with no late message.
- 4 GB of state in more than two groups.
- Power loss, and the loss of a site, with 60 groups.
