# An interrupted `init --application` could not be repeated

Found by an independent tester (a model). Fixed.

**Symptom.** The repetition was refused, although bundles were missing. After an earlier interruption and an `init` without the option, the abandoned jar became the target of the next `image build`.

**Cause.** `DeploymentWriter` refused any jar for an existing deployment, and left a first attempt's `application.jar` in place.

**Fix.** It accepts the jar that it has kept, and a new deployment deletes an earlier attempt's.

**Tests.** `DeploymentTest.repeatsInterruptedAttemptWithTheSameApplication` and `keepsNoApplicationOfAnInterruptedFirstAttempt`; both failed before.
