# The administrator's bundle kept a dropped group in the wrong cell

**Found by** an independent tester (a model): `reproductions/clients/move-keeps-dropped-group-in-bundle`.

**How it showed.** A copy of `fleet` had an interrupted `group add`, and another cell then got that number. After a `group move` in the copy, `client list`, `client revoke` and `backup` failed there for good.

**Cause.** `Deployment.getClientBundle` compared only the number of groups. Two earlier fixes issued the bundle again after particular fetches, which left the other commands, and a kill after the fetch.

**Fix.** `getClientBundle` issues the bundle again whenever its groups or their cells differ from the stored placements. The earlier fixes are removed.

**Cost.** With added groups, each call reads the public keys of their cells.

**Tests.** The script, and `AdministratorBundleTest`.
