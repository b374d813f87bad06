# Three unplugged hosts made the other four drop frames to each other

**Found by.** A reviewer (a model), who also reproduced it.

**How it showed.** A minute after 3 hosts lost their links, 590 of 1,245 messages were late, with repeated elections.

**Cause.** Linux queues datagrams for an address that ARP cannot resolve, and charges them to the one socket that serves
all peers.

**Fix.** A host that has been silent for 1 s is sent at most 10 frames a second. The same run then had no late message.
A socket for each peer was rejected: the packaged firewall accepts only the control port as a source.

**Cost.** The first frame after a partition can come 100 ms later.

**Test.** `HostFaultTest.sendsFewFramesToSilentHosts`.
