# Upgrading into shards

## Problem

Each released group has its own log indexes, view numbers, incarnations, forks, epoch, agreed limits and application version. A shard has one of each.
Clients hold cursors with the old numbers, and the wormholes keep their keys and the history id.

## Where a shard's log starts

| option | why not |
| --- | --- |
| At 1, with positive offsets | Shard k has the id that group k had. A certificate of that group's old view 500 would pass for a newer view than the shard's view 10, and bring its dead keys back. |
| At the highest numbers of the shard's own groups | The same, since group k is usually in another shard than k. |
| At the cell's highest numbers, with offsets of 0 | `status` and the clients would show the same numbers. But a quiet group's indexes would jump, and a cursor in that gap, which only a restored backup leaves, would need its own rule. |
| At the cell's highest numbers, with negative offsets | Chosen. Each group continues without a gap, and the shard's first cold start is a fork at the group's own last index. |

The price: `status` shows a shard's numbers, which differ from a group's by a constant. Both only increase.

## What the groups of a shard may not share

- **Epochs.** The first start begins a new one, which is above all of them.
- **Limits.** Empty shard metadata looked sufficient, since 4 joiners soon declare their limits. But the views before the fourth would apply under the default retention of
  900 s, and could drop events that the operator keeps for longer. The shard starts with the highest of its groups' agreed limits. Those come from the state and not from
  the inventory, which may differ between hosts.
- **Versions.** Activating one would be a rollout that nobody pinned, with no image to fall back on. The upgrade refuses, and the old release finishes the rollout.

## The order of the steps

Hosts could compute the placement by its rule, and get the signature afterwards. Then a host with an edited inventory would convert into other shards than the signed
ones, and nothing would say so before the start. So the administrator's step comes first, and a host refuses without its file. That step only adds files, so it now
happens before the outage, and prints the hooks and the quota that the hosts will refuse. It only warns, since the running release still needs `{group}`.

The quota is read with `quotactl`, for the default and for each replica's user. The test machine's kernel has no quota format, so only the comparison and the
case without quotas have run.

## Speed and space

The first version converted one group after another, and checked the space for each. With 60 groups of 4 GB that is an hour of outage, and a refusal could come at its end.
It now replays all groups, checks the space for their sum, and then writes them, each phase in parallel.

One host of 0.3.0 with 7 groups, 1.9 GiB of `state.dat` and 1.7 GiB of new files, after a kill. The runs alternated on 32 cores with a load of 54 to 85. A heap of
300 MiB selects one thread, so that row also has the smaller heap. All six printed the same `state=`.

| threads | seconds | user CPU, s |
| --- | --- | --- |
| 1 | 57.0, 55.9, 60.4 | 31.9, 27.0, 29.5 |
| 7 | 19.8, 14.8, 13.0 | 38.3, 32.3, 33.5 |

Deleting each group's `state.dat` after its conversion would need the space of only one group. It was rejected, since the old release could then not start again, and `--undo` would be gone.

## Trials

Release 0.3.0 ran 7 groups on 7 hosts from `init` and `start`, with last indexes from 93 to 3,309, a rebuild, a revocation and a restore. Clients kept their bundles.

| cell | shards | result |
| --- | --- | --- |
| killed under load; the upgrade killed at 5 different steps | 2 | All 3,699 confirmed records were read. 21 cursors resumed at the right event, and 7 withdrawn ones were refused. |
| stopped cleanly and restored from that backup; upgraded, undone, run under 0.3.0, upgraded again | 5 | The same. The 7 cursors from after the backup were refused too. |
| a custom jar, killed | 1 | Every group had its own rows, and took new ones. |
| 1.7 GiB, killed; only one host kept its `state.dat` | 2 | All 350,000 records were read. |

The first two then survived a rebuild, a kill of all hosts and a replaced host. One run listed a rebuild of shard 1 among the old audit lines of group 1; the reader now keeps the field's name.

## Real cells of 0.1.0 and 0.2.0

Each release ran 4 cells of 7 hosts on loopback, once each: the grid application with 2 groups under 40 messages/s, and that release's
permits jar, each stopped with SIGTERM and with SIGKILL. Each host's upgrade was killed 2 to 4 times, after delays that grew from 2 s,
and the administrator's once or twice, until a run completed. All 8 cells started healthy, and the printed `state=` digests of a cell were equal.
None of 2,111 confirmed writes was above its point's stored value. The old bundles worked, each saved cursor continued with exactly the remaining confirmed alarms,
and a permit stayed with its holder. One host of 56 printed no digest in any attempt, probably because it was killed between its conversion and the output.

## Old formats outside `upgrade`

The old client row and the repair of 0.1.0's rosters moved into it. These branches stay outside:

| branch | reason |
| --- | --- |
| old cursors in `StreamCursor`, `StreamFollower` and `CursorFile` | Users keep cursors in their own files and databases, which no upgrade sees. Only the running group knows the log entry that an old cursor lacks. |
| `RowInputStream`, and the package of `UnseededRandom` | The serialized `Random` is inside an application's row, which may be compressed or signed. |
| grid events without a topic in `GridEvent.decodeIfGrid` | A jar that was built with 0.1.0 still emits them after its conversion. |
| a group without a roster in `Roster` | The state of 0.1.0 does not list the clients. Until the first roster commits, they would all be unknown. Importing the roster in the upgrade would remove the branch, but the digest would then depend on each host's copy. Not tried. |
| audit lines with `group=` or `REBUILD_SKIPPED` | The present format has neither an event of one group nor a skipped rebuild, so a conversion would lose evidence. |
| `ImageStore`: images of another release, and their replacements | The upgrade leaves `host.toml` and the old images for `--undo` and for old backups, so every start must map the one and skip the others. `recordUpgrade` and `HostBundle.listUpgradedImages` have callers only in `upgrade`, and could still move there. |

## Rules in detail

### How it works

No single host is sure to hold the last commits, so each reads all the cell logs, and takes the one that a cold start would.
A group's disks hold its last checkpoint and the messages since then, normally up to 10 s of them, but not their results.
The upgrade replays these messages with the old image's own code, in the sandbox. It then writes the rows in key order as the
[new store's files](../docs/concepts/storage.md), whose root depends on the rows alone, and leaves `state.dat` unchanged. A shard's first checkpoint lists its groups' roots.
Last it builds an image, and starts a new cell log from those checkpoints, with that image pinned.

It converts one group on each core, with 256 MiB of heap each. It replays all groups and checks the free space before it copies any state.
One group of 4 GB takes about a minute (one run with 20 million rows, on a busy machine, without a replay). A host with 7 groups and 1.7 GiB in all took
13 to 20 s with their replays (three runs on 32 cores that were shared with other load).

The replay must compute what clients were told. So it runs on the JDK and with the options that the replicas had, which the old release
recorded in `state/run` and in its image's cache. If a group has messages to replay, the upgrade refuses unless these checks pass:

- A second replay, in another JVM, gives the same state. If this host still has the previous checkpoint, that replay starts there, and must
  reproduce the last checkpoint on its way.
- If this host's replica had written a later checkpoint that was not yet committed, the replay reproduces that too.
- For your own application, the replicas' JVM is known. Where the records are gone, as in some backups, state it: set `GRIDCAST_JAVA_HOME`,
  and set `GRIDCAST_REPLICA_JAVA_OPTIONS` as the service had it, or to `""`. Under `replica_wrapper` it is never known.

After a refusal, or to rule out [what no check can detect](../docs/concepts/threat-model.md#what-is-trusted), leave no message to replay: stop the clients,
undo the upgrade of any converted host, restart the cell under the old release, and stop it again once it is healthy. Each group takes a checkpoint at such a start.
If an option keeps the replay from running, such as one that prints to standard output, also remove it from the service before that restart.

| message | what to do |
| --- | --- |
| `placement is missing` | Do step 2. |
| `has {group}`, `lacks {endpoint}` or `has a quota of` | See [changes to the hosts](../docs/tasks/upgrade-before-shards.md#changes-to-the-hosts). |
| `would hold groups with different applications` | Start the old release again, and finish the rollout, forward or back. |
| `intactLogCount=…` | It needs 6 intact logs, or 5 among all 7 hosts. For a host that lost its disk, add an empty directory of its name. |
| `no state directory holds node=…` | This host's replica was behind, or in a rebuild. Add that group's `state.dat` to one of the copies. |
| `has freeBytes=…` or `No space left on device` | Free some space, and run it again. It has deleted its partial copy, and the old release can still start. Rows whose format changes, such as all events of 0.1.0, need their space once more until the host is converted. |
| `committed batchCount=…` | Name a copy of every host. If no disk has the batch, the cell cannot be upgraded. |
| `different cells` | One of the copies is from another cell or deployment, or has another host's name. |
| `are the same cell log` | `state/wormhole` is a symbolic link on the hosts, and was copied as one. Delete the link in each copy, and copy that host's `state/wormhole/` in its place. |
| `applied records that no cell log holds` | The copies were taken while hosts ran, or the cell logs were restored without the replicas. Copy again, or start the old release and follow its alarm. |
| `holds no image of release …` | Copy that directory from another host's `images`. |
| `host.toml names image=… of another release` | Restore the `host.toml` and the `images` that the host had under the old release. |
| `group=… is in a rollout` | Start 0.1.0 again, and let the rollout finish. |
| `may get other results than its clients were given` | One of the checks above has failed. |
| `cannot encode option=…` | Run the upgrade in the service's locale, such as `LC_ALL=C.UTF-8`. |
| a `state=` that differs | Do not start the hosts; one with another state halts with `fork`. If it was given other copies or another placement, use `--undo` there, and run the upgrade again. Otherwise leave no message to replay, as above. |

### Applications

An image does not say whether its application is the unmodified bundled one, so the upgrade compares the jar's entries with its release as
javac 17, 21 and 25 compile it. If it takes an unmodified jar for a modified one, name the new `gridcast-grid.jar` with `--application`.
Under 0.1.0, every jar that was named with `--application` counts as modified.

A deployment's directory keeps your last jar as `application.jar`, for later builds. If that refers to classes of Gridcast that have moved,
the upgrade converts it too, and leaves the original as `application-before-upgrade.jar`.

Under 0.1.0 a group changed its application slot by slot. The upgrade takes the one that at least 5 slots ran. With fewer, either could
have answered a client, so it refuses.
