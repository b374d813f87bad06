# Sites, and what a cell can still survive

**Problem.** An inventory that listed 35 hosts site by site put a whole cell in one building, and `plan` called it feasible. `status` reported 2 tolerable faults [when the next one stopped the cell](bugs/one-way-control-fault-reads-healthy.md).

## Assigning cells

`plan` and `status --inventory` read only the operator's file, while a deployed host can never change its cell.

| option | flaw |
| --- | --- |
| Spread from the file alone | Adding sites or 7 more hosts moves existing hosts. |
| Spread each shortest prefix of the file that can be spread | It is stable under appending, but 6+6+6+3 hosts in site order end with a cell of 4+3. |
| `init` writes `cell` keys into the operator's file | It changes its input, which may be generated. |
| `init` refuses until the file has `cell` keys | A deployment that only adds sites would stop working. |
| Chosen: deployed hosts keep their cells, and the others are spread | With several cells, the file alone can then read differently. `init` says so, and `status` rejects an answer from another cell. |

To make that rare, hosts keep the cells of their positions unless spreading lowers some site's count. Without fixed hosts, the greedy rule gives each cell at most the rounded-up share of each site. The first comparison included the deployed cells, so an old cell with 4 hosts in one site let a new one have 4 too. With some `cell` keys it is only a heuristic, whose result `plan` checks.
`init` only warns of 4 hosts in one site, since an operator with two sites has no better layout.

## Tolerable faults

| question | choice | alternative |
| --- | --- | --- |
| What shows that a peer cannot hear? | Its pings' echo and link count, and its probes' `hasCoordinator` | `heardHostMask` covers 150 ms, while a cell with a coordinator probes every 500 ms. |
| What starts the timer? | A probe that shows the loss | The time since the last good probe would blame all peers after this host's own outage. |
| Remove its replicas? | No, only report them | A removal on one host's word about a third link could take working members. |
| Which host's view counts? | The least count of all current hosts, without those that say that they are cut off | The most advanced answer can be forged by root on one host. Joining the hosts' failed slots would add up rebuilds that were seconds apart. |
| Is a suspect a spare member? | No | With 2 hosts down and a suspect, `status` claimed 1 fault, and 4 members worked. |

`TolerableFaultsScenarioTest` injects each of the benchmark's faults that the simulator has, and 6 others. After 5 s it stops as many further hosts as the most optimistic host claims, the coordinator first, and requires commits within 2 s.
It lacks `exhaust_host` and `tamper_files`, which need a kernel, and `partition_clients` and `expensive_client`, which strike no member.

**Wrong guess.** We expected that to hold for every attack. It failed for two members with `silent`, `censor`, `equivocate` or `hostile_host`, since after 5 s none was a suspect, and each withheld some votes.
No status can be true for those: an attacker may vote until it is needed. Counting a member's missing votes would mark a distant correct member, whose batches commit before it votes, and was not built.
So the manual says that an undetected hostile member uses up one of the tolerable faults, and the test checks that reading for those four.

## The predicted latency

`plan` adds a round trip to the client, 3 hops between hosts, 2 syncs and 4 ms. Each row is one run of `gridcast bench` for 12 s on one shared machine: one group, 83 messages/s, 30% commands, and syncs of about 0.7 ms.
The figure is the median until a substation may act, in ms.

| sites | round trip between sites; to clients | first model, 4 hops | `plan` | measured |
| --- | --- | --- | --- | --- |
| 2+2+2+1 | 10; 30 | 56 | 51 | 46.5 |
| 2+2+2+1 | 30; 10 | 76 | 61 | 46.4 |
| 2+2+2+1 | 20; 60 | 106 | 96 | 86.9 |
| 2+2+2+1 | 4; 80 | 94 | 92 | 91.3 |
| 7 sites | 30; 10 | 76 | 61 | 62.5 |

**Wrong guess.** The first model took the floor probe's path, with a proposal. A command keeps its direct vote at any load, and has none. Two sites of 2 hosts form a quorum and save one more hop, which `plan` does not count, since one failed host can end that.
Load is not modelled: the [true-size cell](cell-on-separate-machines.md) took 74 ms where the formula gives 51.

## The control socket

The wormhole reads its buffers' sizes back, and counts the sends that found the buffer full. Only the kernel knows the datagrams that it dropped on arrival, so the launcher reads them from `/proc`, outside the trusted code.
A host fetches that count over the link, with the alarms of its wormhole's machine. Two counters that nothing read paid for the new trusted lines.
