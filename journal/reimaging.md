# Evicting root by reinstalling hosts

**Problem.** With [a separate wormhole](host-agent.md), root on a host is one hostile slot in each shard. It reads the key of every new incarnation, so no rebuild removes it,
and a patient attacker collects a third host.

## Decisions

| question | choice | alternative |
| --- | --- | --- |
| Where does the schedule run? | In the wormhole's launcher, from the exported state and the existing fence. The wormhole gains no line. | In the wormhole, as designed. The launcher is root on the same machine, so that would remove no trust. |
| When may the disks be erased? | After the fence, once each shard has committed a checkpoint without this host. It is the rule for an oversized directory. | The design took any checkpoint of the present window, before the fence. That needs planned rebuilds in idle shards, and does not cover an operator's order outside a window. |
| No such checkpoint in 60 s | The host returns with its disks, and the alarm follows at the bound. | Staying fenced keeps a cell down that needs this host. |
| How many other members? | All 6, and 5 in the second half of the time to act. A hostile host has 5 correct others. | Always 6 lets a hostile host prevent every eviction by leaving its views. With the design's 4, an independent tester (a model) saw a broken installer erase 3 hosts in turn. |
| An operator's fence | It suspends the schedule, and outlasts an ordered reinstallation. | The schedule would erase the evidence, or an attempt that gives up would admit a known attacker. |

A checkpoint without the host has 4 voters, of which 2 are correct. So the erasure leaves every earlier commit on 2 correct disks.

## What failed

- **The command seemed to succeed at once.** The launcher and the hook's prefix each ran `setsid`. The second one forks under a session's leader, and its parent exits with 0,
  so a host would have been admitted with its attacker. The tests of a failing and of a hanging command showed it before it was committed.
- The same tester ordered all 7 reinstallations at once. Each saw 6 others, and the cell stopped for 60 s. An order now waits for 6 others and for its slot's turn in 28 s, unless its host is fenced already.
- A wormhole that loses its disk loses the fence, while the launcher's file may still say that the erasure is safe. The launcher now returns to the checkpoints if the host is a member again.

## Tests

`ReimageScenarioTest` runs the real `ReimageCore` on the simulated cell: two periods beside hostile members, an idle shard, a withheld checkpoint, a failing command, a missed window,
a move, a rollout and a power failure in each phase. `SeparateWormholeIT` reinstalls a host under load, whose planted file and launcher are then gone.

**Not tested:** a real BMC, hypervisor or installer. `FenceCommandTest` runs the two samples against mocks, which have our reading of the Redfish schema and of the manual of `virsh`.
Only the wormhole's own machine raises the alarm; the others show the host as fenced.
