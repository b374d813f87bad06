# Derived clocks and generators passed the checks

**Found by.** An independent tester (a model).

**How it showed.** `Clock.tickMillis` and a `SplittableRandom` in constants were read in confirmed updates, and the group then stopped with `diverged`.

**Cause.** The check knew the system clock by its class name, and looked only at receivers of type `Random`. The effects of `File` were a list of methods.

**Fix.** Every receiver and argument of a JDK call whose type is a clock or generator is checked. A clock of the JDK counts by its base clock. A generator
that an initializer obtained, and that cannot be seeded again, counts as unseeded. A subclass of `Random` extends `UnseededRandom`. For `File` and
`java.nio.channels`, the list now names what is allowed.

**Cost.** None on the message path.

**Test.** `CallBudgetTest.rejectsAndNamesAForbiddenMethod`.

Forbidding `File.listRoots` broke an initializer of Jackson, so it stays allowed.
