package io.gridcast.worker.budget;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;

/**
 * Gives the worker access to private members of the JDK. {@code --add-opens} would open them to the
 * application too, whose libraries would then read the internals of one JDK version.
 */
final class JdkFields {
  /** The lookup mode that passes every access check. */
  private static final int TRUSTED_MODE = -1;

  private static final VarHandle IS_ACCESSIBLE = findAccessibleFlag();

  private JdkFields() {}

  /** Has the effect of {@link AccessibleObject#setAccessible} without its check of the module. */
  static void setAccessible(AccessibleObject member, boolean isAccessible) {
    IS_ACCESSIBLE.set(member, isAccessible);
  }

  /** Uses reflection, since javac's warning on a use of jdk.unsupported cannot be suppressed. */
  private static VarHandle findAccessibleFlag() {
    try {
      Class<?> factoryClass = Class.forName("sun.reflect.ReflectionFactory");
      Constructor<?> constructor =
          (Constructor<?>)
              factoryClass
                  .getMethod("newConstructorForSerialization", Class.class, Constructor.class)
                  .invoke(
                      factoryClass.getMethod("getReflectionFactory").invoke(null),
                      MethodHandles.Lookup.class,
                      MethodHandles.Lookup.class.getDeclaredConstructor(
                          Class.class, Class.class, int.class));
      return ((MethodHandles.Lookup) constructor.newInstance(Object.class, null, TRUSTED_MODE))
          .findVarHandle(AccessibleObject.class, "override", boolean.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot access the JDK's fields: " + e, e);
    }
  }
}
