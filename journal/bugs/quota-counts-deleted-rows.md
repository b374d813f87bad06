# A writer's quota counts rows that another client has deleted (open)

**Found by.** An independent tester (a model) suspected it from the source. A unit test reproduced it.

**How it shows.** Two substations fill their quotas. A third writes one row at a time, and a console deletes each. The third is then refused with
`state quota exceeded`, although it holds no row. Nothing is lost, and essential calls keep their reserve.

**Cause.** A usage is the net growth that its sender has caused, since rows have no owner. It is capped at the size of the whole state, so the refusal needs a state
that fills about half of the application's room.

An application avoids it by naming the row's writer in the deleting call, with `Transaction.creditUsage`.

**Tried, and not landed.** `experiments/verified-execution/row-owners.patch` stores each row's last writer in a second row, and credits that writer. The test below then passes, as do the others of its class. Its costs exceed a refusal that the application can avoid:

- With `state_mib = 64`, the same writes stored 14.5 MiB in place of 10.8 with keys of 12 bytes and values of 38, and 61.8 in place of 31.1 with 200 and 8. No quota covers the new rows, and charging them would refuse groups that fit today.
- Each write becomes two, and needs a read. [Applying a record reads no row](../rounds-and-records.md) today.
- It is a new stored format, which backups and the worker's own check of the quota would need too. The rows of 0.4.0 have no owner, so they would keep the bug.

**Options, not built.** Giving the deleted bytes back to whichever sender is refused lets a client that does hold its rows fill the group. Scaling all usages
down does the same over time. The two senders look equal without an owner in each row, which is a change of every stored row.

**Test.** `StateQuotaTest.doesNotCountRowsThatAnotherSenderDeletedInAHalfFullGroup` is expected to fail.
