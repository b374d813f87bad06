# A replaced host killed its joiner when the state exceeded `state_mib`

Found by an independent tester (a model). Fixed.

**Symptom.** After `state_mib` was lowered below a group's 2,400 MiB, a host with a new disk killed each joiner at its disk limit.

**Cause.** `ResourceMonitor` admitted a larger state only by what the host's own directory held at its start.

**Fix, cost and test.** Those of [stored-replies-exceed-disk-limit](stored-replies-exceed-disk-limit.md): the limit follows the size that the group
reports. That test starts the monitor on an empty disk.
