# Upgrading stored data

## Problem

A stopped cell of 0.1.0 has committed entries after its last checkpoint. Their batches are in the old request format,
and their results came from the old executor, which had no quotas or rosters. The 7 logs end at different records,
and none says how far it is committed.

## Options

| option | why not |
| --- | --- |
| The running code reads old logs and batches | It would keep lanes, two request formats and two executors for ever. |
| Convert each log record by record | Replicas would replay the tail with the new rules, which can refuse a write that was acknowledged. |
| Run the old release until a final checkpoint, then convert that | It needs the network and a way to bar clients, which the release lacks. |
| Convert on one machine and let the others fetch | For a while the converted data has one copy. |
| Every host converts from copies of all logs | Chosen. The copies exclude `state.dat`, so their size does not depend on the state's. |

The old formats are read by the old jars, which every host has in its image, through reflection. A second
implementation of the old cell state and executor could differ from the first, and only the
first gave the answers. The application runs in a child process that reaches the state through a pipe, so
it needs no file access and no privilege.

New tree nodes go to the free space of `state.dat`. The old committed checkpoint stays intact until the new replica
starts, so the upgrade can be repeated, and it needs no second copy of a large state.

The fixture was written by the release and killed with SIGKILL, so that it has such a tail.

## What failed

The fixture's cell logs are too short to have a snapshot, and the first version failed on every log that had one.
An independent trial on a cell under load found it; `ReleasedLogTest` now covers it.

## The second release

Release 0.2.0 added two problems.

**Its images lack the wormhole**, and only its `CellState` turns cell-log records into a group's entries.

| option | why not |
| --- | --- |
| Read version 3 with the present classes | It would freeze the wormhole's commands and rules, or apply old records with new rules. |
| Copy its 1,500 lines into `upgrade` | A second implementation, which could differ. |
| An option that names the old installation | `dev` has none, and an operator may have removed it. |
| Ship its `gridcast-wormhole.jar` as a resource | Chosen: 367 KB. `mvn package` in `abfde75` reproduces it, with the SHA-256 `bc7fb39d…a82a2d`. |

**Its images hold only instrumented applications.** Instrumenting one again would count every step twice, and reject calls that were
within the budget. So the version stays as it is, and the methods of `Probes` that it calls are a stored format. The grid application is
recognized by the class that its jar registers, and replaced.

Its checkpoints decide results, since each drops the requests that were committed early. The replay therefore takes them where the release did.
`ReleasedLogTest` replays one interval of the fixture, and reaches the root that the release committed.

The history id is kept, for the cursors. The new log starts at index 1 all the same. Continuing the old index was rejected on paper: two hosts
that were given different copies would then order their logs instead of halting with `fork`. So the old watermark is checked against
the selected log, and then archived. The control frame's version rose too, or a host of 0.2.0 with its long log would have won the cold start.

Every slot starts again on endpoint 0, with a new directory and a new age. A guest of `reimage_command` is not restored by that, so the manual has the step.

## The third release

**The cell log's layout did not change, and its version rose all the same.** The new log starts at index 1 with the old history id. With equal versions, a host
that still ran 0.3.0 would talk to upgraded ones, and after 32 cold starts its log no longer lists the branch of index 1, so it would cover theirs and win.
`start` could also have told a restored log from a new one only by replaying it. The forks of each group go into the new log, or a cursor would name an
unknown branch and be refused, and the record of what a restore withdrew would be gone.

**Its jars call probes that no longer exist**, and so do those of 0.2.0.

| option | why not |
| --- | --- |
| Keep the old probes as empty methods | Code for an old format in the worker, for ever. |
| Replace each deleted probe with `POP`s, and rename the others | The jar keeps the old step prices and guards, and each later change of a probe needs another table. |
| Use `application.jar` | Only the administrator has it, and only the last build. |
| Undo the instrumentation, and build as for a new jar | Chosen. It depends only on the released instrumenters, which never change. |

Every probe follows the code for its own arguments, so one backward pass that counts the stack removes nearly all. `ReleasedJarsTest` runs the releases' own
instrumenters on Jackson, Guava and Kotlin's library, over 4,000 classes, and compares each restored method with the original. Four things cannot be
restored, and stay as 0.3.0 ran them: finalizers, constants such as `availableProcessors`, parallel operations, and `ThreadLocal` against its subclass.
One trap: 0.3.0 turned `System.nanoTime()` into a guard and the constant 1. Removing only the guard would have turned a rejection into a wrong value.

**The grid's rows for gateways changed.** A kept, modified grid jar reads the old rows, and the new build that the manual told its operator to roll out could not.
So `upgrade` takes that build, and refuses such a group without it.

Reading a release (`Released*`, `CheckedReplay`) is now apart from writing the present format (`OfflineState`, `StateMigration`). The price is a second scan of
each `state.dat`.

One host with 325 MiB of state took 23.0, 27.3 and 25.9 s under the launcher's C1, and 17.3, 19.2 and 19.9 s with C2, alternated on a machine whose load was
50 to 90 on 32 cores. That includes the replays' JVMs. A `dev` directory of that size took 47 s for each host, since the search for uncommitted checkpoints
scanned all 7 hosts' files. Each host now searches its own.
