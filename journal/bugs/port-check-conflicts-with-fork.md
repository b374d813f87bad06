# `dev` sometimes found one of its own ports in use

Found in scripted runs, in 3 of about 130 starts on a loaded machine. The cause is inferred, and was not traced.

**Cause.** The check of a host's ports opened and closed a listener, twice. The resource monitor of an earlier host now forks `find` every second, and a
child holds a copy of each socket until it has closed its descriptors. The second check then met the first one's listener.

**Fix.** The check binds with `SO_REUSEADDR` and does not listen, so it conflicts with a server but not with its own copy.

**Test.** `PortsTest.probeConflictsWithAListenerButNotWithAnotherProbe`.
