package io.gridcast.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of an open bug. The test runs, and counts as passed only if its body throws an
 * {@link AssertionError}, so the fix of the bug fails the build until the annotation is removed.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The NAME of the bug's {@code journal/bugs/NAME.md}. */
  String value();
}
