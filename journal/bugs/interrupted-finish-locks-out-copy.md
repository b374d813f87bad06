# After an interrupted `--finish`, a copy of `fleet` could neither finish nor revoke

**Found by** an independent tester (a model), on real hosts. The script of this name is in `reproductions/operator`.

**How it showed.** Each command of a copy with the new authority key failed with `the credential of administrator-0 with generation=0 is revoked`.

**Cause.** `--finish` raises the administrator's generation before it publishes the placement, and a copy [renewed its bundle](finish-locks-out-copy-with-new-key.md) only once the placement had retired the old key.

**Fix.** If a group refuses the administrator as revoked, and its bundle is below the authority key's first generation, `Provisioner` issues one with that generation, and repeats the call once in the groups that refused.

**Rejected.** Renewing at the start of `--finish`: one that then refuses would have stopped the scheduled backups.

**Cost.** None. **Limit.** `backup`, `restore` and `group move` do not renew the bundle, so run `client list` in such a copy first.

**Test.** `KeyRotationIT` kills `--finish` in that interval, and revokes from a copy.
