# `status` said `healthy` while the cell committed nothing

**Found by.** An independent tester (a model).

**How it showed.** With the log's disk frozen on 4 hosts, every `publish` timed out, and all 7 hosts reported `healthy`.

**Cause.** A status counted as current if its host heard a coordinator, and hosts with a hung disk still answer.

**Fix.** A host that has known of a record for a host timeout without applying it is not current, and raises
`no_coordinator`. Probes name a sync that has taken that long, and every host raises `host_unreachable` for it. A cell
without any client appends nothing, and notices at its next record.

**Cost.** Two bytes in a probe, and a field in the admin protocol.

**Test.** `HungDiskTest.noHostIsCurrentWhileFourDisksHang`.
