# `tag set 2001-2003` succeeded and protected no point

**Found by** an independent tester (a model). It is a variant of [the tag on a list](tag-on-list-protects-nothing.md), in the syntax of `--alarm`.

**Cause.** The text is a valid name, a commanded point need not exist, and the first fix recognized only commas, semicolons and spaces.

**Fix.** `tag set` and its HTTP request also refuse an ascending range, and a list with ranges or a trailing separator. They accept such a name if the substation has published it.

**Rejected.** Refusing every pair of numbers with a hyphen would leave a breaker named `52-1` without protection.

**Cost.** One more read for such a name. A point named `1-2` that is only commanded must be published once before it can be tagged. A Java program's `TagSet` is not checked, since nobody types it.

**Test.** `ValuesTest`, `HttpTagTest` and `ControlRoomIT.checkStoppedCommand`.
