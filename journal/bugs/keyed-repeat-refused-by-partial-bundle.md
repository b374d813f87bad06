# `serve` gave a final 400 for a guessed group that its bundle lacks

**Found by.** An independent tester (a model), on a real cell.

**How it showed.** A console had only some groups, and a substation was assigned to one of them. After a restart of `serve` in an outage, the repetition of an accepted keyed command got 400.
The program sent it under a new key, and the history had two commands. A tag directly after `client add` got 400 too.

**Cause.** `serve` asked the cells only after a group had refused the substation. If the bundle lacks the guessed group, no group is asked.

**Fix.** It asks the cells in that case too. The status is 503 until each has answered, and 400 only then.

Another tester found that `GET /v1/events` still refused (`event-stream-refuses-added-substation`). It now asks too, which `eventStreamAsksTheCellIfTheBundleLacksTheDefaultGroup` tests.

**Cost.** A request for a substation of another console's group waits up to 2.5 s for its 400. `FleetClient.getSubstationClient` and `readLists` never block, and still throw for such a guess, before they send anything.

**Test.** `AssignedSubstationTest.httpAsksTheCellIfTheBundleLacksTheDefaultGroup`, and the script in `fixes-of-clients`.
