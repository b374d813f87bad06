# A copy of `fleet` from during an authority rotation was locked out for good

**Found by** an independent tester (a model), on real hosts. The script of this name is in `reproductions/operator`.

**How it showed.** After `--finish` in the original, every command of a copy with the present `authority.key` timed out, so it could revoke nobody.

**Cause.** The copy's administrator bundle had the retired key's signature, so no replica sent it a placement. A new one would have needed the generation that `--finish` had taken from its clock.

**Fix.** Step 1 signs a new administrator's bundle with the new key, at the same generation, so bundles that were copied to other machines stay valid until step 3.
Step 3 gives the administrator the new key's first generation, which is in the placement. A directory that finds the old key retired there issues itself a bundle with that generation and a key of its own.

**Rejected.** A generation from the copy's clock: the copies would revoke each other. Raising the generation at step 1 would stop scheduled backups two steps early.

**Limits.** `restore` fetches no placement, so run `client list` in such a copy first. If release 0.4.0 ran step 1, delete the copy's `clients/administrator-0.bundle`. If it ran step 3, the copy stays locked out.
An [interrupted step 3](interrupted-finish-locks-out-copy.md) needed another fix.

**Tests.** `AuthorityRotationTest.copyRenewsItsAdministratorBundleOnceTheEarlierKeyIsRetired`, and `KeyRotationIT`, which lists the clients from such a copy.
