# Clients when the cell begins another history

## Problem

A format keeps the wormholes' keys and restarts every number. In scripted tests of `bbc4acf`, a client with view 707
renewed its lease with certificates for view 7, never recovered, and accepted a reply from three old keys 600 s later.
On a real cell, a cursor at 21 waited in silence on a new, shorter stream.

## Decisions

| question | rejected | chosen |
| --- | --- | --- |
| Which history is later? | the certificates' timestamps: a new history may start with an earlier clock | the one that covers a fresh nonce |
| Which nonces stay valid then? | those newer than the answered one, as within a history: the old history may have signed one, for a replica that withholds it | none |
| How is a replay stopped? | a field checked while applying: after a forced start, replicas replay entries of the earlier history | the signature covers the history, which adds no byte; the direct path trusts the link, whose key belongs to one history |
| Where does a stream end? | 3 members' word: 2 hostile members and a lagging one can understate it | an ordered `LOCATE_STREAM`, one commit for each subscription |
| Unsent messages? | fail all: telemetry queued during the outage is still right | fail those that name an event: acknowledgements, claims and results |
| A gap that the listener ignores? | an abstract `onGap` breaks every lambda; a log line alone lets the program go on with a wrong picture | throw, and log if nobody observes the termination |
| `watch` at a change? | print a marker and go on: consumers drop duplicates by `sequence`, and would drop the new events | exit with 2 |

Throwing at a gap is wrong for `consumeOutbox(OLDEST, ...)`. An outbox drops only expired and acknowledged events, so
ending the subscription would stop a substation's commands over events that it must not act on. That consumer logs and continues.

A bare sequence number cannot be told from one of the new history once the stream has grown past it. `StreamCursor` exists for that.
