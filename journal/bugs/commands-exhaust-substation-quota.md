# A console's commands used the quotas of their substations

Found by an independent tester (a model) of the first fix of [drifting usages](results-exhaust-substation-quota.md), also as `console-fills-group` and
`full-reserve-refuses-commands`.

**Symptom.** With `state_mib = 64`, 1,500 commands made a full group refuse a small substation's second point, and one console's commands to 39
substations filled an empty group. A substation that had used its reserve could not be commanded.

**Cause.** Retained commands, selections and history counted toward their substation, and toward no console.

**Fix.** Growth counts toward its sender again, and removed bytes are credited to their writer. No call can raise another client's usage.

**Test.** `CommandsTest.unansweredCommandsUseNoQuotaOfTheirSubstation`.
