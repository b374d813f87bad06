# A revocation without the host bundles never reached them

Found by an independent tester (a model) of [the fix](moved-host-bundle-breaks-fleet.md) that made such a revocation possible.

**How it showed.** `hosts/` was elsewhere during `client revoke`, and was put back. A cell that was installed again from it accepted the revoked key, also after `init`.

**Cause.** A bundle got only the updates that the administrator's own roster lacked.

**Fix.** `init`, `upgrade` and `client` copy every update that a bundle of the group lacks.

**Test.** `DeploymentTest.givesReturnedHostBundlesTheRevocationsThatTheyMissed`.
