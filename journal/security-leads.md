# Security leads that needed no change

Models found these by reading.

| lead | result |
| --- | --- |
| A running predecessor obstructs the files that its successor reads. | Not reproduced. A successor opens that directory only once the predecessor has left the view, and its host has killed it. `StateTransferTest.readsNoFileOfALivePredecessorEvenWhileNoSourceAnswers` fails without that rule. The threat model's caveat was out of date. |
| One hostile replica on a new image halts the rollout by exiting. | It does: `RolloutTest.haltsAtFirstSlotThatFailsBeforeOrAfterAdmission`. Up to that exit, the wormholes see exactly what a faulty image produces, for which the first failure must halt the rollout. So no rule can continue in one case and halt in the other. It raises `rollout_halted`, and `--ignore-failures` is the operator's decision between the two. |
| The cgroup v2 code for memory and I/O has never run. | Still not run: the test machine's kernel has both controllers bound to v1, and no VM was available. The monitor's own measurements do not depend on them. |

## Two replicas of one host

| the threat model says that a replica cannot | test with two cooperating replicas |
| --- | --- |
| read another's files, use its socket, see its processes or bind its port | `CooperatingReplicasTest`, in which the owner grants all that it can |
| pass a descriptor, or make root follow a link | `CooperatingReplicasTest`, `SandboxEscapeTest`, `TreeEraserTest` |
| forge, equivocate, delay, accuse or serve bad state | `AttackEffectTest`, `AttackLatencyTest`, `VotingTest` and `StateTransferTest`. These concern one group, whose 2 hostile members are on different hosts. A replica of another group has no key that the group accepts, and `JoinerKeyTest` shows that it cannot get one into a view. |
| exceed a limit | `ContainmentTest`. Limits are measured for each sandbox, and two cannot share a file or descriptor. Its case `mappingCount` fails when that limit is raised. |
