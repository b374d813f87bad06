# Second readings of changed tests

A model that wrote none of these tests asked of each whether it is as strict as what it replaced, and whether it can fail.
Earlier readings are in [the audit](independent-audit.md#the-second-reading-of-the-changed-rules) and under [loosened fault tests](bugs/weakened-fault-tests.md).

## The history check

| rule | verdict |
| --- | --- |
| Across a cold start, a tag's receipt may name unclaimed commands. | **Too lax.** It required none, and allowed any age. After a reboot of all hosts the receipt must now name them, and never 10 minutes past their expiry. |
| `run-upgrade` accepts `expired`. | Accepted. It applies only before the recorded end of the rollout's wait, which precedes the last power failure. It was not run. |
| A fallback over 2 checkpoints loses everything since the printed time. | The runbook says so. **Too lax:** it added up the fallbacks of all shards, and exempted all groups. It now counts those of the group's own shard. This ran only on sample output. The time is still the product's own statement. |
| `number_bases` | It only adds requirements, and both its mutations are detected. The value of an acknowledgement is still compared without its base. |

Seed 211, with 36,889 calls, 2 power failures and no hostile host, passes the stricter check, and the self-test detects 66 of 66 mutations. With the unclaimed commands removed from 7 of its receipts, the check finds 7 violations; it found none before.
In a history from before [this fix](bugs/tag-names-long-expired-command.md), which had passed, it finds that bug 5 times.

## Tests

| test | verdict |
| --- | --- |
| `LateCountScenarioTest`, from 160 to 145 | **Weaker:** it required the estimate's omission. The comparison with the client's count is back, as an expected failure. |
| `RollbackTimeTest` | Its helper is right. It missed two mutations below, and has two more cases. |
| `DirectEquivalenceTest` | It passed if no rejection kept its effects. It now requires a row that only such a rejection writes. |
| `SerializedRandomTest`, `HostPlacementTest` | Their old cases keep their data and assertions. The sealed row is now read by instrumented code, and its value is compared. |
| `ApplicationUpgradeIT`, `ReleasedDataIT` | Stricter: they compare the data. |
| `LostCellIT` | It lost `@ExpectedFailure`, and sets the marker before the backup. Accepted: a real backup of two cells has that marker. |
| `GrowthIT` | It now requires the restore's refusal, and assigns the substation first. It compares the same values. Accepted. |
| `TransportLimitsTest` | Unchanged, but it [failed now and then](bugs/intermittent-tests.md). That is fixed. |
| `ThreatModelTest` | Each case fails at its last assertion. The third's precondition could also satisfy `@ExpectedFailure`, but holds today. |
| `CommandKiller`, `OutdatedDirectoryIT`, `CellPlacementsTest` | Stricter: they assert that the fault hit its window. A kill of `group add` now follows its stored placement, and no longer precedes its first rename. |
| `RevokedConsoleTest` | Its expected failure required a removal from the outbox. The fix delivers the command as expired instead, which `RevokedDeliveryTest` requires. Accepted. |
| `MoveRecoveryScenarioTest`, `RebuildTest`, `ValuesTest` | Stricter. `ValuesTest` now takes `52-1` for a possible range, which `--exact-name` overrides. |
| `CompactionScenarioTest` | The move is asserted at 600 ms, since the joiner needs none at 400. All admissions are still required. Accepted. |
| `NumberOnlyClaimTest`, `GroupProbeTest`, `FileStorageTest`, `BackupContinuityTest`, `ReadErrorScenarioTest`, `ClientListTest`, two scripts | They follow a changed interface, or add cases. |
| `NumberCursorTest`, `ExpensiveClientScenarioTest` | They only lost `@ExpectedFailure`. |

## Mutations

The simulator's application calls neither `getRollbackMicros` nor `keepEffectsOnRejection`, so no seed covers them.

| mutation | fails |
| --- | --- |
| `getRollbackMicros` ignores epochs, or a worker cannot read the first epoch | `RollbackTimeTest` |
| It counts the first epoch for a replayed call, or ignores a restore | **only its new cases** |
| `keepEffectsOnRejection` does nothing, or the sender gets a success | `StreamPayloadTest` |
| A worker's record drops that flag | `DirectEquivalenceTest` |
| `ObservedTransaction` does not forward either method | **only the new `ObservedTransactionTest`** |
| A silent shard causes no read; no ping is sent; 3 answers suffice | `GroupProbeTest`; `MemberPingTest` |
| The heap allows a 16th for indexes | `ResourceLimitsTest` |
| A range is no list | `ValuesTest` |
| HTTP does not refuse a range, or ignores `exact_name` | **the new `HttpTagTest`**; no test had sent one |

**Not covered.** From reading, no test in the build notices if `FleetSubscription` gives its probes no pings. Only the script `fixes-of-clients/unreachable-comes-late` does.
Nor does one notice if `ImageRules` omits `WrappedRowCalls`, which `SerializedRandomTest` calls itself.

## The last batch

Another reader took the changes since 5c851b4c, and earlier ones that nobody had read. It ran no real cell, so its verdicts on process tests, scripts and the audit come from reading.

| test or checker | verdict |
| --- | --- |
| `resumesOnceBothShardsHaveActivatedAVersion` | **It required the open bug:** that no shard serves, where the expected failure requires one. It now requires only that the target does not. Its former order, target first, is a passing test of its own. |
| `faultPulseCountsBeforeTheGatewaysConnectionHasSettled` | **Weaker:** a shared helper had split the pulse into two updates. It is one record again. The feeder's other tests keep their assertions, and the repeated command is intended. |
| The audit's `readCommands` | **Too lax:** it accepted a jump of the numbers after any outage. `NUMBER_JUMP` now allows one only after a forced start. That check has not run. |
| `run-upgrade` | Accepted. A group's exemption ends once it is seen to activate, which it must, and a power failure follows without it. |
| `RestoredNumbersTest` | Its expected failure has only a new name. `ForcedStartScenarioTest` and `RollbackTimeTest` together cover the forced start. |
| The 3 removed expected failures | `InitialImagesTest` only lost the annotation. The others are stricter: the move must complete, and the generators' values are compared. |
| `KeyRotationIT` | Stricter: the client that a forced finish locks out must be revoked. |
| `StreamInterfacesTest`, `ExecutorTest`, `OwnershipStateTest`, `SimulatedHost`, `Scenario`, `numbers-repeat-after-truncation`, the scripts' `cell.py` and `scenario.py` | They gain a helper or a parameter, whose default is the old value. |
| `BackupIT` | Accepted. It drops a refused update before the restore, which needs groups that were never written. The same refusal is still required after it. |
| `FileTamperingTest` | Stricter: it always checks one sealed file's owner. |
| The simulator's operator | Accepted. It pins only at the answer for which the runbook says so, and durability and convergence are still required. It would hide a wrong `IMPOSSIBLE` that any new pin ends. |
| The time of an epoch | Accepted, with the same limits. While no host knows the time, it checks the coordinator's clock, so it would miss a first view that is dated too early by a correct clock. |
| The history check's rules above | Both are stricter. `list_fallback_times` gives the expected times for 5 samples in the command's format. It does not exempt a moved group for its former shard's fallbacks, which errs on the strict side. |

The tests of four fixes had never been seen to fail:

| fix | mutation | fails |
| --- | --- | --- |
| 6fb8becd | The old query has bases, or the new query has its code; the client has no fallback | `RestoredNumbersTest`; `HistoryReadTest` |
| 9a45709b | An added cell ignores the selected image, or lacks the later ones; the bundle's image is not checked | `InitialImagesTest` |
| | `format` omits the check; it ignores `--image` | `GridcastCommandTest`; **only its new assertion** |
| 145681f0 | No count is recorded, or `init` compares with its own inventory; the keys are not checked | `ClientListTest`; `CellPlacementsTest` |
| 159ae782 | Silent hosts count; a silent host's address needs a quorum of answers | `CellPlacementsTest`; **only its new case** |

**Not covered.** From reading, only scripts notice if `InitCommand` omits `checkQuorumKeepsAddresses`, `checkKeysBeforeAddressChange` or `selectAddedCellImage`. The unit tests call what lies beneath.

## Replacements for older scripts

These 27 reproductions of bugs of 0.2.0 gave no valid verdict on 0.4.0. Each test was read against its bug. A star means that it also failed with the fix removed.

| script | replacement | requires |
| --- | --- | --- |
| `forged-padding-stalls-group`, `forged-obsolete-proposals-are-free` | `OrderingAttackTest.proposerThatPadsWithForgedRequestsIsAccusedAndCommitsNothing` | no commit, and 4 accusations |
| `key-updates-stall-replicas`, `-exclude-correct-member`, `-stall-clients` | `TransportLimitsTest.closesLinkOnlyIfOneRecordHoldsManyKeyUpdates` \* | a closed link; clients use the same class |
| `heartbeat-flood-is-free` | `TransportLimitsTest.closesLinkThatFloodsHeartbeats` \* | a closed link |
| `relayed-handshakes-starve-joiner` | `TransferServerTest.forwardedConnectionsReplaceNoWorkingLinkAndAreBounded` | an answer beside 100 forwarded links |
| `hello-reuses-key` | `JoinerKeyTest` | that a removed key and a member's are refused |
| `passed-socket-outlives-rebuild`, `listener-survives-rebuild` | `SandboxEscapeTest.commandSendsNoDescriptor` | that each such system call is refused |
| `eraser-follows-links-as-root` | that test, `parentOfTheSandboxRootShowsNoFileOfTheHost` and `TreeEraserTest.keepsTargetOfALinkThatIsExchangedWithAnEntryDuringTheErasure` | each of the three fixes; the last is a race |
| `upgrade-after-postponement` | `HostUpgradeTest.convertsTheLiveLogsIfTheReleaseHasServedSinceAnInterruptedUpgrade` | the state of an uninterrupted upgrade |
| `upgrade-during-rollout` | `ApplicationUpgradeIT.eachGroupKeepsItsResultsInAnUnfinishedRollout` | each group's confirmed values |
| `upgrade-first-pin` | `InitialShardTest`, `ReleasedBundlesTest.bundlesGetTheHostsImageWhicheverJarWasBuiltLast` | the converted image |
| `upgrade-moved-bundles` | `ReleasedBundlesTest.rostersListClientsWhoseBundlesWereMoved` | their roster entries |
| `upgrade-forgets-revocation` | `ReleasedBundlesTest.rostersKeepRevocationsWhoseBundlesWereDeleted` | the revoked generations |
| `thin-link-never-connects` | its copy in `reproductions/thin-link`; `RetryLoadTest.pacesDialsThatTimeOutAndConnectsSoonAfterwards` \* | 5 of 5 clients; they were ready within 45 s |
| `thin-link-large-alarms-stall` | its copy there; `RetryLoadTest.fetchesNoEventAgainWhenLeaseReturnsOverTheSameLinks` | all alarms; they took 27 to 29 s |
| `d12-repeated-order-wipes-successor` | `RebuildTest.repeatedOrderFollowsTheRebuildThatIsUnderWay`; `quorum/repeated-order-follows-rebuild` | one rebuild for 6 orders |
| `one-client-fills-group` | `StateQuotaTest.keepsTheReservesOnTopOfTheOtherSendersRoom` | another sender's write |
| `step-count-loses-confirmed-writes` | `RoundsTest.answersOnlyAtTheDecisionAndWithItsPosition`, `VerifiedScenarioTest.acceptedRandomResultsSurviveRebuildsAndAPowerFailure`, `VerifiedExecutionIT` | no answer before the members agree, and no loss if they differ. None splits them by a step count. |
| `b8-replay-shifts-events` | `DivergenceScenarioTest.replayIsAChangeOfHistoryForTheGroupsRunningClient` | a change of history |
| `command-wait-other-history` | `HistoryChangeIT.numberNeverNamesAnotherCommand` | exit code 2 |
| `init-reissues-missing-bundle` | `DeploymentTest.issuesNoBundleAgainThatWasMovedOrRevoked` | no new bundle |
| `returning-host-fills-disk` | `OutageTest.returningHostStartsAsManyRebuildsAsItsLimitAndDiskAllow` | the count of rebuilds |
| `full-disk-truncates-snapshot` | `FileStorageTest.failedWriteKeepsTheReplacedFile` | an exit, and the old file |
| `image-build-keeps-wrong-jar` | `DeploymentTest.inheritsNoApplicationThatMayNeverHaveBeenPinned`, and the new `replacesTheKeptJarByARename` \* | a refusal, and no write in place |

**Why no client connected in the thin-link scripts.** They wrote a relay's addresses into a copy of the bundle, and `ShardRoute.followPlacement` replaces an address that the placement lacks.
So a port forwarding works only at an address that the placement lists. The copies give the relay the cell's own addresses, and change no limit. They were not run on 0.2.0.
