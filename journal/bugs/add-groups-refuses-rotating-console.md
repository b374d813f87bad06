# `client add --groups` refused a rotating console

**Found by** an independent tester (a model).

**How it showed.** It said that the rotated bundle was not the present one. `init` silently gave such a console no new group.

**Cause.** `Deployment.hasCurrentBundle` required the roster's generation, and a rotated bundle has a higher one.

**Fix.** It accepts any bundle that no group has revoked, and added groups get the bundle's generation. `init` extends the bundle without revoking the one in
service.

**Cost.** None.

**Test.** `OutdatedDirectoryIT.rotatingConsoleGainsGroups`; `ClientListTest.initAddsAGroupToARotatedBundleAndRevokesNothing`.
