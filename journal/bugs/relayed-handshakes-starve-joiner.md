# Forwarded connections kept a joiner from its sources

Found by an independent tester (a model). Fixed.

**Symptom.** Two members forwarded a joiner's connections to the correct sources. A rebuild took 36 to 50 s in place of 5.

**Cause.** `NodeServer` closed a key's working link as soon as another handshake proved that key. A dialer proves its key before it can check the server's.

**Fix.** A link replaces the earlier one, and asks for a lease, only at its first frame, which a joiner sends after it has checked the source's key. An endpoint
may have 8 links that have sent nothing. `Peers.adoptLink` is not affected: it acts on a hello, which is likewise sent after the check.

**Test.** `TransferServerTest.forwardedConnectionsReplaceNoWorkingLinkAndAreBounded`, which failed before. In `keepsOneLinkPerSlot` each link now sends a request.
