# A move whose machine fails in its pause leaves the group paused

**Open** for the loss of the administrator's machine, or of both processes of the command.

**Cause.** Only `group move` carries the last files to the target and signs the next placement, and a freeze is final.
Nothing is lost: with 2 hostile hosts' replicas, a kill of 3 hosts' replicas and an immediate repeat from an old copy of `fleet`, the longest gap was 5.0 s.

**Built.** The move runs in a child process with its own session. The child finishes a pause without its parent, and the parent replaces a killed child.

The alarm `group_paused` [names the command](status-hides-paused-group.md) to repeat.

**Not built.** The shards could finish a move themselves, with a placement that is signed in advance. Each target member would then need a client of the source shard.
A freeze that times out needs the same, since the source must learn whether the target has adopted.

**Tried: a freeze that ends by itself.** Two rules were added to a copy of `model/group_move.pml`, and checked with `spin`.

| the frozen source serves again | result |
| --- | --- |
| at any time, as after a timeout | Two shards serve the group, after 21 steps. |
| only while the command has signed no `ADOPT` | Safe in 9,427 states. The source learns that only from a further order that makes its freeze final, before the `ADOPT`. |

The second rule would end a pause that is interrupted during the last copy. A failure after that order still leaves the group paused, and the test's failure is one. No rule in the source can end that:
its log is the same whether the `ADOPT` was lost, or the target has adopted and serves. So the rule would add an order, a replicated timeout and a round trip to each pause, and leave the bug open. It was not built.

**Test.** `GrowthScenarioTest.resumesAfterTheLossOfTheAdministratorsMachine` is expected to fail. `experiments/runbooks/run` kills each process.
