# `tag set 2001:2003` and `2001/2002` succeeded and protected no point

**Found by** a model, as variants of the tags on [a list](tag-on-list-protects-nothing.md) and [a range](tag-range-protects-no-point.md).

**Cause.** Any text is a valid name, and a commanded point need not exist. Both earlier fixes listed the separators to refuse, because they had no other way to accept a breaker named `52-1`.

**Fix.** The rule now says which unpublished names are accepted: those with a letter before any digit or after their only number, and without a comma or semicolon.
Any other needs `--exact-name`, or `exact_name` over HTTP, which the refusal says. That also covers `2003-2001`, `2001 and 2002`, `#2001`, `2001.0` and `CB1,CB2`.

**Option not taken.** Requiring that for every unpublished name would also catch a mistyped `braker-1`. But commanded points are usually unpublished, so nearly every script that tags a name would fail, and leave its breaker unprotected.

**Cost.** A script that tags an unpublished `52-1` needs the option. A Java program's `TagSet` is not checked.

**Tests.** `ValuesTest`, in which `52-1`, `1.2`, `1-2-3` and `bay 1,2` have moved to the refused names, and `ControlRoomIT.checkStoppedCommand`.
