# A rejection by the budget disabled a security provider

**Found by.** An independent tester (a model), as a regression of [the replacement of a rejected instance](rejection-corrupts-library-cache.md).

**How it showed.** A jar registered Bouncy Castle in an initializer. After one rejection each call that used it was rejected, new clients could not connect,
and a rebuild did not finish.

**Cause.** The JVM kept the first instance's provider, since a later one with the same name is ignored. That instance's budget stayed exhausted, so each of the
provider's methods threw the old rejection.

**Fix.** The instrumenter gives each instance its own list of providers (`SecurityProviders`), and the jar's calls of `getInstance` search it. A first fix
only removed a rejected instance's providers from the JVM. The replica's handshakes then still ran the provider's lookup, and two versions in one image
shared the provider that was registered first.

**Cost.** In the JDK's own lookups the application's provider [comes last](added-provider-not-selected-by-key.md).

**Test.** `InstanceReplacementTest.replacesTheSecurityProviderOfARejectedInstance` and `keepsASecurityProviderWithinItsInstance`.

Refusing `Security.addProvider` would break programs that ran on 0.2.0. Resetting the old budget would leave the provider's work outside the call's budget.
