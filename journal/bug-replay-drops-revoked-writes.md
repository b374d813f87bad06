# replay-drops-revoked-writes

**Trigger.** `gridcast replay` replaces the direct grid application with a verified jar, and a client's key was replaced, or revoked
through the hosts, after the checkpoint. `image build` accepts such a jar only in a deployment that was created with `--application`.

**Effect.** The old key's requests between the checkpoint and the revocation were confirmed, but the replay refuses them.

**Cause.** They wait in the queue. A roster from the hosts and a new key's first request change the roster ahead of the queue,
and `QueueApplier.getStatus` asks the present roster.

**Fix.** Ignoring the roster for replayed requests would admit those that followed a queued revocation. An exact answer needs the
queue position of each revocation in the replicated state.

**Test.** `QueueExpiryTest.replayKeepsTheWritesOfAKeyThatWasReplacedLater`.
