# The size of the code, before and after

**Problem.** A review of `165f9e50` found that each defect had gained another class or inference. The aim was fewer rules, beside new features.
**The code grew by 21%, and only two of the counts below fell.**

| count | `165f9e50` | `74d34401` |
| --- | --- | --- |
| lines of product code | 127,273 | 153,439 |
| of those, in the wormhole | 15,004 | 15,262 |
| of those, in `upgrade` | 5,097 | 5,925 |
| lines of test tools | 29,547 | 35,359 |
| limiting classes | 55 | 56 |
| their lines | 4,740 | 5,469 |
| classes in feedback loops on overload | 9 | 7 |
| token buckets | 32 | 38 |
| notions of history | 9 | 8 |

## Method

`git grep -c '' COMMIT -- MODULE/src/main/java` counts lines, with comments and blank ones. The test tools are `audit`, `bench`, `hostile`, `simulator` and `test-support`.
The product is every other Java module but `examples` and `fuzz`, and the wormhole is `wormhole`, `wormhole-api` and `base`. A token bucket is a line with `new TokenBucket` in the product.

A limiting class is a file of the product whose name matches this expression. The review chose by reading, and counted 42 with 3,204 lines, but left no list.

    (Limiter|Limits?|Pacer|Throttler|Throttles|Governor|Bucket|Budgets?|Allowance|Quotas?|WorkLedger|(Backoff|Interval)Quorum|Controller|Meter|Contention|CpuShares|Gate|Admission|Window|Scheduler?|SlowCommandCounter)\.java

The review named nine classes in feedback loops. `RequestPacer`, `BackoffQuorum`, `OverloadController`, `SlowCommandCounter` and `CongestionMeter` are gone.
`LoadMeter`, `CoreWaitMeter`, `Contention` and `BulkLimiter` remain, and `BacklogGate`, `IntervalController` and `IntervalQuorum` are new. New windows of a single link or transfer are not counted there.

A notion of history is one of the review's nine names that the product's source still has. These are the files that mention each:

| notion | pattern | before | after |
| --- | --- | --- | --- |
| history | `[hH]istoryId` | 54 | 58 |
| history number | `[hH]istoryNumber` | 10 | 13 |
| branch | `[bB]ranch` | 34 | 53 |
| fork | `[fF]ork` | 55 | 59 |
| epoch | `[eE]poch` | 91 | 107 |
| truncation | `[tT]runcation` | 25 | 26 |
| origin | `GroupOrigin` | 26 | 27 |
| lineage | `\bLineage` | 4 | 0 |
| basis | `[bB]asis` | 5 | 9 |

The review expected only branch and epoch to remain. [One table](branch-ids.md) now decides whether an entry was withdrawn, but the other names stay, several in the public API.
The new `ShardLineage` lists a shard's branches for a host's rollback guard, and is not counted as a notion.

## The reproductions

They had six files named `cell.py`. Three were copies with different defaults, and are now [one fixture](../reproductions/README.md), as are the two copies each of `harness.py` and `outstation.py`.
That removed 1,070 lines. The other three run different cells: with namespaces and clocks, with failing disks, and with a rollout under `dev`. They share only the helpers for processes,
as a merge would have needed a new run of each script. `fixes-of-clients/lib/scenario.py` still starts its own `dev` cell.

After the merge, all 132 Python scripts were checked for unresolved imports and names, and only `clients/point-filter-list-matches-nothing` ran, and held.
Timeouts of the setup changed with the fixtures: `quorum` waits 120 s for its cell in place of 240, and `thin-link` 400 s in place of 180. No verdict's timeout changed.
