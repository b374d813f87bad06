# `key rotate --authority --finish` ended the access of a bundle that had just been issued

**Found by** an independent tester (a model).

**How it showed.** An older directory signed a bundle with the old key after step 1, and step 3 took it for a rotated one.

**Cause.** The `client` commands never saw the new authority key. Also, the first generation of that key was the clock's reading, which earlier generations can
exceed.

**Fix.** Every online command [fetches the placements](revoke-misses-added-group.md), and refuses a directory without the present key. The first generation
exceeds those of all valid keys, the administrator's included.

**Cost.** Step 1 needs every group to answer. `client add --offline` in such a directory cannot know of the key, and its bundle still ends with step 3.

**Test.** `OutdatedDirectoryIT.copyWithoutTheNewAuthorityKeyIssuesNoBundle`.
