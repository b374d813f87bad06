# Which disks belong to a cell

## Problem

A cold start picked the log with the highest term, whoever had written it. Another deployment's disk replaced
the cell's data. Three old disks undid a forced start. Six formatted hosts erased the seventh's copy. Separately, one
host with syncs of 300 ms, or with two broken links, blocked every cold start.

## Where a history's id comes from

| option | verdict |
| --- | --- |
| `format` draws it | Hosts are formatted on separate machines, so they would draw 7. |
| the first coordinator draws it, and each host stores it in a file | The file and the log change in two steps. A power failure in a first start would halt hosts that hold no data. |
| it is the hash of the record that begins the history | Chosen. It changes atomically with the log, and a truncation undoes it. |

Every cold start marks its first record, and a log position lists the last 32 such marks. One question then
decides votes, cold starts and halts: does this log hold all that can have committed in that one?

- Marking only formats and forced starts missed six hosts that run from backups. They start by themselves, in
  the same history. Records therefore carry a commit index, and two logs diverge if their marks differ below it.
- Halting on the first probe of a newer history was rejected: one disk could then stop six hosts. A host halts
  only when 4 others run without it.
- The halt is not stored. The disk stays as it was, and the right disk needs no further step.
- A history takes no commands until its first record commits. Until then a later term may discard it.

## What counts as a formatted disk

A host without records may have been formatted again, or may have missed the first start.

| rule | failure |
| --- | --- |
| it has been in no term | A host that was off during the first start, with 2 rolled-back disks, blocked the cell (simulator). |
| and a record names one of its boots | The record can commit before the host has synced anything (simulator). Six formatted hosts whose first start was interrupted counted as intact, and adopted the seventh's history (simulator). |
| it has no record, and the log says that it once synced one | Chosen. It costs one byte in each record. |

## Cold start with slow disks and broken links

The candidate began a new term every 250 ms, which voided the promise that a slow host was still syncing. A longer
timeout only moves the limit. Probes now say that a promise is being synced, and no new term begins meanwhile. After
3 s such a host counts as absent, and the open campaign can still win.

The lowest host among equal logs was the only candidate, even if it could not reach everyone. Probes now say whom
a host hears, and whether a rule lets it start. A host yields only to one that can.

A foreign host gives no promise, and counts as a lost disk. The model loses a commit unless the number of such
hosts in one campaign is bounded, since a lost disk can recover and another be lost meanwhile.

## Rules in detail

A wrong disk never replaces the cell's data, and keeps its own. Its host halts: it runs no replica,
changes no stored data, and raises `FORK`. The others name it in `HOST_UNREACHABLE`.

| the disk | its host halts |
| --- | --- |
| has the log of another cell or host, or another cell's replicas | at once: they carry the cell id, and the log also the host's index |
| is of another history, with records that the cell lacks | once 4 other hosts have a coordinator |
| has committed other records in the same history, as when 6 hosts ran from backups | the same |

A cell's first start and each forced start begin a history, whose id is in view certificates and
cursors. Terms are compared only within one history. A log remembers where its last 32 cold starts were,
so a host that missed a forced start rejoins if that start gave up none of its records. Otherwise it
halts, even if they never committed, which it cannot know. While it runs, it counts as one of the 7 in a
cold start.

Each boot decides this anew, so the right disk ends the halt. Only a host that saw its coordinator
contradict an applied record stays halted, by the file `fork-v1`.
