# Monitoring

## Problem

An operator must watch 300 groups on many machines. The wormhole may not grow an HTTP server, and up to
2 replicas of each group lie in what they report.

## Decisions

- **The host's supervisor serves the endpoints**, from a status call that is cached for a second. They use
  the TCP port with the number of the host's UDP control port: it is already unique for each host, also
  with 7 hosts on one machine, and the dashboard finds it in the inventory. One fixed port would collide.
- **`/status` reuses the admin encoding**, which is versioned, bounded and fuzzed, so the dashboard runs the
  same merge as `gridcast status`. Parsing `/metrics` would have needed a second model of a group.
- **Replicas' figures count from the third-highest report**, on the page and in critical alerts. With the
  maximum, one liar could page the operator at will. The cost is that a request that is late at only
  two replicas raises no alert.
- **Exclusions are counted from the audit log.** A small replica is rebuilt in 0.6 s, so a gauge that is
  scraped every 15 s would miss nearly all of them.

## Found by looking at the page

- A group with a convicted suspect still in its view showed 2 faults to spare. Suspects now count.
- The latency columns were cut off at 1,440 pixels; the slot columns now shrink, and 1,280 is enough.

## History and plots

The page showed only the present, so a rebuild of 0.6 s or an outage that had ended left no trace.

- **Hosts record the history.** A record in the browser or the dashboard process lacks what happened before either
  started. The audit log has exclusions and rebuilds, but no stall and no start time of an alarm, and the wormhole may not grow.
  So each launcher samples its status every 2 s, and the dashboard merges the overlapping periods of all hosts.
  A host that does not answer is left out, since its open periods would never end.
- **Each type has its own bound.** With one queue, a replica that alternates between silent and active could evict an outage.
- **For a rate, differences first, then the third-highest.** Counters begin at 0 with each incarnation, so correct totals differ widely.
  Two liars could move the third-highest total from one correct value to another, and its difference would show a spike.
- **A rate divides by the time between a host's own answers.** Remote hosts are polled every 2 s, which would
  otherwise add up to 20% of error to an interval of 10 s.
- **That method failed for late messages.** After a stall the table showed 4 and the plot 0. Three reports of one request need not
  fall into one interval. The plot now shows the growth of the table's total, which liars cannot raise above every correct count.
- **One host cannot report that its cell is down.** At first, a paused wormhole made its launcher record an outage of the whole cell.
- **The plots are plain SVG**, since the page has no build step and its policy forbids inline styles and HTML sinks.

The screenshot is a real cell of 12 groups under load, with each host in its own network namespace. Four replicas were
paused with SIGSTOP, and then one host's wormhole was paused and its link cut.
