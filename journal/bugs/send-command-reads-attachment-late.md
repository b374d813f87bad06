# `sendCommand` committed a command with another's attachment

Found by an independent tester (a model).

**Symptom.** Of 5 commands from one reused buffer, 4 had the last one's bytes. They also committed out of order.

**Cause.** The command was encoded a round trip after the call, in a callback, and callbacks run in any order.

**Fix.** The call copies the attachment, and each command is submitted after that of the previous call on the same
`GridClient`.

**Test.** `GridCommandsIT.sendCommandCopiesAttachmentsAndKeepsOrderWhateverTheOrderOfCallbacks`.
