# A CPU weight above 10,000 stopped the updates of all shares

Found by an independent tester (a model), from the source. Fixed.

**Cause.** In a cell of about 200 groups, a lone joiner's share gives a `cpu.weight` that cgroup v2 refuses. The failed write ended each round of `CpuShares`.

**Fix.** `CpuGroups.writeShare` limits a share to 100, on both versions of cgroups.

**Test.** `CpuGroupsTest.limitsAShareToTheRangeOfTheVersion2Weight`, which failed before. It ran on cgroup v1, so the kernel's refusal itself was not seen.
