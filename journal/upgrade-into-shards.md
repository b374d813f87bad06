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
