# Checks that could not fail

**This bug is open** for the audit's outage phases and its last phase.

**Found by.** A reviewer (a model), in the journal and the manual.

| | what could not fail | outcome |
| --- | --- | --- |
| F10 | tests that were never seen failing | **Not reached.** |
| F16 | the audit's outage phases check no deadline, so a client can stall while its group serves others | **Open.** `CheckerTest.detectsClientThatStallsWhileItsGroupServesOthers` is expected to fail. `RestartLatencyScenarioTest` checks such stalls in the simulator. |
| F16 | its last phase exceeds the fault bound, and an unavailable stream counts as lost | **Not reached.** Both cause false alarms, and hide nothing. |
| F17 | `max_late_commands = -1` dropped all checks of recovery | The exposure bound is now always checked, in `ReportBuilderTest.checksTheExposureBoundWhenLatenessIsUnlimited`. The other three depend on timely hosts, and are still dropped. |
| F17 | the benchmark cannot see a missing sync | Unchanged: SIGKILL keeps the page cache. `BrokenVariantTest` shows that the simulator sees it. |
| F17 | gaps of a subscriber over 50,000 updates behind; incomplete messages in `blackout.toml` | **Not reached.** |
| F20 | the mutation "admission before the boot record commits" survived | `BootRecordScenarioTest` catches it, and `BrokenVariantTest` requires that. |
| F20 | the log's model has at most 5 hosts, no model has the rollout's halt, and nothing checks that the code refines the models | **Not reached.** |

F9 is in [the gateway's lease tests](bug-gateway-lease-tests.md).
