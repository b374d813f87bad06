# A saturated cell excluded and restarted correct members

**This bug is open.** Two causes are fixed, but a member that cannot even apply its shard's entries still restarts.

**Found by.** The developers (models), with `muravia-grid-cell.toml` on separate machines at `302baed0`.

**How it shows.** On hosts without idle cores, 6 correct members were excluded for flooding, 5 replicas exited with `too far behind the shard`, and others were still behind at the end. A fifth of the messages expired, and the slowest took 208 s.
[Runs of two earlier builds](../grid-baseline.md) on the same machines had no such exclusion or exit.

**Evidence.** All these replicas ran on hosts 0 to 2. The hypervisor withheld 20% of host 0's cores, and 37% of host 1's. They cast few direct votes, and fetched most batches.
The first members of shard 0 on these hosts had `MISSING_BATCH=1` when they exited.
Shard 1, whose attackers were idle for 130 s, had a joiner that took 182 s, a lagging member, and two hostile members that lacked a batch. That leaves 3 of the 4 votes that a commit needs.

**Causes.** [A lagging member's retries](fetch-retries-exclude-member.md) got it throttled and excluded. That a throttled member's missing batches caused the stalls is inferred from the counters.
The exits recurred without that, and without any fault: [a member that lacked CPU](../slow-members.md) read requests before it applied them, and did more work the further it fell behind.

**What remains.** A replica that is slower than its shard even without clients still exits at 262,144 unapplied entries, or when its peers have released a batch that it lacks, and then restores a checkpoint.
On one machine, applying and fetching took about 30 µs a request, against 75 µs for a member that serves its clients.

**Test.** `SlowMemberScenarioTest` and `LaggingMemberScenarioTest`. None for the remaining exit.
