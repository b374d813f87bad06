# One true-size cell on separate machines

**The question that needs separate machines:** the [baseline](grid-baseline.md) had no idle core, and rebuilds that hashed all the time. Is the cell on time without rebuilds and attackers, and if not, what fills its 8 cores a host?
Then: what do the later changes gain with the full workload? One machine has neither the cores nor the memory for 7 hosts of 100 groups. The smallest answer takes 7 hosts of 8 cores and 4 generators of 4.
