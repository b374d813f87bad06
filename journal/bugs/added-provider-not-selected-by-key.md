# An added security provider was not selected by the key

**Found by.** An independent tester (a model), as a regression of [the providers of each instance](rejection-disables-security-provider.md).

**How it showed.** `Signature.getInstance("Ed25519").initVerify(key)` with a key of Bouncy Castle threw `InvalidKeyException`. Under 0.2.0 the signature verified.

**Cause.** `Signature`, `Cipher`, `Mac` and `KeyAgreement` select their provider at `init`, from the JVM's list. The application's providers were in a list of its own.

**Fix.** The first `addProvider` appends one `ForwardingProvider` to the JVM's list. It offers the services of the instance that is on the caller's stack, and none
to the replica. It keeps no reference to an instance.

**Cost.** A lookup that the JDK's providers cannot serve walks the stack. Of several added providers with one algorithm, only the first is tried.

**Test.** `InstanceReplacementTest.selectsAnAddedProviderByTheKey`.
