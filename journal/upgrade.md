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
