# `no_coordinator` did not list the lost disks

**Found by.** An independent tester (a model).

**How it showed.** With hosts 0 to 2 damaged, host 0 printed `lostDiskHosts=[0]`, with which the runbook says that the
cell resumes.

**Cause.** The alarm printed the lists of the start rule, which look only at hosts whose logs the local one covers.
`newerReplicaHosts` had the same fault.

**Fix.** Each host prints both lists as the host with the best log sees them, and includes every empty disk.

**Cost.** None.

**Test.** `LogDamageTest.everyHostListsAllDamagedDisks`.
