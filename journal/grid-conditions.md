# A real grid's conditions in the benchmark

**Problem.** The benchmark knew one site and smooth traffic, and stopped a command's clock at its delivery. Probes with sites and loss showed late commands that it could not count.

## Delay and loss on one machine

| option | result |
| --- | --- |
| netem | The test machines' kernel lacks it. |
| A TCP proxy | It cannot lose a packet, and TCP's retransmission is the tail that matters. |
| A TUN device behind a C program | The probes' method. It needs a compiler. |
| TUN through JNA, or VXLAN into a Java socket | A native library for one ioctl; or two passes through the stack and checksums to repair. Not built. |
| **Perl opens the TUN device, and executes a JVM on it** | Chosen; the sandbox needs Perl anyway. For 10 ms, 30 ms and 0.5%, the probe measured 10.4, 30.4 and 0.49% under `grid-shard.toml`. |

Policy routes select a link by the two loopback addresses. The control channel has its own link, and so shares the replicas' namespace in these runs. Each link is one real-time thread on the run's cores, and is not charged to the product. [Its cost](avalanche-window.md#the-instrument) matters in an avalanche.

## Partitions

nftables drops the packets, on one machine and on several. The table belongs to a child process, so a killed benchmark leaves no rule. On one machine a packet is dropped on arrival: a sender notices a drop in the output hook, and TCP then
does not back off as on a broken link. Between machines it is dropped at the sender, so recovery may be quicker than in reality.

All clients of a generator have one address, and the filter must tell the substations apart, also on connections that do not exist yet.

| option | result |
| --- | --- |
| A range of source ports | It selects connections, not substations, once they dial again. |
| Alias ports in the bundle, translated by the kernel | Built, and dropped 0 packets: the client corrects its addresses from the signed placement. |
| A source address or traffic class in the client's API | A product feature for the benchmark alone. |
| **A `SelectorProvider` that sets a DSCP value on the sockets of chosen threads** | Chosen. The first version marked nothing, since a runtime starts its dialing thread with its first client. |

The check that each fault took effect found both mistakes. Each affected substation has its own runtime, up to 256, since a runtime paces its clients' redials together.

## The floor

The probe is the C program of the first measurements, in Java and inside each role. In 4 sites its medians were 52.9 ms for 6 hops and 41.6 for 4, where the delays alone take 50 and 40; beside the C program, in the same seconds on 7 saturated hosts, it had 81.2 and 60.8 ms against 80.3 and 60.4.
It sends 40 requests a second, a quarter of the earlier rate, because on one machine its syncs share the product's disk. Host 0 always coordinates, and faults spare it: with a lost site its p99 would excuse anything.
Its threads have real-time priority, as the C program had in that comparison, so that a product that occupies every core raises its floor less.

## Commands

`sendCommand` hid the position that the checker needs, so `GridClient.commitCommand` returns it. The library chooses the deadline, so the model cannot predict a receipt's expiry. It bounds it by the lifetime,
and the checksums in the group stream and the outbox, which cover the deadline, confirm it.

## The minute after the traffic

The drain waited for a complete view in every group. A trace showed two slots down for the whole minute: attackers that had been excluded repeatedly, waiting for their shard's budget of reactive rebuilds.
In an attacked shard, a slot that is down with no joiner 5 s after the traffic no longer holds the drain. The run therefore does not show that such a slot returns. It still waits for rebuilds that are running or ordered, which with 4 GiB a group can take the minute.

## Traces between sites

A client took the middle of its fastest call as the time at which replicas learn of a commit. With distant clients that is about 11 ms early, by the hops' delays. It now takes the answer less half the measured round trip.
