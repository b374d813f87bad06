# A backup during a rollout cannot be restored

**Found by.** An independent tester (a model).

**How it showed.** Two shards ran different versions. `backup` replaced the earlier backup, and `restore` refused the new one with either jar.

**Cause.** Each group accepted only a snapshot of its own version, and a restore needs all groups.

**Fix.** The command decides for the whole backup, and gives each group its own version's label. It accepts the version of the group that activated one last, whose time each group now
stores in a row. A backup of 0.4.0 has no such row, so it restores with either version, and the command names the groups that change.

**Cost.** One row for each group. A restore that changes a version reads the backup once more.

**Options not taken.** Refusing the backup would leave a halted rollout without backups, and would not help those of 0.4.0. Accepting any version of the pinned image fails in a new
deployment, whose image has one. Accepting either version would let `format` put a group back on the older one in silence.

**Test.** `RestoreVersionsTest`.
