# A saturated cell excluded and restarted correct members

**This bug is open.** One cause is fixed, and the run has not been repeated.

**Found by.** The developers (models), with `muravia-grid-cell.toml` on separate machines at `302baed0`.

**How it shows.** On hosts without idle cores, 6 correct members were excluded for flooding, 5 replicas exited with `too far behind the shard`, and others were still behind at the end. A fifth of the messages expired, and the slowest took 208 s.
[Runs of two earlier builds](../grid-baseline.md) on the same machines had no such exclusion or exit.

**Evidence.** All these replicas ran on hosts 0 to 2. The hypervisor withheld 20% of host 0's cores, and 37% of host 1's. They cast few direct votes, and fetched most batches.
The first members of shard 0 on these hosts had `MISSING_BATCH=1` when they exited.
Shard 1, whose attackers were idle for 130 s, had a joiner that took 182 s, a lagging member, and two hostile members that lacked a batch. That leaves 3 of the 4 votes that a commit needs.

**Cause.** [A lagging member's retries](fetch-retries-exclude-member.md) got it throttled and excluded, which is fixed. That a throttled member's missing batches caused the exits and the stalls is inferred from the counters.

**What remains.** A replica that is slower than its shard still exits at 262,144 unapplied entries, or when its peers have released a batch that it lacks, and then restores a checkpoint.
Nothing slows a shard down for a member outside its quorum, and a running member cannot skip to a checkpoint.

**Test.** None for the exits and the stalls.
