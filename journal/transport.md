# Transport

## Problem

A replica has tens to hundreds of TLS links and mostly sleeps. A client process may have tens of
thousands. Anyone who can reach a port can start handshakes, which cost 0.5 ms warm and 60 to 170 ms
the first time in a JVM without a class archive.

## Design

Plain NIO. Earlier measurements had Netty at twice the CPU at our rates and 60 ms more to start.

- **Handshakes have their own thread and selector.** The alternative, running only the engine's
  delegated tasks elsewhere, leaves accepts, garbage and evictions on the ordering thread. A socket
  moves to the ordering loop only after its peer has proved a key.
- **Buffers belong to the thread.** A link copies out only what it leaves unfinished. An idle link
  takes 5.2 KB of heap (2,100 links measured), against 50 KB for the usual three buffers.
- **A turn is 32 records or frames.** Counting bytes is not enough: 64 KB holds 2,400 key updates,
  which the listener never sees. More than 8 records without data in a second close the link.
- **Heartbeats, not TCP keepalive.** Keepalive does nothing while data is unacknowledged, and Java
  cannot set `TCP_USER_TIMEOUT`. Silence is counted in checks, not in time, so a process that was
  paused does not close all its links when it resumes.
- **Deadlines round up to the selector's millisecond.** Parking for the fraction would delay I/O to
  make timers exact. The timers on the critical path are hedges, for which late is the cheap error.
- **No tickets.** JDK 17 has no switch for that; both JDKs issue none if the lifetime exceeds 7 days.

## Floods

A C1 echo server, a 200-byte ping each millisecond on an established link, and 80 newcomers that try
once each. Loopback, JDK 25, other work on the machine, and a limit of 500 handshakes/s. The limit is
now 200, since a cold replica spends up to 2 ms on each and shares its cores with other groups.

| flood | ping p50 / p99 / max, ms | newcomers admitted |
| --- | --- | --- |
| none | 0.28 / 0.96 / 4.5 | 80 |
| 19,000 idle connections/s, the newcomers' address | 0.22 / 0.78 / 3.2 | 80 |
| 12,700 replayed ClientHellos/s, another address | 0.28 / 3.2 / 7.3 | 80 |
| 12,500 replayed ClientHellos/s, the newcomers' address | 0.31 / 2.9 / 10.3 | 1 |

The last row is a limit of the design. Before a handshake, only the address tells connections apart,
so a newcomer that shares it with the flooder wins with a probability of that limit over the flood's rate, per
attempt. Established links stay up. Closing that gap needs a cheap proof of authorization ahead of TLS,
or, for replicas, [a firewall rule](bugs/firewall-gaps.md).

## Bugs

- The first version treated a `wrap` that produces no bytes as a stuck engine. A server that issues no
  ticket ends its handshake with exactly such a call, so every accept failed while `SSLSocket` worked.

## Rules in detail

Every link on the ordinary network is TLS 1.3 with `TLS_AES_128_GCM_SHA256`, never resumed. Each end
presents a self-signed Ed25519 certificate. The handshake proves only possession of a key; the replica
or client then checks that key against a view or a credential. A frame follows its length as a
big-endian int. Length -1 is a heartbeat.

Handshakes run on their own thread, and a backlog of dials on up to 8. Each listening port has these limits:

| limit | value | past it |
| --- | --- | --- |
| time to complete a handshake | 5 s | closed |
| connections in a handshake | 512 | the address with the most loses one |
| new handshakes | 200/s after a burst of 512 | addresses take turns |
| links not yet authorized | 512, for 5 s each; a replica waits about 3 s for a hello | the oldest is closed |
| frame size | 512 bytes until authorized, then 544 KiB | closed |
| silence, with a heartbeat every 1 to 2 s | about 8 s | closed |
| silence on a client's link, with a heartbeat every 10 s | about 26 s | closed |
| bytes of a handshake | 4,096 | closed before they are parsed |
| TLS records without data | 8/s, and 1 in all until authorized | closed |
| key updates or tickets in one record | a few | closed before the rest is processed |
| heartbeats, and records under 1 KiB that complete no frame | 4/s, after a burst of 64 to 2,048 | closed |

All links of a replica together may hold 128 MiB of unfinished or waiting frames. Beyond that, the keys that hold the most lose links.
A client's key may open 50 [channels](../docs/reference/client.md) a second after a burst of 1,000, and one whose hello is refused counts 50 more.

Fairness before the handshake is by source address. A flood of handshakes leaves established links
up, but can keep out new connections **from the flooder's own address**. That includes clients behind the same NAT.
The [firewall rules](../packaging/nftables/ordinary.nft) limit each replica to 20 connections a second for each destination, so it takes 10
hostile replicas on one host to keep out their neighbours.
