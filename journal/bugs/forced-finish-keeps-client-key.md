# After `--finish --force`, locked-out clients were listed as active, and `init` signed their keys again

**Found by** an independent tester (a model), on real hosts. The script of this name is in `reproductions/operator`.

**How it showed.** `client list` called a console `active` and `valid` whose access had ended. `init` then gave it a working bundle with the same private key, which a thief of `fleet` has.

**Cause.** `--force` only skipped the check. Everything but the replicas decides by the rosters, which recorded nothing.

**Fix.** Before it retires the key, `--force` raises each outdated client to the new key's first generation. The client is revoked, unless `fleet` has a rotated bundle for it, so that it stays `rotating`.
Either way, a bundle that any copy has issued since step 1 with a new key works from its first use.

**Rejected.** Checking the credential's issuer in `init` and `list`: a bundle may have been moved away, and `client add --groups` signs keys again too. `client revoke` for each client would end unused rotated bundles, and takes three exchanges a client.

**Cost.** Such a client needs `client add`, where `client rotate` worked. A console's waiting commands stop. A bundle that `init` has signed again between the steps, with its old key, ends too.

**Limit.** The clients that release 0.4.0 has locked out stay `active` until `--finish --force` is repeated.

**Tests.** `AuthorityRotationTest.forcedFinishRevokesOnlyTheKeysBeforeTheRotation`, and `KeyRotationIT`, whose forged client is now revoked too.

**Regression.** The fix [revoked clients that `init` had added](forced-finish-revokes-new-client.md).
