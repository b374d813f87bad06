# The full fleet in shards

## Questions for one cell

[The first runs on separate machines](shards-on-separate-machines.md) left three questions that decide the fleet's run. One machine cannot answer them:
its 7 hosts share a disk, which bounds loading at 15 MiB/s, and it has no hypervisor between the hosts.

1. Are the late messages of 100 groups the product's or the hypervisor's? A real-time thread on each core of each machine, the generators' too, logs its late wake-ups.
2. Do 60 groups do better than 100? That decides between 35 and 21 hosts.
3. How much live state do the disks hold, how long does it take to load, and what does it cost in latency?

The smallest set of machines is 7 hosts of 8 cores and 3 generators of 6.
