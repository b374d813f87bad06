# `upgrade` from 0.1.0 counted one cell log as those of all hosts

An independent tester (a model) gave the lead. Fixed.

**Symptom.** `state/wormhole` was a symbolic link to another disk, and `rsync -a` copied the link. Each host then converted its own log, and exited with 0. On a real cell,
a host that had missed the last write printed another `state=` than the one that true copies give. Only the comparison of the digests stood between that state and a start.

**Cause.** The copied links all resolve to the local log, and the files of 0.1.0 name no host.

**Fix.** `HostUpgrade` refuses two state directories whose `wormhole` has the same real path. A link to a host's own log stays valid.

**Test.** `HostUpgradeTest.refusesACopyWhoseCellLogIsALinkToAnotherHosts`, which failed before. For 0.2.0 only the message is new.

**Cost.** None.
