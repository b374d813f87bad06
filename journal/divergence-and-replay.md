# Reporting a faulty application, and replaying its group

A non-deterministic application stopped its group about 43 s later, when the window of 4 uncommitted
checkpoints was full, and nothing said why. A call that loops inside the JDK or exhausts the heap stopped it
at once. Every successor applied the same entries with the same version, so the group stayed down.

## When a group has diverged

| rule | outcome |
| --- | --- |
| No 4 of the present members can match | With 5 members, 2 hostile ones raise the alarm. |
| No 4 of the 7 slots can match | Misses 4 members with 4 roots, and a split of 3 and 3 beside a dead host. |
| No 4 match, and 3 votes differ from the most frequent (chosen) | Whichever 2 are hostile, two correct members disagree. |

A split of 3 and 2 among 5 members looks exactly like an attack, and raises [`divergence_undecided`](bugs/five-member-divergence.md).
The coordinator compares each member's first vote after the committed checkpoint, and not the votes for one index:
a checkpoint is also due after 12 MiB of writes, so diverged replicas may choose different indexes. The finding
goes through the cell log, because `status` on a host asks only that host's wormhole.

## Naming the call

| option | outcome |
| --- | --- |
| Catch the error and report it | Replicas run with `ExitOnOutOfMemoryError`, and the kernel's kill runs no handler either. |
| Tell the wormhole before each call | A system call for each message. |
| Every replica stores its call in a mapped file | A store to a page under write-back can wait for the disk. |
| Only joiners do (chosen) | They replay the fatal call. The alarm comes three restarts after the first exit. |

A hang needs no file: a thread samples a reference, which costs each call two release stores. It does not end
the replica, since the successor would hang as well, and a slow disk looks the same.

The first marker had no version. On a real cell, the corrected replicas then read their predecessors' marker,
and raised the alarm again after a successful replay.

## Getting the group going

| option | outcome |
| --- | --- |
| Skip one entry | Does nothing for divergence, where only a range is known, and the next such message stops the group again. |
| Adopt one replica's state | That replica may be hostile. |
| Discard the entries after the checkpoint | Loses acknowledged messages. |
| Apply them again with the pinned version (chosen) | One command, and the recovery path of a power failure. Results change only where the versions differ. |

In a `dev` cell of 2 groups, `gridcast replay` took 1.15 s after divergence, 1.27 s after a backtracking regular
expression and 1.30 s after an allocation of 1.8 GB, the command's own start included. A second run took 1.61, 1.28 and 1.47 s.
