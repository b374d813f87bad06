# A client's side of shards

## Positions that outlive a log

**Problem.** A cursor names a branch, an index and a time of its group's log. After an upgrade or a move, certificates describe another log, often under the same history id.

**First design.** The origin listed each earlier log with its history, forks and last index, and a cursor was valid if one of them held it. That fails on paper: a cursor's branch is the one on
which its subscription started, so its branch and its index can be of different logs, in either order. It also allowed 64 KiB on each link.

**Chosen.** The arrival is one more fork in one list, in group indexes. The existing rule for withdrawn positions then needs no new case, and the origin is at most 4.5 KiB, and 26 bytes for a new group.
The price: an upgrade takes 2 of the 256 entries, its arrival and its cold start. An earlier history is recorded only when the history changes, so a forced cold start still refuses every older cursor.

Three traps, each with a case in `OriginTest`:

- The old shard's log goes on after the group's last entry. A certificate's index, with the offset added, then names indexes that the new shard uses again. A request in flight took that
  as committed before its first transmission, so after an eviction it would count as never applied, and apply twice. A change of shard now discards that bound.
- For the same reason a running client must not compare a certificate's index with the arrival. It keeps the shard's positions and the group's apart.
- A replay of the new shard can fork before the arrival. That must not withdraw what the group brought.

**Left for the move itself.** A cursor that is saved at a gap between the freeze and the arrival has a certificate's index, and would be refused. A running client never returns to a lower
placement version, so a restore of the cell to before a move must issue a higher one.

## One link for several groups

**Problem.** An administrator of 300 groups had 2,100 connections, and 12 of them led to each process.

| option | result |
| --- | --- |
| a group number in each frame | Rejected on paper. A replica throttles a client by not reading its link, which would stop all its groups. |
| an HTTP/2 library | Rejected on paper. It has the same mechanism, but needs its own event loop and TLS stack. |
| channels with a window each, below `Link` | Chosen. Neither core knows of it. It costs 2 bytes and one copy for each frame, and nothing for a bundle with one group. |

Simulated at 100 Mbit/s, a small frame passes a backlog of several megabytes within 6 ms. The kernel's send buffer is outside that: Java cannot set `TCP_NOTSENT_LOWAT`.

On real processes, a console of 24 groups in 2 shards had its first results after 0.45 and 0.63 s, over 14 connections in place of 168. It still had 14 after planned swaps.
A comparison of shared and separate links beside another group's bulk writes showed nothing: on a busy machine, the shard itself stalled for up to 3.7 s in both.

- A channel needs no handshake, whose rate is what limited the cost of hellos. So an unauthorized link gets one channel, and a key 50 a second.
- A core closes a link that may be half dead. Its next dial must not return to it, and closing it for all would let a hanging group disturb the others. So the link only takes no new channel.
- A preface in a frame of its own would leave a link with no channel, which no timeout covers. It is part of the first channel's frame.
- The fuzz target found that a channel whose first frame was too large closed without having opened.

Each group still has its own lease and its own estimate of the link.

## Rules in detail

If a bundle has several groups in one cell, their `GroupClient`s in one runtime share one I/O thread, and one connection to each replica.
Each group has a channel on it, with its own flow control, so a replica that throttles one group goes on reading the others. Channels
take turns in pieces of 16 KiB. A command therefore passes another group's backlog, and waits only for what TCP already holds.

| case | connections |
| --- | --- |
| a bundle with one group in the cell | its own, without channels |
| the first groups of a cell | one group dials, and the others wait up to 1 s for its placement |
| a second `GroupClient` of the same group | other connections than the first one's |
| a group gives up on a replica that does not answer it | it dials a new one, and the other groups keep theirs |
