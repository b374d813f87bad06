# A snapshot gave good quality to a dead gateway's points

Found by an independent tester (a model). Fixed. The fix of [snapshot-stays-not-topical](snapshot-stays-not-topical.md) caused it, and no release had it.

**Symptom.** Between 4 and 20 s after a kill, reads had `not_topical` and a snapshot did not. A program for 0.4.0 does not know a snapshot's deadline.

**Cause.** The snapshot left the flag to the follower, since no update clears it.

**Fix.** The client sets the flag if the deadline has passed, and gives the point again after the next heartbeat (`LapsedPoints`). Until then its cursor asks for a new snapshot.

**Rejected.** The flag with a key that says how to clear it: a program for 0.4.0 would keep the flag for good again.

**Cost.** A `point` can follow `snapshot_end`, and a restart during a lapse repeats the group's snapshot.

**Test.** `LapsedSnapshotTest`.
