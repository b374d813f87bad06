# `client add` gave up on a group that it was connected to

An independent tester (a model) gave the lead. Fixed for every link on which a member connects within 2.5 s.

**Symptom.** From a backup of `fleet` that lacked the console, through a proxy with a round trip of 900 ms, `client add` exited with 0 and the console's earlier bundle stayed valid.
It printed its note for a missing network, although 7 members were connected.

**Cause.** One timeout of 2.5 s both detected a missing network and bounded the call, which takes several round trips.

**Fix.** The calls have the default timeout of 15 s. `GroupCalls` ends them early only after 2.5 s in which no group answered, and only if no pending group is connected.
Answers that keep arriving therefore also extend the wait for many groups; that was not run on real groups.

**Test.** `GroupCallsTest`. Its first test fails if the wait ends after the first 2.5 s. On a real cell:

| round trip | before | after |
| --- | --- | --- |
| 600 ms | revoked, but unconfirmed | revoked |
| 900 ms | stays valid | revoked |
| 1,200 and 2,000 ms | not run | stays valid, with the note: no member connects within 2.5 s, so the network counts as absent |

**Cost.** A group that is connected but does not answer delays the command by 30 s, not 5 s.

**Negative result.** Without the network, `add` for a console had once taken 15 to 17 s with 300 groups on a loaded machine. With `fleet` on tmpfs it took 7.0 s (6.7 s before
this change), against 6.0 s with 1 group, the start of the JVM included. So the two waits do not grow with the groups. The processor time does, from 1.5 s to 5.5 s.
