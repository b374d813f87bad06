# Leads on extensions and verified calls

Independent testers (models) read these in the code of 0.4.0.

| lead | outcome |
| --- | --- |
| Aborted calls keep both shared workers loading, so other groups wait. | The [throttle](bugs/guard-faults-are-not-throttled.md) allows one in 8 s for each account. Another group's latency was not measured. |
| An aborted validation at a claim gives no result, and a later claim is granted. | Reproduced in a unit test, and [fixed](bugs/faulty-claim-validation-retried.md). |
| A backlog of valid events exceeds one call's budget again and again. | Reproduced in a unit test, and [bounded](bugs/guard-faults-are-not-throttled.md). The first such batch still raises `application_failed`. |
| A rejected lease timer disables the next one. | Reproduced in a unit test, and [fixed](bugs/rejected-lease-timer-disables-next.md). |
| A backup takes its version from a later reply than its checkpoint. | No bug. The group has then activated that version on the same state. |
| In a commit stall of over 2 s, a member votes for a timeout beside its result, and lost frames could reorder the two. | Not reproduced. That vote is how a mismatch ends. It would drop a correct timer of a user's application, or fail a correct validation. |
| A restore drops queued requests without a reply, so a member's list of arrivals grows until its rebuild. | [Fixed](bugs/restore-leaks-arrivals.md). |
| One shard activates a version between a move's check and its adoption. | Not reproduced. The group stays paused until the other shard has activated it too. |
| `topical_for_ms` overstates by a call's wait in the queue. | Reproduced in a unit test, and [fixed](bugs/topical-time-includes-queue-wait.md). |

## The feeder example through the operator's procedures

`experiments/extension/check-feeder` runs the example on 7 hosts with 2 shards, 2 scripted outstations and their gateways. One feeder is isolated after a fault, and the other is in service.
A console sends three forbidden commands all the time. After each step a permitted command must execute, and the outstations must have executed nothing else.

The steps are a rollout by rebuilds, a kill of the active gateways, a move, a kill of all hosts, and a backup with its restore. The restored extension must then reset the feeder, and isolate a new fault.
Two runs took 6 and 11 minutes on a loaded machine. The extension refused 4,991 and 6,469 commands, and accepted none. In each, one more had an unknown outcome at the kill, and was never executed.

**Wrong first version.** The permitted command had `--feedback`, and was `unknown` after the takeover. That is right, since a connection needs 40 s to settle after a kill.
