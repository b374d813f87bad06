# Rebuilds are overdue beside expensive clients (open)

**Found by.** The developers (models), with `workloads/containment.toml`.

**How it shows.** Hostile replicas exhaust every host, and 3 clients send the most expensive requests that their limits allow. 1 to 4 rebuilds of correct
members miss their deadline of 5 s, and the longest took 8.4 s.

**Cause.** Not established. The likely one is that a client's limit is a share of a whole core, whatever its replica gets, and that a joiner must fetch what
those clients store and apply all that they send. [An earlier entry](expensive-clients.md) has the causes that were removed.

**Tried.** No fix yet. The simulator shows the same symptom: with 3% of a core for each host, a rebuild is in time beside ordinary clients, and overdue beside
3 clients that send updates of 60 KB. With those clients it is overdue at 10% of a core too. The next thing to try is a higher price for heavy requests
while the group has a joiner.

**Test.** `ExpensiveClientScenarioTest.rebuildsInTimeBesideExpensiveClients` is expected to fail.
