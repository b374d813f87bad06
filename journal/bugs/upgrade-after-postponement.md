# After an interrupted and postponed upgrade, `upgrade` did nothing, and forcing it lost writes

Found by an independent tester (a model), with the script `operator/upgrade-after-postponement`. Fixed.

**How it showed.** The upgrade was interrupted, and the old release served again. The next upgrade printed `needs no upgrade`. After the
manual's remedy, a point that was confirmed as 2 read 1.

**Cause.** Any log that differed from its archive was taken for the new release's, and the archive was preferred from then on.

**Fix.** The live log's format decides. If it is the release's and differs from the archive, it is the source, on this host and in the copies, and
is archived again. The same mistake had two more forms. Each group's directory was moved before its conversion, so the old release lacked
its batches after a later failure; groups are now converted in a staging directory, and moved at the end. And deleting the segments of a host
that had served under the new release returned it to the archive; its watermark now prevents that.

**Cost.** None.

**Tests.** In `HostUpgradeTest`: `convertsTheLiveLogsIfTheReleaseHasServedSinceAnInterruptedUpgrade`, for both releases,
`keepsTheReleasesFilesUntilEveryGroupIsConverted` and `doesNotReturnToTheArchiveOnceTheNewReleaseHasServed`.
