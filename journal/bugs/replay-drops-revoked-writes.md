# replay-drops-revoked-writes

**Trigger.** `gridcast replay` replaces the direct grid application with a verified jar, and a client's key was replaced, or revoked
through the hosts, after the checkpoint. `image build` accepts such a jar only in a deployment that was created with `--application`.

**Effect.** The old key's requests between the checkpoint and the revocation were confirmed, but the replay refuses them.

**Cause.** They wait in the queue. A roster from the hosts and a new key's first request change the roster ahead of the queue,
and `QueueApplier.getStatus` asks the present roster.

**Fix.** Fixed. Ignoring the roster for replayed requests would admit those that followed a queued revocation. `QueueRevocations`
stores the numbers of the requests that an earlier queued change revokes. A replay is recognized only at its end, so the rule covers
every request that commits before a verified version's first decision.

That first version was incomplete: a replayed call still read the later roster, and the grid application refuses a command to a
revoked substation. A change behind such requests now revokes sessions at once, but calls read it only from its position in the queue.
Until then its roster row has both entries.

**Tests.** `ReplayRevocationTest` and `QueueExpiryTest.replayKeepsTheWritesOfAKeyThatWasReplacedLater`.
