# Replacing keys in a running deployment

**Problem.** The initial keys were also names: the cell's id is a digest of the wormhole keys, and cursors, spools and backups name the authority's key.
So a new key meant a new deployment. The options below were compared by reasoning, and only the chosen ones were built.

**Public keys.** The initial keys keep their role as names. `CellKeys` in the signed placement holds their successors, and each authority key signs the next.
A separate signed file would have needed a second distribution to hosts, replicas and clients. The first sketch compared placements by version alone.
A retired authority key could then have signed a higher version with a shorter chain, so `supersedes` also requires that the keys continue.

**Credentials.** Trying both authority keys on each credential fails, because members learn of a rotation at different times, and an invalid credential
in a proposal marks its proposer as faulty. A credential now names its authority key in 5 spare bits of the role's byte. An unknown or retired number gets no vote and no accusation.
Released credentials have number 0, so their bytes are unchanged. The price is a limit of 31 rotations.

**The control key.**

| option | why not |
| --- | --- |
| restart the hosts on the new key | the cell splits into 3 and 4 hosts |
| accept, then send, then drop | three rounds of copying, and a mistake partitions the cell |
| remember which key each peer has | two hosts with different unfinished rotations never hear each other again |
| a tag for each of the sender's keys (chosen) | 16 bytes and one HMAC more for each frame, only during a rotation |

The wormhole only reloads a file and reports which peers have the new key. The host decides when to drop the old one.
The name of the sync marker derives from the control key, so the wormhole [moves that file](bugs/restart-after-rotation-counts-as-reboot.md).

**Secrets travel by the operator's copy.** A channel that the old keys protect would give a thief the new ones.

**Clients.** A group already takes a higher generation from a credential's first request, so `client rotate` only has to write no roster entry.

**Checked.** `KeyRotationIT` replaces every key under load. One further run used a directory and client bundles that release 0.3.0 had created, with 301 clients,
on 7 hosts of one machine. Two publishers sent about 190 messages/s each through a new control key, a new wormhole key, the authority's first step, `client rotate --all` (3.2 s)
and a rollout whose first successor was killed. All 13,669 messages were confirmed, and the image reached 7 of 7 slots. Each `key rotate` took 1.4 to 1.7 s. Latency was not measured.

## What a review found

- After a rotation of the authority, a repeated `init` wrote the newest key into each `host.toml`, where the initial one belongs. No command
  could then open the directory. The runbook asks for exactly that `init`, and no test had run it. `KeyRotationIT` now does.
- `PlacementExchange` kept the first signed placement unless a later answer superseded it. A hostile replica could thus plant one of a
  replaced key in the administrator's directory. A placement now counts only if it equals or supersedes those of 3 slots.
  Comparing it with the bundle's keys would fail after an interrupted rotation, when the directory is ahead of a cell.
