# Leads on the clients that needed no change

| lead | finding |
| --- | --- |
| A substation that uses only HTTP cannot acknowledge its outbox. | True, and the manual now says so. Its commands leave the outbox at their expiry, and a full outbox refuses a command with a reason. An acknowledgement over HTTP would be a new feature. |
| `serve` reads the assignments once. | It reads them every 10 s, and now every 2 s until each cell has answered. |
| Hostile members that relay a console's connections can empty its channel budget at a correct replica. | That [no longer closes a link](bugs/reconnecting-streams-never-recover.md). From reading, new channels to that replica can still wait: they share its 50 tokens a second with the relayed redials, but keep each one that they win. Not run. |
| `plan --inventory` omits added and moved groups. | True, and [intended](bugs/inventory-status-down-after-group-add.md): it describes a file, and `group add` and `group move` check the placement. |
| With 2 inactive slots, an idle group's health is its members' claim. | [No observer can tell](group-health.md#progress). The group is at least `degraded`, and has the alarm `stall_undecided`, which says so. |
| `diverged` is missed if one of 3 contradicting replicas is rebuilt early. | [Counting it](bugs/successive-faults-raise-diverged.md) would let one hostile member at a time raise that alarm. Each host still raises `replica_diverged`. |
| A cursor of 0.1.0 or 0.2.0 misses a replay under those releases. | They recorded no fork, and a replay keeps indexes and times, so no stored byte shows it. The manual's page on upgrades says so. |
| `alarm list` exits with 0 if the bundle lacks groups. | It [names them](bugs/list-omits-groups-in-silence.md) on standard error. |
| A resumed `watch` was silent for 5 s after a restore and a move. | Not reproduced. `reproductions/clients/resumed-watch-is-silent` resumes 4 kinds of `watch` after a restore and each of 3 moves. Each printed its event within 1.2 s of one without a cursor. That one took 3.2 to 4.6 s, with the start of its JVM on a busy machine, which may be what was seen. |
| `watch` over 300 groups missed its goal of 30 s on 5 busy cores. | A goal of speed, with no lost event reported. Not measured again. |

The other leads were bugs: [a reserved point](bugs/program-publishes-reserved-point.md), [queued lines](bugs/fleet-delivers-expired-command.md), [reused numbers](bugs/acknowledgement-hides-alarm-after-restore.md),
[a snapshot's evidence](bugs/snapshot-lacks-evidence.md), [a cursor at a gap](bugs/cursor-at-gap-reports-false-restore.md), [a paused group](bugs/unreachable-comes-late.md),
[a delayed keyed command](bugs/delayed-command-follows-its-refusal.md), [connections without a token and the OpenAPI description](bugs/anonymous-connections-fill-serve.md),
[an outage across a resumption](bugs/resumed-stream-omits-reachable.md), [a newly assigned substation](bugs/serve-refuses-assigned-substation.md),
[an earlier epoch's command](bugs/read-shows-earlier-command-unclaimed.md), [the first cursor of `watch`](bugs/watch-saves-no-first-cursor.md), [a stream's first line](bugs/resume-loses-alarms-of-omitted-group.md), and those of [status](bugs/inventory-status-down-after-group-add.md) and [the audit log](bugs/audit-loses-events-after-move.md).

`reproductions/fixes-of-clients/manual-examples` runs the 14 shell commands of the pages on the control room, the fleet and HTTP on a real cell. Each did what its page says.
