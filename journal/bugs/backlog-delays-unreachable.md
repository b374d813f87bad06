# Behind a backlog on a slow link, an outage is reported late

Found by an independent tester (a model).

**Symptom.** `watch --from oldest` read 30,000 events at 1 Mbit/s while 4 replicas were suspended. Five followers printed `unreachable` after 4.7 to 11.1 s, and one without a backlog after 3.3 s.

**Cause**, from reading. While events arrive, [a report needs proof](backlog-reports-false-unreachable.md) that no answer is under way, and up to three answers in a row each wait for the link's queue:

1. `GroupProbe` has one read at a time. One that committed just before the outage is answered a queueing delay later, and only then is the next sent.
2. `RequestSender` has one status check at a time for each member. One that was sent within 1 s of the read proves nothing, and holds back the next.
3. The proof needs the answers of all 3 remaining members to a later check.

With a queue of 2 s, that is 6 s plus the resend timers. The limit of 10 s counts from the second read, so a report can come later than that.

**Rejected**, by reading.

| option | why not |
| --- | --- |
| Send the late check without waiting. | It removes only the second delay. A status does not name its check, so the early one's answer would count as proof, unless every request counted its checks for each link. |
| Overlap the reads. | It removes only the first delay, adds requests to a saturated link, and changes a rule in which three fixes have each caused a bug. |
| Lower the limit of 10 s. | A healthy group behind such a queue is then reported as unreachable again. |

The last delay remains with any rule, since until the queue has drained, a follower gets the same bytes from a group that commits and from one that does not.

**Test.** `GroupProbeTest.reportsOutageWithin3SecondsPlusOneQueueingDelay` shows the first delay, and was expected to fail. The script is `fixes-of-clients/backlog-delays-unreachable`.

**Closed** by [pushed progress](../pushed-progress.md), which has replaced the probes above and their tests. See `ProgressTest.reportsOutageWithin3SecondsPlusOneQueueingDelay`.
