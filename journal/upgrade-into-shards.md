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

## Old formats outside `upgrade`

The old client row and the repair of 0.1.0's rosters moved into it. These stay outside, since no upgrade rewrites their data: cursor files with `HistoryId.UPGRADED`,
audit lines with `group=` or `REBUILD_SKIPPED`, and the image store's test for an image of another release, by which it refuses one.
