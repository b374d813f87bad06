# The repetition of an accepted keyed command got 409

Found by an independent tester (a model), on a real cell. Fixed.

**Symptom.** A substation was in another group than its default. `serve` started during an outage, and refused the repetition of an accepted command as "not provisioned". The program took a new key, so the breaker got two commands.

**Cause.** `serve` guessed the default group while the cell, or only the substation's own, was silent, and passed on that group's refusal as final.

**Fix.** [It asks the cells after such a refusal](serve-refuses-assigned-substation.md), and repeats the call in the right group. It gives 409 only if the substation is assigned to the refusing group, or each cell has answered
since the refusal. Otherwise it gives 503.

**Cost.** While one of the bundle's cells is silent, a substation that does not exist gets 503.

**Not covered.** A Java program that uses `FleetClient.getSubstationClient` gets the refusal, and must call `relocateSubstation` itself.

**Tests.** `AssignedSubstationTest.httpRefusesAKeyedCommandOnlyAfterTheCellHasAnswered`, and the script `fixes-of-clients/keyed-repeat-refused-by-guessed-group`.
