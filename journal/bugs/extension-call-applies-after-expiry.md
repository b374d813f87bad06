# An extension's call applies after its expiry

**Found by.** An independent tester (a model).

**How it showed.** All hosts restarted between the commits of a request and of its result. With an expiry of 3 s it applied after 19 to 29 s.

**Cause.** A view without members counted as the end of a replay whenever the queue had had no decision yet. With an extension that is so after each idle moment.

**Fix.** `ReplayDetector` reads a replay from what it changes. Each checkpoint now names its version, and a replay makes the active version differ from that one, or rewrites an
activation to the version that is already active. The replay is over when a later checkpoint commits. Outside it, no queued request is exempt from its expiry.

**Cost.** 40 bytes in a shard's checkpoint.

**Options not taken.** A mark from the wormhole would change its state machine, and would be missing while new replicas run beside old wormholes. The forks identify a replay, but a
replica gets them only with a lease.

**What remains.** Until a new shard's first checkpoint commits, a restart still counts as a replay. A second replay from the same checkpoint, back to the version that it names, counts
as a restart, so the requests that only the intermediate version confirmed can expire.

**Test.** `QueueExpiryTest.restartWithoutAReplayExpiresAnExtensionsFirstCall`, and `ReplayDetectorTest`.
