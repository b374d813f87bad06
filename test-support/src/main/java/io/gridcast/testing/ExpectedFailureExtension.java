package io.gridcast.testing;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Inverts the outcome of a test that has {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    requireFailure(invocation, method.getExecutable().getAnnotation(ExpectedFailure.class).value());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(invocation, method, context);
  }

  /** Any other exception propagates, since it shows a broken test and not the bug. */
  static void requireFailure(Invocation<@Nullable Void> invocation, String bugName)
      throws Throwable {
    try {
      invocation.proceed();
    } catch (AssertionError e) {
      String firstLine = String.valueOf(e.getMessage()).strip().lines().findFirst().orElse("");
      System.out.println("expected failure, bug=" + bugName + ": " + firstLine);
      return;
    }
    throw new AssertionError(
        "the test of bug=" + bugName + " passes; remove @ExpectedFailure and the known issue");
  }
}
