# A cell of shards on separate machines

## Questions

On one machine of 32 cores, the 7 hosts share one disk, which takes 17,000 writes a second, and their 35 replicas compete with the clients for cores.
Slow messages there wait for that disk and for cores, so those runs cannot answer these questions:

1. What is the p99 of `cell.toml` with a disk for each host, and is any message late?
2. Do 100 groups fit on 7 hosts of 8 cores? That decides between 21 and 35 hosts for the fleet.
3. Is a message late when a host fails at twice the rate, when the coordinator really loses power, or when a site is cut off?

The smallest set of machines that answers them is one cell: 7 hosts of 8 cores, and 4 generators of 4 cores.
