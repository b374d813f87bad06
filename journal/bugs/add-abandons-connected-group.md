# `client add` gave up on a group that it was connected to

An independent tester (a model) gave the lead. **Fixed**, at first only up to a round trip of about 1.6 s.

**Symptom.** From a backup of `fleet` that lacked the console, through a proxy with a round trip of 900 ms, `client add` exited with 0 and the console's earlier bundle stayed valid.
It printed its note for a missing network, although 7 members were connected.

**Cause.** One timeout of 2.5 s both detected a missing network and bounded the call, which takes several round trips.

**Fix.** The calls have the default timeout of 15 s. `GroupCalls` ends them early only from 5 s on, after 2.5 s in which no group answered, and only if no pending group is connected.
Without the network the command once waited 2.5 s twice; it now spends all 5 s on the first connection, and then omits the announcement.
Answers that keep arriving therefore also extend the wait for many groups; that was not run on real groups.

**Test.** `GroupCallsTest`. Its first test fails if the wait ends at the connect timeout. `DeploymentTest.additionSpendsItsWholeOfflineTimeOnTheFirstConnection`
failed with two waits of 2.5 s. On a real cell:

| round trip | before | after |
| --- | --- | --- |
| 600 ms | revoked, but unconfirmed | revoked |
| 900 ms | stays valid | revoked |
| 1,200 and 1,600 ms | stays valid, with two waits of 2.5 s | revoked, in 32 and 42 s |
| 2,000 ms | the same | stays valid, with a note: the read of the roster expires |
| 3,000 ms | the same | stays valid, with a note: no member connects within 5 s |

**What remains.** The manual promises success after 5 s without the network, and until then a link that is slow enough looks the same. So some threshold stays. A repeated
command finds the client in the directory, and then revokes or fails. `GroupCallsTest.waitsForAGroupThatConnectsAfterTheConnectTimeout` was expected to fail.

**Cost.** A group that is connected but does not answer delays the command by 30 s, not 5 s.

**Negative result.** Without the network, `add` for a console had once taken 15 to 17 s with 300 groups on a loaded machine. With `fleet` on tmpfs it took 7.0 s (6.7 s before
this change), against 6.0 s with 1 group, the start of the JVM included. So the waits do not grow with the groups. The processor time does, from 1.5 s to 5.5 s.

**Outcome.** `client add` no longer guesses whether it has a network. It fails unless the groups answer, and `--offline` asks none. `GroupCalls` and its tests are deleted.
