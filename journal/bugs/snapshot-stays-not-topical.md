# A snapshot during a gateway's stall left points `not_topical` for good

Found by an independent tester (a model). Fixed.

**Symptom.** After a stall of 5 s, a follower kept the flag on 5 of 10 points, while reads showed them as good.

**Cause.** A snapshot used the read's quality, whose flag for a missing heartbeat ends without an update in the stream.

**Fix.** The query `ScanSnapshot` gives the quality that the stream has, with the gateway's deadline. The lines have `evidence` and `topical_for_ms`, so the manual's rule covers them.
A group that still runs the application of 0.4.0 refuses that query, and gets the old one.

**Rejected.** Publishing all points again after each lapse adds load exactly when a link is saturated.

**Cost.** At first, a follower that ignored the rule [saw a dead gateway's points as good](snapshot-shows-dead-gateway-as-good.md).

**Test.** `SnapshotQualityTest`. It needs the new query, so only the tester's script was seen to fail before.
