# A delayed `client rotate` undid another administrator's revocation

**Found by** a developer (a model), who looked for [the mistake of the placements](delayed-command-undoes-address-change.md) in the rosters. Reproduced on a real cell, with a debugger's breakpoint.

**How it showed.** One copy of `fleet` rotated a console while another revoked it. Both exited with 0, and the rotated bundle operated breakers. The delay could be in either command.
A delayed `client add` also gave a writable bundle to a console that another had just made read-only.

**Cause.** Each command decided from its first fetch, and the higher generation won.

**Fix.** Each writes, and then reads what the other writes, so one of them notices whatever the clocks say. A rotation fetches the rosters after it has announced its generation, and issues nothing if a client's
generation has changed. A revocation fails if its last fetch shows a rotation at or above its own generation. A replacement also reads the read-only marker after its revocation.

**Cost.** One more fetch for a rotation. The marker names no client, so the simultaneous rotation of another client also makes a revocation ask for a repeat. So does, for a rotation, the first use of an earlier rotated bundle during it.

**Tests.** `RevocationIT.delayedRotationUndoesNoRevocation`, `delayedRevocationCoversARotationOrFails` and `delayedReplacementKeepsAConsoleReadOnly`. All failed before.
