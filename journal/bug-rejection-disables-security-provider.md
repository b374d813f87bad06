# A rejection by the budget disabled a security provider

**Found by.** An independent tester (a model), as a regression of [the replacement of a rejected instance](bug-rejection-corrupts-library-cache.md).

**How it showed.** A jar registered Bouncy Castle in an initializer. After one rejection each call that used it was rejected, new clients could not connect,
and a rebuild did not finish.

**Cause.** The JVM kept the first instance's provider, since a later one with the same name is ignored. That instance's budget stayed exhausted, so each of the
provider's methods threw the old rejection.

**Fix.** The rejected call removes its instance's providers before it returns. An instance that has registered one has no spare, and its replacement starts
to load after the removal, so it registers its own.

**Cost.** With such a jar, the next call after each rejection waits for a whole load.

**Remains, as in 0.2.0.** The list of providers belongs to the JVM. The replica's handshakes run the provider's lookup, and two versions in one image share the
provider that was registered first. Neither was seen to fail.

**Test.** `InstanceReplacementTest.replacesTheSecurityProviderOfARejectedInstance`.

Refusing `Security.addProvider` would break programs that ran on 0.2.0. Resetting the old budget would leave the provider's work outside the call's budget.
