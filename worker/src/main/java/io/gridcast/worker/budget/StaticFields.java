package io.gridcast.worker.budget;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Finds the static fields of a class from a list that the instrumenter adds to the jar. Reflection
 * gives none of a class's fields if the type of one is absent, as in a client's class.
 */
public final class StaticFields {
  /** Each line has a class's name, a field's name and its descriptor, with spaces between. */
  public static final String JAR_ENTRY = "META-INF/gridcast/static-fields";

  private StaticFields() {}

  /** Omits the fields whose types are absent, which can only be null. */
  static List<VarHandle> listFields(Class<?> type) {
    List<VarHandle> fields = new ArrayList<>();
    try (InputStream input = type.getClassLoader().getResourceAsStream(JAR_ENTRY)) {
      String text =
          new String(Objects.requireNonNull(input).readAllBytes(), StandardCharsets.UTF_8);
      String prefix = type.getName() + " ";
      for (String line : text.lines().filter(each -> each.startsWith(prefix)).toList()) {
        addField(type, line.split(" ", 3), fields);
      }
    } catch (IOException | IllegalAccessException e) {
      throw new InternalError("cannot list the fields of class=" + type.getName(), e);
    }
    return fields;
  }

  private static void addField(Class<?> type, String[] words, List<VarHandle> fields)
      throws IllegalAccessException {
    try {
      Class<?> fieldType =
          MethodType.fromMethodDescriptorString("()" + words[2], type.getClassLoader())
              .returnType();
      fields.add(
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .findStaticVarHandle(type, words[1], fieldType));
    } catch (TypeNotPresentException | LinkageError | NoSuchFieldException ignored) {
      // The type is absent, or the field belongs to the class's copy for another JDK version.
    }
  }
}
