# What the fixes since 0.1.0 cost, and why containment still fails

Every figure is one run. "Cell" is 7 hosts of 8 cores with 3 generators of 4, the same machines throughout.

## `cell.toml`

In the order in which they ran:

| build | late of 1,039,790 | p50 ms | p99 ms | CPU ms a message | PSS MiB | GB fetched by rebuilds |
| --- | --- | --- | --- | --- | --- | --- |
| `cf5ae38` | 204,249 | 112 | 486 | 7.87 | 89 | 2.90 |
| `bbc4acf`, under its own benchmark | 78,279 | 72 | 367 | 7.76 | 79 | 1.93 |
| `b759403`, `stream_mib = 6` | 255,559 | 123 | 564 | 7.89 | 88 | 1.94 |
| `691ea6e` | 282,426 | 132 | 503 | 7.96 | 90 | 2.80 |

The hosts are saturated in all four, so added work shows as latency and not as CPU. The benchmark itself now adds a claim
for each command and delivers 1.57 million events in place of 0.17 million. Its share and the product's were not separated:
that needs the new product under the old load. Candidates in the product are the cell log's doubled blocks, the batch log's
direct writes, heartbeats and the host's resource polling.

Retention is not the cause. With the streams cut to 6 MiB nothing improved but the bytes of a rebuild, 20 MB against 14.

All three new runs also report `ineffective_fault`: some attackers did nothing for 6 to 35 s. Starvation on the saturated
hosts is likely, and was not confirmed.

## Recovery after a total outage is slower

`blackout.toml` on one machine has a slowest message of 17.4 s, from 10.2. In one group's audit log the cold start commits at once,
the replicas then need 1.5 to 6 s to say hello, and 4 to 6 s more to catch up. A real power loss of a cell of 30 groups lost
nothing, with a slowest message of 20.4 s, where 0.1.0 had cleared its backlog after 12 s.

The cause was the scan of `state.dat`, which since the release reads the device. After each record's padding it searched 32 KiB
ahead, loaded the next chunk for that, and went back, so it read most chunks three times. It also allocated twice the file's size.
It now looks at one sector at a time. `blackout.toml` with 3 groups on 8 cores:

| build | slowest message, s | read from the device, MiB |
| --- | --- | --- |
| `bbc4acf` | 11.0, 11.9 | 250 |
| before | 14.4 | 5,210 |
| after, with other changes to ordering and rebuilds | 11.1, 11.5 | 2,142 |

By itself the scan of 1.3 GB went from 1.9 to 0.75 s, and from 3.1 to 1.9 s of CPU. Loading the application, the first guess,
takes 20 ms. The rest is the 4 s of the outage, and then saturated cores: about 2 s for each replica.

## `containment.toml`

[expensive-clients.md](expensive-clients.md) has the causes that were found later.

| machines | build | late of 149,614 | p99 ms | overdue rebuilds | payload MB/s |
| --- | --- | --- | --- | --- | --- |
| cell | `b759403` | 197 | 132 | 5 | 354 |
| cell | with the sustained penalty | 421 | 147 | 1 | 278 |
| one, busy with other work | `b28fd85` | 282 | 102 | 22 | 310 |
| one, idle | with the sustained penalty | 216 | 89 | 9 | 291 |

The overdue rebuilds that the reports list are all in the groups with expensive clients. There a joiner fetches up to 150 MiB, and
the deadline is 5 s. Late messages come in bursts across groups. On one machine the wormholes' longest sync was 247 ms. In
the second cell run the first bursts were in the groups of one generator, which also runs expensive clients on its 4 cores.

The sustained penalty (`experiments/sustained-penalty/budgets.patch`) charges a substation 8 times as much for bytes and work once it
has been over its limit for 10 s. It was not kept: it is one more rule, and the traffic fell by only a fifth. So most
bytes escape the budgets. The suspect, from reading the code: a throttled client resends its requests, and `Clients.submitRequest` answers
each copy with the whole stored reply, at up to 64 MiB/s a client at each replica.
