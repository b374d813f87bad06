# Thin links

## The problem

Every benchmark gave clients a LAN. At 64 kbit/s with a round trip of 50 ms, `bbc4acf` collapsed at one message a second.
Seven copies took longer than the resend timer, each resend was answered with the whole reply, and lease retries added
7 certificates. The lease then lapsed, the client discarded what arrived, and asked for all of it again.

Real TCP (`experiments/thin-link/run`, CUBIC, a queue of 64 KiB), one to three runs each on a busy machine:

| case | `bbc4acf` | now | now, with BBR, a burst of 3 KB and a queue of 16 KB |
| --- | --- | --- | --- |
| gateway, 1,000 points, 64 kbit/s | 440 valid after 60 s, 5 connections, 0 of 20 alarms, 0 of 30 commands | 10 and 12 s, 1 connection, 20 alarms, all commands | 8 s, likewise |
| 6 updates/s, 64 kbit/s | 144 of 180 fail | p99 174, 186 and 363 ms | p99 386 ms |
| read of 64 KiB, 256 kbit/s | fails after 937 KB, and so do all 8 commands | 2.4 s, 103 KB | 2.2 s, 126 KB |
| store of 16 KiB, 64 kbit/s | 19 of 40 updates fail | 2.4 s, none fails | 1.8 s, none fails |
| one update, 64 kbit/s | 6.6 KB with its resends | 1.7 KB | 2.5 KB |
| idle | 24 kbit/s | 2.6 kbit/s | |

## The gateway's wrong answers

Three faults needed only one failed update, on any link. `GatewayBacklogTest` has each.

- Invalidation published each point's last *received* value without its alarm flag. If that alarm had expired, the next
  interrogation found no change: an alarm lost.
- A report whose alarm an interrogated value had raised was published without the flag, even if that value then expired: lost.
- The record of inferred alarms ended with the connection, so a replayed report raised its alarm again.

"Claims go first" cannot be done in the client, which promises the order of calls. The gateway queues its own
telemetry instead, with one second in flight.

## What each change gained

Simulated, at 64 kbit/s unless stated.

| change | gain |
| --- | --- |
| heartbeats every 10 s; a lease from one member, not 3 | 14 and 3 kbit/s when idle, by count of packets |
| compact requests and replies | about 135 of 250 bytes, and 36 of 85. Not enough: IP, TCP and TLS add 94 bytes to a frame and 52 for its acknowledgement, so 7 copies still cost 2.8 KB |
| a small request to one member | 2.8 to 1.7 KB (real TCP) |
| no second reply on a link, even after it became the primary | a read of 64 KiB: 145 to 80 KB |
| a view's number from 6 members, not its certificate | the worst update while 2 silent members are excluded: 2.5 to 1.3 s |
| answer timeouts that include the shared queue | a store beside 2 silent members: 5 copies and 8 failures, to 3 and none |
| a subscription window in bytes | ten events of 30 KB at 256 kbit/s: 467 KB to under 400; they had not arrived in 15 s beside silent members |
| up to 8 threads for dials | 600 clients of one runtime: 404, 80, 140 and 0 first messages expired; now none in 4 runs, whose slowest took 1.6 to 9.2 s (real TCP, busy machine) |

## The cost on a fast link

A request of 4 KiB or more takes one more hop and a signature check at each member. Real processes on loopback and tmpfs,
side by side: the median store of 16 KiB took 3, 3 and 5 ms before, and 4, 4 and 6 ms now. Reads and small updates
were within 1 ms. On the shared disk the runs differed by more than the versions: 5 to 14 ms before, 7 to 47 now.

| simulated | 3.8 KB to all | 4.2 KB to the primary | the one request during which 2 members fall silent |
| --- | --- | --- | --- |
| LAN | 1.6 ms | 1.8 ms | 28 ms |
| round trips of 20 ms | 43 ms | 50 ms | 169 ms; 181 for 60 KB |

## Estimating the rate

Java cannot read a socket's send queue, and a hostile member can fake its receipts. The spacing of the 7 replies is
exact on a plain link, but a shaper's burst hides it. A padded probe costs a second at 64 kbit/s. These were rejected
on paper. The client attributes the latency above 3 hedge delays and 10 ms to the bytes, and keeps the minimum.
That confuses distance with a low rate, and errs toward long timeouts.

## Wrong guesses

- **One recipient whenever the other copies take over 23 ms.** At 256 kbit/s the mean fell from 90 to 71 ms, but a primary that
  fell silent made messages take 439 ms, and still 212 ms at 2 Mbit/s. A request that all members get cannot be delayed: 117 ms.
  So all get it unless that would itself be late.
- **A hedge timeout of the larger of latency and transfer time,** not their sum. One needless hedge delays the next
  request, which then hedges too: an interrogation sent 107 KB instead of 59.
- **Assuming 64 kbit/s until measured.** A new client on a LAN waited 0.5 s for a withheld reply. Random simulation found it.
- **A slow large request means a slow link.** After one overloaded second, a LAN client limited its requests to 2 KB, and so
  never measured a large one again. Such samples now only lengthen timeouts and shorten the subscription window, by at most 4 times.
- **Holding messages for 100 ms at 3 times a client's usual rate.** It cut 900 requests to under 400, but the hold alone breaks the
  p99 of 20 and 30 ms that `cell.toml` and `storm.toml` expect during bursts. It was removed before it was committed. The latency rule
  halves the requests of such a storm once they take 50 ms, and costs nothing before.

## Frames besides messages

For a substation with 3 messages a second: heartbeats fell from up to 14 a second to at most 1.4, lease frames from 1.3 to 0.4, and
the acknowledgement of a command shares the next request 3 times in 4. A follower of the group stream cost each replica one write an
update, and now at most 20 a second, or one for 128 updates. The client's remaining CPU is flat in a profile: TLS records, the signature and system calls lead.

## Rules in detail

### How it works

`ClientCore` holds the protocol without I/O, and the simulator runs it. See also [the protocol](../docs/concepts/protocol.md).

**Leases.** Only members of the leased view get requests and subscriptions, and only their copies count.
The client renews 4 to 5 s into its 10 s lease, through one member in rotation. It asks 2 more after 1.5 s
without an answer, and all after 3 s. Without a lease it asks every replica every 2 to 3 s. Grants queue behind other frames, so it asks
at most 4 members while frames keep arriving, and only one during a copy that may take over 5 s. If its leases so far took over 100 ms and over 1/16 of a message's expiry, the message waits for
another, or it would expire early. It waits for at most 3 in succession, and subscriptions fetch no backlog meanwhile.

**Links.** It dials all 7 slots, with a backoff from 50 ms to 1 s, and at once when a view changes a slot.
Dials that took over 0.5 s to fail are repeated at 1.5 a second for the whole runtime, for which the hosts take turns, and faster while they succeed
quickly. So 5 clients that start together at 64 kbit/s are ready within 45 s.
It replaces a link that owes an answer for 5 s plus the transfer time, or is silent for 26 s. A slot that sends a malformed frame or a forged view, or
floods, is disconnected for 5 s, doubling to 40 s.

**Resending.** When a reply is overdue, the client asks each member whether it has the request, and resends only to those that lack it.
The question follows the request on the same connection, and is not repeated before its answer. So a link that has slowed gets no extra copies.

**Coalescing.** A message is sent at once while fewer than 4 requests are in flight. When the smoothed
latency exceeds the recent minimum by more than a quarter plus 2 ms, requests beyond a burst of 3 are
spaced by 4 times that excess, up to one round trip plus 30 ms. At round trips of 33 to 80 ms the spacing
is shorter, down to 40 ms, to leave room before the deadline. Messages that wait share the next request.
An urgent message, a request that is full or that the next message cannot share, and a caller that awaits
each result are not held back. During an [overload](../docs/reference/limits.md#overload), the members can ask for up to 500 ms between requests, also of such a caller.

**The primary.** One member, at first slot `(group + client index) % 7`, handles what should cross the link only once.

| what | to or from the primary | the other members | if the primary lies, withholds or is late |
| --- | --- | --- | --- |
| a request of 4 KiB a message or 16 KiB in all, or that 7 copies would make late | whole, and proposed at once | get it in the proposal | it goes to 2 more members |
| a reply or event of 4 KiB or more; on a thin link, of 256 bytes | whole | send its length and SHA-256 | the client asks another of those that agree |
| a new view, on a thin link | the certificate | send its number | the client asks one of those |

The whole copy must have the digest on which 3 members agree. A primary that fails or lags is replaced.

**The link's rate** is estimated from the latency that an idle cell cannot explain. It sets these choices and the
timeouts, and limits the requests in flight to half a second of the link. Small messages cannot tell a distant link from a thin one. So the client
measures its first large request: it sends 2 other members a small frame before and after it, and the spacing of their answers sets the primary's timeout.
Two requests in a row that take over 1 s replace the estimate. Until the rate is known, a large request goes to 3 members at once.
Members send a subscriber about 2 s of its link ahead. That window starts from the time of a handshake, and grows with the rate of the events.

`getStatus()` returns the view, the state of the lease and the number of connected members.

### Bandwidth

The thinnest supported link has 64 kbit/s in each direction. Sizes are IP bytes.

| traffic | up | down |
| --- | --- | --- |
| an idle client | 1.5 kbit/s | 2 kbit/s |
| a request with one small message, at 64 kbit/s | 0.6 KB | 1.1 KB |
| the same from about 256 kbit/s on, where all members get it | 1.7 KB | 1.4 KB |
| each further point update in that request | 30 bytes | 30 bytes |
| a small event, such as an alarm or a command | 0.4 KB | 1.3 KB |
| a large request, reply or event | its size plus 5% | |
| connecting | about 20 KB | about 25 KB, and 7 copies of the placement, 0.4 KB each for 60 groups |

So a substation needs 64 kbit/s for 6 separate updates a second, or 130 coalesced ones. A console needs, for each of
its groups, 2 kbit/s plus 11 kbit/s for each alarm a second, and as much for each update if it follows `GROUP`.

With a round trip of 50 ms, **200 ms holds from 256 kbit/s on**, for 6 small messages a second beside 2 silent members.
A message also waits for the client's earlier ones, and a reply for a large one
before it: 64 KiB take 2.2 s at 256 kbit/s. A substation that queues telemetry therefore sends its claims through a
second `GroupClient`.

These are measured with real TCP and a round trip of 50 ms, by `experiments/thin-link/run .`. The last column is from
`ThinLinkScenarioTest`, with the worst of 2 members that lie, stay silent or acknowledge falsely, starting as the primary.

| case | real TCP | simulated, under attack |
| --- | --- | --- |
| 64 kbit/s: a gateway interrogates 1,000 points, and 20 alarms follow | 10 to 12 s; each alarm once; commands succeed | 11 s |
| 256 kbit/s: the same with 5,000 points | 8 s; likewise | 8 s |
| 64 kbit/s: 6 updates a second | p50 140 ms, p99 174 to 363 ms | p99 under 1 s, at most 1.1 s |
| 256 kbit/s: a read of 64 KiB, and a command every 2 s | 2.4 s, one copy; nothing fails | 10 s; each liar can add a false copy |
| 64 kbit/s: a store of 16 KiB, and 2 updates a second | 2.4 s; nothing fails | 8.6 s; nothing fails |
| 64 kbit/s: one small update, both directions | 1.7 KB | |
| an idle client, both directions | 2.0 kbit/s, and 0.7 more for a subscription | |
