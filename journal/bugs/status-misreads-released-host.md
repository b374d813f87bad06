# `status` called a serving group paused on a host of 0.4.0

**Found by.** An independent tester (a model), on real hosts.

**How it showed.** Between the installation of this release and a host's restart, `status` gave `unavailable` and `group_paused` on 5 of 7 hosts, while the group committed.

**Cause.** The launcher's file `run/counters` has the reflective admin encoding. `GroupCounters` had gained two fields, the file had no version of its own, and the decoder accepted trailing bytes.
So the new fields came from the next record. `cold-start` read a moved group's ownership from the same bytes. It also took every replica of 0.4.0, which reports no ownership, to have the group's rows, so its guard never applied to those.

**Fix.** The file begins with a marker that is no valid count, so each release rejects the other's layout, and `HostCountersFile` reads the old one by its own records. `AdminDecoder` rejects trailing bytes, also in a remote host's answer.
Counters of 0.4.0 make no claim to have rows.

**Rejected.** A new file name: the run directory outlives a launcher, so the other release's file would stay and be read. Reading the old file as empty would show zeros for each group.

**Cost.** With hosts or replicas of 0.4.0, a truncation needs `--discard-groups` for each group that has moved into the shard, even if its rows remain.

**Tests.** `SharedShardTest`: `readsTheFileOfALauncherOf040`, `rejectsAdminMessageWithTrailingBytes` and `readsCountersOfVersion1`. `reproductions/operator/status-misreads-released-host`.
