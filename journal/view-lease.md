# A replica's own lease on the view

## Problem

A source checked a requester's key against the last view that it had read. A member that was cut off from
the log, or starved, therefore served state and batches to a removed key without time limit. Two fleet runs
showed it, up to 6.9 s after the removal, which happened to be within the lease.

## Options

| option | verdict |
| --- | --- |
| count a recent log entry as proof | an entry may have waited in a socket for any time, and an idle group has none |
| let the wormhole kill its replica when it loses the log | does not cover a starved replica or a paused wormhole, and turns a short partition into restarts |
| ask for a certificate when a fetch arrives | adds a quorum round to a member's fetch of a missing batch, which is on the critical path |
| **add an own nonce to each certificate request** | chosen; the others were rejected on paper |

Clients already make a member ask about once a second, so the lease usually costs one more leaf. Without
clients, and as a joiner, a replica asks every 5 s. A cold start works because a certificate needs only the
wormholes' quorum, and no member.

## Details that matter

- **The nonce is random.** Pairs are sorted before hashing. With a predictable nonce, a hostile client could
  submit the next one now and this one later, so that an old certificate would match a new request.
- **A retry keeps the nonce**, for up to 5 s. Otherwise a round that takes longer than the retry interval of
  500 ms would never match, and clients would lose their leases too.
- **Requests for state wait** for the lease, so a joiner does not back off at a cold start. A fetch of a batch
  is dropped, since its sender retries.

A stale member still answers an old key's pings, and sends it its own proposals. It has no new requests
to propose once its clients' leases have ended.

## Rules in detail

A client trusts a view only under a `ViewCertificate` whose nonce root covers a nonce that the client
created less than 10 s ago. A newer signed view inherits the lease. The certificate's timestamp also
gives the client the cell's time, so expiry does not depend on the client's wall clock.

A certificate names its shard, and a client accepts only those of its group's shard. It learns that from the signed `Placement`, which a replica sends
if the client's hello names an older version. A replica that lacks the group sends nothing else. An old placement can cost time but no
right answer, because the correct members of another shard do not answer for the group.

A certificate names its history, and views are compared only within one. A client adopts a history only from
a certificate that covers a nonce younger than the lease, and then discards its other nonces. A request's signature
covers the history too, because another history lacks the sessions that would recognize a replay.

A replica, member or joiner, holds a lease too. It adds a nonce of its own to each request for a
certificate, and makes one at least every 5 s. Without a lease it opens no link to a peer, exchanges no proposal,
and serves no state or batch. So a replica that is cut off from the log serves a removed key for at most 10 s after
the removal. A new transfer link also waits for a lease that began after it opened, so a key that connects after
its removal gets no state.
