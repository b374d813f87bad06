# An import detached a name from its value, version, alarm and selection

**Status.** Fixed.

**How it showed.** An independent tester (a model) published by name, and imported a list with one inserted row. `read BREAKER` gave the earthing switch's value, with good quality.
The first list also restarted a busy point's version and an alarm's occurrence number, so that an old acknowledgement hid a new alarm. It voided the selections of names too.

**Cause.** A value was stored at its address, and the row forgot that its publisher had given a name. The sweep moved only values, and updates before it ignored the named row.

| option | outcome |
| --- | --- |
| Refuse a list that renumbers a published name | Not built: no value can be deleted, so that list would be refused for ever. |
| Show the row as `not_topical` | Not built: the next update would overwrite the other point's confirmed value. |
| Move the rows in the activation | Not built: one call has about 2,300 seeks. |
| **The row keeps its name, and the sweep moves it** | Chosen. It goes to its name, and then to the new address, so swaps need no second pass. |

**Fix.** `NamedValues` moves the value with its alarm entry. Until the sweep reaches a row, reads find it through the replaced list, and an update moves its own row first.
An import that changes the address of a selected name is refused, since a selection ends within 10 minutes. A gateway's values stay at their addresses.

**Test.** `NamedValuesTest` compares random imports, interrupted sweeps, updates and acknowledgements with a map of names. `ListedCommandTest` has the selection.
