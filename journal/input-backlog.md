# Bounding what clients' links cost a shard

**Found by.** A reviewer (a model), by reading, and confirmed by `HostileClientLinksTest` before the fixes.

## Heap

**Problem.** Each link could hold one unfinished request of 272 KiB, and nothing bounded the sum. An identity has up to 80 links
in each group. With a group's 13 substations in a process, that was 290 MB. A shard accepts 6,144 links, which is 1.7 GB for 4 bytes
on each, and a channel's growing buffer doubles it. One console of 12 groups kept 250 MB of fragments in 960 channels of one link.
A few stolen keys could so exhaust the heap of all 7 replicas at once.

| option | outcome |
| --- | --- |
| fewer links, or smaller windows | Not built. A window must hold the largest request, and each session needs its link. |
| a check at the replica's tick | Not built. A length prefix allocates the whole frame, so one round can fill the heap. |
| a check in the transport after every 16 MiB received or allocated | Chosen. Over 128 MiB, the keys that hold the most lose links. A client that loses one sends its requests again. |

## Signature checks

**Problem.** A channel needs no handshake, and a key may open 1,000 at once. Each forged hello costs the ordering thread a signature
check: the test got 959 of them through in one burst. A smaller burst would refuse 64 sessions that reconnect to 12 groups.

**Decision.** A channel that its first frame does not authorize costs a second of the key's budget, which leaves a burst of 20.
