# A console's commands use the quotas of their substations

Open. Found by an independent tester (a model) of [the fix that causes it](bug-results-exhaust-substation-quota.md), also as `console-fills-group`.

**Symptom.** With `state_mib = 64`, a console's commands can make a small substation's new points be refused, and commands to 40 substations can fill the group.

**Cause.** Retained commands, selections and history count toward their substation, up to about 3 MiB each, and toward no console.

**Why the fix stays.** This usage is bounded and consists of stored rows. The earlier drift had no bound, and ended in refused selects in plain use.

**Not tried.** A separate usage for each substation's commands, with a limit for each console.

**Test.** `CommandsTest.unansweredCommandsUseNoQuotaOfTheirSubstation` is expected to fail.
