# A timer is lost while its extension is removed

**Found by.** An independent tester (a model).

**How it showed.** It had not fired 20 s after the extension's return, and then fired with the next watched update.

**Cause.** The plain grid application consumed the inbox's two timers without effect.

**Fix.** It sets them again for the next multiple of 2 s. Setting them at a view after the return would wait for a rebuild, and a view's timers have no owner.

**Cost.** A group whose removed extension has something due commits one record in 2 s. A timer that 0.4.0 has consumed still waits for the next event of its substation.

**Test.** `DeferredCallTest.timerThatComesDueWithoutTheExtensionFiresAfterItsReturn`.
