# Clients that did not read could fill a replica's heap

Found by an independent tester (a model), by reading.

**Symptom.** 100 identities with 20 subscribed links each made a replica queue more than 144 MiB, without a limit. It was reproduced on `Subscriptions`, not on a process.

**Cause.** The limits were per link for events and per identity for replies. Nothing bounded the sum.

**Fix.** After each 16 MiB of output a replica adds up its clients' queues. Above 128 MiB it closes unread links, starting with the
identity that has the most queued. Those clients reconnect and resume.

**Test.** `SubscriptionsTest.boundsQueuedBytesOfAllClientsThatDoNotRead`.
