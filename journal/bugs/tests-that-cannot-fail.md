# Checks that could not fail

**Found by.** A reviewer (a model), in the journal and the manual.

| | what could not fail | outcome |
| --- | --- | --- |
| F10 | the clock's tests were never seen failing | Nine mutations of the clock's rules, from reading the wall clock to trusting a probe of another boot, each fail `AgreedTimeTest`, and each of its 10 tests fails for at least one. The other tests of that time are not listed anywhere, and were not mutated. |
| F16 | the audit's outage phases check no deadline, so a client can stall while its group serves others | A call must now end before its group has served later ones in 5 consecutive seconds: `CheckerTest.detectsClientThatStallsWhileItsGroupServesOthers`. `RestartLatencyScenarioTest` checks such stalls in the simulator. |
| F16 | its last phase exceeds the fault bound, and an unavailable stream counts as lost | Unchanged. Both cause false alarms, and hide nothing. |
| F17 | `max_late_commands = -1` dropped all checks of recovery | The exposure bound is now always checked, in `ReportBuilderTest.checksTheExposureBoundWhenLatenessIsUnlimited`. The other three depend on timely hosts, and are still dropped. |
| F17 | the benchmark cannot see a missing sync | Unchanged: SIGKILL keeps the page cache. `BrokenVariantTest` shows that the simulator sees it. |
| F17 | gaps of a subscriber over 50,000 updates behind; incomplete messages in `blackout.toml` | Unchanged. Such a gap is announced and documented, and a message that expires in an outage is answered; an unanswered one fails the run. |
| F20 | the mutation "admission before the boot record commits" survived | `BootRecordScenarioTest` catches it, and `BrokenVariantTest` requires that. |
| F20 | the log's model has at most 5 hosts, no model has the rollout's halt, and nothing checks that the code refines the models | Unchanged. These are gaps in coverage, which the manual names. |

F9 is in [the gateway's lease tests](gateway-lease-tests.md).
