# Leads on extensions and verified calls

Independent testers (models) read these in the code of 0.4.0.

| lead | outcome |
| --- | --- |
| Aborted calls keep both shared workers loading, so other groups wait. | The [throttle](bugs/guard-faults-are-not-throttled.md) allows one in 8 s for each account. In one run of `experiments/extension/measure-faulty-neighbours`, 3 groups faulted all the time, and none of the fourth's 99 commands failed. Their median was 58 ms and their maximum 2.5 s, against 49 ms and 0.6 s without faults, on a loaded machine. So a faulty group delays its neighbours, and does not stop them. More groups were not tried. |
| An aborted validation at a claim gives no result, and a later claim is granted. | Reproduced in a unit test, and [fixed](bugs/faulty-claim-validation-retried.md). |
| A backlog of valid events exceeds one call's budget again and again. | Reproduced in a unit test, and [bounded](bugs/guard-faults-are-not-throttled.md). The first such batch still raises `application_failed`. |
| A rejected lease timer disables the next one. | Reproduced in a unit test, and [fixed](bugs/rejected-lease-timer-disables-next.md). |
| A backup takes its version from a later reply than its checkpoint. | No bug. The group has then activated that version on the same state. |
| In a commit stall of over 2 s, a member votes for a timeout beside its result, and lost frames could reorder the two. | Reproduced in the simulator beside hostile members, and [fixed](bugs/outage-times-correct-call-out.md). |
| A restore drops queued requests without a reply, so a member's list of arrivals grows until its rebuild. | [Fixed](bugs/restore-leaks-arrivals.md). |
| One shard activates a version between a move's check and its adoption. | Reproduced in the simulator, and [open](bugs/activation-prolongs-move-pause.md). |
| `topical_for_ms` overstates by a call's wait in the queue. | Reproduced in a unit test, and [fixed](bugs/topical-time-includes-queue-wait.md). |

## The feeder example through the operator's procedures

`experiments/extension/check-feeder` runs the example on 7 hosts with 2 shards, 2 scripted outstations and their gateways. One feeder is isolated after a fault, and the other is in service.
A console sends three forbidden commands all the time. After each step a permitted command must execute, and the outstations must have executed nothing else.

The steps are a rollout by rebuilds, a kill of the active gateways, a move, a kill of all hosts, and a backup with its restore. The restored extension must then reset the feeder, and isolate a new fault.
Two runs took 6 and 11 minutes on a loaded machine. The extension refused 4,991 and 6,469 commands, and accepted none. In each, one more had an unknown outcome at the kill, and was never executed.

A third run, of 5c851b4c, took 8 minutes at a load average of up to 80, and needed no change of the script. The extension refused 5,120 commands, and accepted none. 4 more failed or timed out at the kill, and 867 found `serve` stopped for the restore.
A fourth, of b3430164, refused 4,699 and accepted none. The example's [repeated command](bugs/feeder-opens-upstream-breaker-at-takeover.md) came after it.

**Wrong first version.** The permitted command had `--feedback`, and was `unknown` after the takeover. That is right, since a connection needs 40 s to settle after a kill.

## An extension through a rolling upgrade from 0.4.0

`reproductions/core/history/run-upgrade --application extension` upgrades one host at a time under load, and rolls the new image out beside a pause and power failures.
An earlier run had 14 violations while its rollout was halted. 6 were bugs of 0.4.0. The other 8 were never traced, and its history is lost. These runs had 2 groups in 2 shards, no hostile host, and 40 or 200 calls/s:

| seed | calls | result |
| --- | --- | --- |
| 41 | 46,351 | 3 violations. Each was a receipt of `tag set` that [omitted an earlier epoch's command](bugs/tag-omits-command-of-earlier-epoch.md), in a group that still ran the application of 0.4.0. |
| 42 | 59,680 | No violation. Both groups activated the extension's new version, and a third power failure followed. |
| 43 | 33,027 | No violation, and no failed call. With `SKIP_FAULTS`, both groups activated under load, and the longest gap was 0.8 s. |

**The script was wrong.** It ended the checker's exemption for the rules of 0.4.0 after a fixed time, also in a group that had not activated. It now ends that for each group once `status` shows the activation,
fails if that does not come, and then cuts the power again. With group 0 exempt, the history of seed 41 has no violation. The same mistake may explain the 8, but nothing shows that.

Each run raised `rollout_halted`, the first two at a power failure: a replica on the new image missed the script's rebuild deadline of 4 s, at a load average of 80 or more.
