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
