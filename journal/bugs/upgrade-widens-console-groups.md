# After an upgrade from 0.1.0, `client add` gave a console an additional group

Found by an independent tester (a model), with the script `ops5/upgrade-widens-console-groups`. Fixed.

**How it showed.** Under 0.1.0 a console was added with `--groups 1`, revoked and added again, and its bundle was moved. After the upgrade,
`client add` issued a bundle that also committed a command in group 0.

**Cause.** `RosterBuilder` provisioned a revoked console without a bundle in the groups of the inventory's rule, and `client add` read those
entries as the console's groups. Without any such entry, `client add` defaulted to the same rule.

**Fix.** With several groups, `RosterBuilder` writes only the revocation of such a console. `client add` gets its groups from the running groups,
which provision each client that has a session. If none does, `Provisioner.listDefaultGroups` requires `--groups`.

**Cost.** The new bundle omits a group in which the console has no session, until `--groups` adds it. Rosters that are already written are not corrected.

**Test.** `ReleasedBundlesTest.upgradeAssumesNoGroupsForRevokedConsoleWithoutBundle`.
