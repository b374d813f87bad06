# A disk without inodes stopped its replicas, and raised no alarm

Found by an independent tester (a model), on real hosts: `reproductions/core/missing-inodes-raise-no-alarm`.

**Symptom.** With all 7 disks out of inodes, a shard was down for 55 s while `status` listed no alarm.

**Cause.** Since [the exits no longer count as crashes](missing-inodes-count-as-crashes.md), they raise no `crash_loop`. `disk_low` looked only at free bytes.

**Fix.** `disk_low` also appears below 10,000 free inodes, or a tenth of all if that is less. The JDK cannot count them, so the status runs `stat -f`.

**Cost.** One process for each host's status, at most every 5 s, so the alarm can be that late.

| considered | why not |
| --- | --- |
| Create a file, as the wormhole does. | It gives no early warning, and `status` would wait for a stalled disk. |
| Let the launcher raise the alarm. | Its alarms reach the status through a file, which needs an inode. |

**Test.** `DiskAlarmsTest.reportsDiskWithFewFreeInodes`.
