# The manual contradicted itself, the code or the requirements

**This bug is open** for the rows marked so. They need a change of the system, since a narrower promise is no fix.

**Found by.** A reviewer (a model), who listed every promise of the manual.

| | subject | outcome |
| --- | --- | --- |
| 1 | the deadline needs spare CPU | **Open:** [the deadline under load](deadline-missed-under-load.md). |
| 2 | an attacker with root on a host | Fixed by [a separate wormhole](../host-agent.md) and [reinstallations](../reimaging.md). The layout on one machine still trusts root, and `status` says so. |
| 3 | "never lost" and the operator's orders | No error: a forced start and a replay give up messages only on an explicit order. The README names both. |
| 4 | 3 or 2 lost disks | The threat model's bound of 2 of each and 3 in all is what the cold start implements. The README and the runbook omitted parts of it. |
| 5 | bounded rebuilds | **Open.** With fewer than 4 other members a slot outlives its bound, since its removal would stop the group. |
| 6 | the wormhole orders every batch | **Open.** It is the design, and the architecture page gives its price. |
| 7 | a hostile primary delays a large message | Fixed. See [the bug](hostile-primary-delays-distant-client.md). |
| 8 | the deadline on one machine | Corrected: the performance page names the runs that missed it. |
| 9 | the 4 GB rebuild, and the fleet's state | The README gave the best of 8.3, 8.7 and 11.7 s, and omitted the fleet's 8 MiB a group. |
| 10 | 4 accusers exclude a member | Corrected: they make a suspect, whose exclusion waits for the budgets. |
| 11 | crashes on a full disk | Corrected: they make no suspect. |
| 12 | a retry returns the first result | Corrected: the protocol page links the limit on stored replies. |
| 13 | work inside one JDK method | **Open:** [its own bug](jdk-work-stops-group.md). |
| 14 | each alarm once | **Open** for a pulse without a time tag that equals an unacknowledged alarm. The gateway's page states the rule. |
| 15 | a suspend and expiry | Corrected: the client's page names a freeze that the kernel cannot see. |
| 16 | changing the application | Corrected: a rollout changes it. |
| 17 | the archive's version | The build and the deployment page have 0.3.0. The README had 0.1.0. |
| 18 | the defaults in `plan --help` | Corrected to 5120 and 8. |
| 19 | the admin calls | Corrected: there are six. |
| 20 | removed features | The Javadoc is corrected. `audit --help` says that `REBUILD_SKIPPED` is only in the logs of 0.1.0, which stay readable. |

**Test.** `ThinLinkScenarioTest.firstLargeMessageOfADistantClientMeetsTheDeadlineBesideASilentPrimary` covers row 7. Rows 1 and 13 have
expected failures under their own bugs. Rows 5 and 6 are limits of the design. `ThreatModelTest` has an expected failure for row 5.
