# Spacing a replica's rounds

With one kind of vote, the cell was as saturated as before, and later: 31% of `cell.toml`'s messages. The trace put most of a late
message's time before the vote and after the commit, and `core_wait` at over 200 ms.

The expectation was that saturation batches by itself, since requests gather while a replica waits for a core. It does so only for
the replicas that exceed their fair share. The others are scheduled at once, pay the full cost of cold caches for each
request, and leave the busy groups without a core.

A 100 s version of `cell.toml` on 7 hosts of 8 cores, one run each. The first row is of a build that was a few commits older.

| rounds | late of 540,436 | p50 / p99 ms | replicas' cores a host before the attacks | p50 then |
| --- | --- | --- | --- | --- |
| at every event | 226,377 | 151 / 2,041 | 4.2 | 26 |
| always 20 ms apart | 20,106 | 86 / 249 | 3.1 | 42 |
| 10 times the wait for a core apart, up to 20 ms | 32,167 | 78 / 556 | 3.9 | 32 |

The last was kept, because it adds nothing on a host that has cores to spare.
