# After a power failure, a client of 0.4.0 omitted the earlier alarms from the history

**Found by** a model. [The base of the numbers](numbers-repeat-after-truncation.md) caused it, and no release had it.

**Cause.** That client omits the alarms before the last gap in the sequences, and each epoch's base makes one. [The earlier fix](restore-hides-alarms-from-history.md) changed only the new client.

**Fix.** The wire code of 0.4.0 now gets the counts as its sequences, as in that release. `ReadHistory` has a new code, and `GridClient` repeats it with the old one if the group does not know it.

**Cost.** One more round trip for each page, until the rollout. After an epoch, a client of 0.4.0 sees a `tag_set` entry's count, which is not the tag's number. That count clears no tag, and `tag list` has the number.
No answer can give that client both: the number must jump, and it takes every jump for an eviction.

**Tests.** They were deleted with the query, since clients and groups of 0.4.0 no longer work with this release.
