# Consoles from 500,000,000 shared the markers of other consoles

**Found by** reading (by a model). The [roster markers](../roster-markers.md) caused it, and no release had it.

**How it showed.** With consoles 0 and 500,000,000, a rotation of one had three effects on the other:

- Commands of its stolen and replaced key became valid again.
- `client list` left its old key valid after its own rotation.
- `client list` revoked its bundle in service, if one of its groups had been withdrawn and added again.

**Cause.** The id of a rotation's markers came from the console's number modulo 500,000,000.

**Fix.** Three markers for each of 2^31 consoles do not fit into 2^31 ids. A higher console therefore gets a pair of ids for each rotation, from a hash of its number and the new
generation, in the 72 million pairs above the others. Such a pair counts only if its end marker equals that generation. A collision, at odds of 1 in 72 million for two rotations,
can void the earlier pair. It can validate a wrong one only if both consoles also have the same generation.

**Rejected.** A table with an owner in each slot: two copies of `fleet` can claim one slot, and a marker never falls. No markers for such consoles: `client list` would again keep an old key valid.

**Cost.** Two roster entries for each rotation of such a console. It still has no read-only marker, so `--read-only` refuses it, and the changelog tells 0.4.0's users to renumber one.

**Tests.** `RevokedConsoleTest.rotationOfAnotherConsoleRevivesNoCommand`, and `ClientListTest.rotationOfAnotherConsoleDoesNotKeepTheOldKeyValid` and `rotationOfAnotherConsoleRevokesNothing`. All failed before.

**Tried.** The first hash was SHA-256. `GridAllowListTest` refused it, since it brought a security provider and a thread-local value into the grid application. A multiplicative hash replaced it: 100,000 rotations had 77 and 66 collisions in two patterns, where 69 are expected.
