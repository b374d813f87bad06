# What status and the dashboard can know

**Health.** A directory without a running host gave `unavailable` while its cell served clients. So did one host that was cut off. Both now give `unknown`.
A pid file could tell a stopped `dev` cell from an administrator's directory, but a copied directory has one too, so no answer always means `unknown`.
The exit code stays 3, which the manual already gave for "no wormhole answers".

The first rule called the cell unavailable if a host heard 4 hosts and no coordinator. That is wrong: it may lack only the link to the coordinator. It must hear all 7.

**Latency.** A wormhole keeps a replica's last report, so paused replicas showed their last good latency for ever. Reports of silent members, and all of an unavailable group, are now left out.
The metrics omit the series, since 0 would read as a perfect latency and NaN would spoil an average.

**Late count.** It was the third-highest of the replicas' counters, so with three nonzero counters one rebuild reset it.

| option | result |
| --- | --- |
| Count in the wormhole | Grows the trusted code, for an untrusted figure. |
| Keep the highest value seen | Hides new late requests until the new replicas pass the old count. |
| Sum each slot's incarnations | Three liars, one after another, raise the count for good. |
| Let a new incarnation continue from the group's count | Built. Two liars at a time cannot raise it. |

The dashboard polls every second for that, also without a browser. On a real cell with 5 replicas paused for 5 s, the page and the metrics showed no latency, and the count survived rebuilds of all 7 slots.

**What remains.** That pause added nothing to the count. Paused replicas see a request arrive only when they resume, and the two that waited look like two liars. The alarm `stalled` reported it.

## Rules in detail

A host is behind if it hears no coordinator, or if its cell log has been stalled for 3 s. The other six may still serve, so one host's
bundle then gives `unknown`: run `status` on another host, or use `--inventory`. The log counts as stopped if 4 or more
hosts were asked and all answers are behind, or if a host hears all others and no coordinator.
