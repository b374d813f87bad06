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
| A restore drops queued requests without a reply, so a member's list of arrivals grows until its rebuild. | Plausible from reading, and neither reproduced nor fixed. It loses latency samples, and no data. |
| One shard activates a version between a move's check and its adoption. | Not reproduced. The group stays paused until the other shard has activated it too. |
| `topical_for_ms` overstates by a call's wait in the queue. | Not changed; see [extensions](extensions.md). |
