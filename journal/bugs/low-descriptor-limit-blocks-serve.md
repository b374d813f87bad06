# With a low descriptor limit, silent connections blocked `serve`

Found by an independent tester (a model). Fixed.

**Cause.** Connections without the token were closed only at 1,024, and `accept` failed before that. With a limit of 512 and 600 such connections, a request timed out.

**Fix.** The limit on connections is what the descriptors leave after 7 links for each group and a reserve of 128, and at least 32.

**Test.** `HttpConnectionsTest.connectionsWithoutTheTokenDoNotUseUpALowDescriptorLimit`.
