# Tags, cancellations, the history of actions, and read-only consoles

Nothing kept a breaker from closing on a crew, a historian's key could operate one, and 1,100 alarms evicted a command from the
history. Unless a number is given, the options below were compared on paper and not built.

## Stopping a waiting command

| option | verdict |
| --- | --- |
| Look up the tags at the claim | A command lives up to 600 s. If the tag is cleared before the claim, clearing it closes the breaker. |
| The tag writes the result `failed` of each waiting command | Up to 4,096 results, events and history rows in one call can exceed the call's budget, and then no tag is set. The stream would also have results whose sender is a console. |
| **The tag stores a refusal in each waiting command, and the claim turns it into the result** | One put for each. A cancellation is the same operation on one command. |

The argument is short: when a tag is set, every grantable command of its point gets a refusal, and while it stands none is added.
If the claim's result does not fit the quota, the claim is rejected, which is no grant either.

Such a claim is answered `completed`. A new status would have reached programs that know four, and one that ends in `else execute` would
have operated. The first version missed one case: after a rollback that the cell cannot notice, a command whose claim was lost looks waiting, and a tag
gave it `failed` where the gateway's spool says `unknown`. A gateway's claim now only returns the refusal, and the gateway reports the result after
looking at its spool. That claim is fenced by the lease, so a standby cannot report first. Reading the command before the claim was rejected, since a tag can come between the two.
`command --wait` made the same guess from the refusal alone, and now waits for the result.
`tag set` still cannot name such a command, and another program that claims it again gets `failed`. The group's state is the same as for a command that was never claimed, so
only the substation can tell them apart, and the threat model excludes that rollback. `ControlRoomTest.substationsOwnResultPrecedesTheRefusalOfAnUnclaimedCommand` checks the manual's remedy.

An equal `tag set` could have been idempotent, which suits a retry. Two crews that both write "maintenance" would then share one tag, so each adds its own.

A refusal's bytes are charged to the console that tags, and credited to the substation when the command is evicted. The error is at most
225 bytes a command, which did not justify storing the console in the row.

## The history

A second table for actions would have needed a migration, a second query and a merge. Instead the one table keeps its sequence, and only its
eviction changed: the entry that falls 1,024 behind is deleted only if it is an alarm, and each of three kinds of action has its own count
and cursor. One count for all actions would let the acknowledgements of an alarm flood evict the commands. Commands stored by 0.3.0 are kept without a migration.

`CommandsTest.boundsRetainedCommandsAndFitsLargestHistoryPage` now writes 9,000 entries instead of 7,000, to pass the new bound, and still expects the exact number of rows.
A second reader (a model) found it weaker all the same: its first page had consisted of results, the largest entries, and now had commands. It reads a page of results again.

## Read-only consoles

A fourth `Role` would have changed every application's checks and given such consoles another alarm stream. A flag in the roster would not
cover a bundle that was issued offline. So it is one bit of the credential's role byte: signed, present in every request, and absent from the bytes of old credentials.
Acknowledging the own outbox stays allowed, since a custom application's events to such a console would otherwise fill it.
