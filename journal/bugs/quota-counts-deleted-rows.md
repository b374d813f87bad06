# A writer's quota counts rows that another client has deleted (open)

**Found by.** An independent tester (a model) suspected it from the source. A unit test reproduced it.

**How it shows.** Two substations fill their quotas. A third writes one row at a time, and a console deletes each. The third is then refused with
`state quota exceeded`, although it holds no row. Nothing is lost, and essential calls keep their reserve.

**Cause.** A usage is the net growth that its sender has caused, since rows have no owner. It is capped at the size of the whole state, so the refusal needs a state
that fills about half of the application's room.

An application avoids it by naming the row's writer in the deleting call, with `Transaction.creditUsage`.

**Options, not built.** Giving the deleted bytes back to whichever sender is refused lets a client that does hold its rows fill the group. Scaling all usages
down does the same over time. The two senders look equal without an owner in each row, which is a change of every stored row.

**Test.** `StateQuotaTest.doesNotCountRowsThatAnotherSenderDeletedInAHalfFullGroup` is expected to fail.
