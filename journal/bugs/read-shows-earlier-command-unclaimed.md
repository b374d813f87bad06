# A read showed a command of an earlier epoch as unclaimed

Suspected from the source by an independent tester (a model), and reproduced by the tests below. Fixed.

**Symptom.** A backup has a waiting command, which is then claimed and executed. After the restore, `GET S/commands/N` gave `"claimed": false`, and `listRecentCommands` dropped the command at its expiry.
An interlock could thus pass while the equipment still moved.

**Cause.** Both read the stored flag. Only [the claim](restore-reports-executed-as-expired.md) and [the tag](tag-omits-command-of-earlier-epoch.md) knew that a new epoch may have withdrawn it.

**Fix.** The rule is now `CommandState.mayBeClaimed`, which all four use. `serve` takes the epoch from its lease.

**Rejected.** Setting the flag in the answer to `ReadCommand`. A gateway would then wait 2 s for the result of a claim that no longer exists, before each new command.
So a Java program that reads the flag calls the method itself.

**Cost.** After a lossless reboot of all hosts, a command without a result counts as claimed too. An extension sees it until 10 minutes after its expiry, unless the substation reports a result.

**Tests.** `HttpCommandTest` and `RestoredNumbersTest.extensionSeesCommandAsClaimedIfTheRestoreMayHaveWithdrawnItsClaim` failed before.
