# `client add --groups` from a backup reports a revoked bundle as provisioned

**Fixed.** Found by a developer (a model), in one run on real processes.

**How it shows.** A console gets a new key after `fleet` was backed up. During an outage, `client add --console 0 --groups 0,1` runs on the backup. It notes that it takes its rosters as current,
prints "provisioned from its first message on" and exits with 0. Both groups then refuse that bundle as revoked. The console's present bundle keeps working.

**Cause.** `--groups` keeps the key and the generation, and without the groups the command cannot know that they are revoked.

**Why it stayed open.** The backup has the same files as a `fleet` whose console never got a new key, so offline the command cannot succeed for one and fail for the other.
Three designs were considered, and none was built:

- Refusing unless a group answers removes the offline `--groups` that the manual of 0.2.0 documents.
- A new generation for the same key makes a revoked, possibly stolen key valid again.
- A new key revokes the bundle that the console is using, and the manual says that the key is kept.

**Test.** `RevocationIT.addingAGroupOfflineFromABackupSucceedsOnlyWithAUsableBundle`, which was expected to fail.

**Outcome.** The first design is built: `--groups` for a console that has a bundle fails unless all groups answer. The test passes unchanged.
