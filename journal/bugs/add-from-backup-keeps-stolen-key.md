# `client add` from a backup left the earlier key valid

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The backup did not know the client, and the group missed the command's first question. The command took the client for
new, and both bundles had generation 0.

**Cause.** Two copies of `fleet` could issue the same generation, since each counted from what it knew.

**Fix.** A new key gets the time in milliseconds as its generation, and all groups that the client can have
are told. Every revocation has such a generation too, so that it covers those keys.

The first version used the time only when a group had not answered. A second tester (a model) then had an earlier, unused offline bundle revoke
a later one with generation 0.

**Cost.** Generations are no longer consecutive, and adding a console writes a roster file for every group and host. The order of two commands from different copies depends on their machines' clocks,
until a group has heard of the first.

**Test.** `RevocationIT.bundleThatAnOutdatedCopyIssuesOfflineSupersedesTheEarlierOne` and `outdatedCopySupersedesAnUnusedBundleThatWasIssuedOffline`.
