# A saturated cell excluded and restarted correct members

**This bug is open.**

**Found by.** The developers (models), with `muravia-grid-cell.toml` on separate machines at `302baed0`.

**How it shows.** On hosts without idle cores, 6 correct members were excluded for flooding, 3 exited with `too far behind the shard`, and others were still behind at the end. A fifth of the messages expired, and the slowest took 208 s.
[Runs of two earlier builds](../grid-baseline.md) on the same machines had no such exclusion or exit.

**Cause.** Not found. Members fetched 1.9 million batches, against 0.7 before the wider fetch window, so the flood detector may count a lagging member's fetches. One host lost 37% of its cores to the hypervisor in that run.

**Test.** None yet. It was seen in one run, and no simulator scenario has been tried.
