# Two censoring members made a console's commands late

Found by an independent tester (a model) of [the fix for shared identities](shared-identity-stays-late.md).

**How it showed.** At a round trip of 16 ms, 48 processes of one console sent 100 commands a second. With its first two proposers censoring, 33 to 49% took over 200 ms. Before that fix 98% did.

**Cause.** Beyond an identity's 4 open votes a command needed a proposer.

**Fix.** A client with commands may have 16, while half of a member's votes are free. Beyond that its commands still need a proposer.

**Test.** `SharedIdentityScenarioTest.commandsOfManyProcessesNeedNoProposer`.
