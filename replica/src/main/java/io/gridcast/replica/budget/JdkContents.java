package io.gridcast.replica.budget;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads and writes the content of the JDK's objects, whose fields are not accessible. */
final class JdkContents {
  /** {@code writer} takes a result of {@code reader}. */
  record Content(Supplier<List<?>> reader, Consumer<List<?>> writer) {}

  /**
   * The classes, with their subclasses in the JDK, that cannot hold a cache of the application:
   * they are immutable, or are tools whose methods take the same steps whatever they did before.
   */
  private static final Pattern STATELESS_CLASSES =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.(Enum|Record|String|Boolean|Character|Byte|Short|Integer|Long|Float|Double)",
              "java\\.lang\\.(Class|ClassLoader|Module|Package|Throwable|StackTraceElement|Runtime.*)",
              "java\\.lang\\.(reflect\\..*|invoke\\..*|ref\\.ReferenceQueue|String\\$.*|Character\\$.*)",
              "java\\.(math|time|text|nio\\.charset|security|util\\.logging)\\..*",
              "javax\\.(crypto|security|xml)\\..*|sun\\.(reflect|security|misc)\\..*",
              "java\\.util\\.(Locale|UUID|Currency|TimeZone|Calendar|Date|SplittableRandom|Optional\\w+)",
              "java\\.util\\.(Base64\\$.*|HexFormat|regex\\.Pattern|zip\\.(CRC32C?|Adler32))",
              "java\\.util\\.(Comparators\\$.*|Collections\\$(Reverse|Empty).*|stream\\.Collectors\\$.*)",
              "java\\.util\\.concurrent\\.(ThreadLocalRandom|locks\\..*|atomic\\.\\w+FieldUpdater)",
              "java\\.(net\\.(URI|URL|InetAddress)|io\\.(File|PrintStream|ObjectStreamField))",
              "java\\.nio\\.ByteOrder"));

  /** Superclasses of the jar's classes that have no content of their own. */
  private static final Pattern EMPTY_BASE_CLASSES =
      Pattern.compile(
          "java\\.lang\\.(Object|Number|InheritableThreadLocal|ClassValue)|java\\.util\\.Abstract\\w+"
              + "|java\\.io\\.((In|Out)putStream|Reader|Writer)");

  private static final ClassValue<Boolean> IS_STATELESS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return type.isHidden() // StableValues records the functions that a lambda has captured.
              || STATELESS_CLASSES.matcher(type.getName()).matches()
              || (type.getSuperclass() != null && get(type.getSuperclass()));
        }
      };

  private JdkContents() {}

  /** Returns whether a snapshot need not look at {@code value}. */
  static boolean isLeaf(Object value) {
    Class<?> type = value.getClass();
    return value instanceof CallBudget
        || value instanceof ClassLoader
        || (type.getModule().isNamed() && IS_STATELESS.get(type));
  }

  static boolean isStateless(Class<?> jdkClass) {
    return IS_STATELESS.get(jdkClass) || EMPTY_BASE_CLASSES.matcher(jdkClass.getName()).matches();
  }

  static boolean isScalar(@Nullable Object value) {
    return value instanceof String
        || (value instanceof Number && isLeaf(value))
        || value instanceof Boolean
        || value instanceof Character;
  }

  static @Nullable Object findComparator(Object value) {
    if (value instanceof SortedMap<?, ?> map) {
      return map.comparator();
    } else if (value instanceof SortedSet<?> set) {
      return set.comparator();
    }
    return value instanceof PriorityQueue<?> queue ? queue.comparator() : null;
  }

  /** Returns null for an object whose content cannot be read. */
  @SuppressWarnings("unchecked")
  static @Nullable Content findContent(Object value) {
    if (value instanceof Map<?, ?> map) {
      return new Content(() -> readMap(map), saved -> writeMap((Map<Object, Object>) map, saved));
    } else if (value instanceof Collection<?> collection) {
      return new Content(
          () -> new ArrayList<>(collection),
          saved -> writeCollection((Collection<Object>) collection, saved));
    } else if (value instanceof AtomicReferenceArray<?> array) {
      return createIndexed(array.length(), array::get, ((AtomicReferenceArray<Object>) array)::set);
    } else if (value instanceof AtomicLongArray array) {
      return createIndexed(array.length(), array::get, array::set);
    } else if (value instanceof AtomicIntegerArray array) {
      return createIndexed(array.length(), array::get, array::set);
    } else if (value instanceof AtomicReference<?> reference) {
      return createScalar(reference::get, ((AtomicReference<Object>) reference)::set);
    } else if (value instanceof AtomicInteger number) {
      return createScalar(number::get, number::set);
    } else if (value instanceof AtomicLong number) {
      return createScalar(number::get, number::set);
    } else if (value instanceof AtomicBoolean flag) {
      return createScalar(flag::get, flag::set);
    }
    Supplier<List<?>> reader = findReader(value);
    return reader == null ? null : new Content(reader, unused -> {});
  }

  /** For the objects that are rarely changed. A change makes the restore fail. */
  private static @Nullable Supplier<List<?>> findReader(Object value) {
    if (value instanceof Map.Entry<?, ?> entry) {
      return () -> Arrays.asList(entry.getKey(), entry.getValue());
    } else if (value instanceof Optional<?> optional) {
      return () -> optional.stream().toList();
    } else if (value instanceof Reference<?> reference) {
      return () -> Arrays.asList(new Object[] {reference.get()});
    } else if (value instanceof CompletableFuture<?> future && future.isDone()) {
      return () -> Arrays.asList(new Object[] {future.exceptionally(failure -> null).join()});
    } else if (value instanceof ByteBuffer buffer) {
      return () ->
          List.of(buffer.toString(), ISO_8859_1.decode(buffer.duplicate().clear()).toString());
    } else if (value instanceof BitSet || value instanceof CharSequence) {
      return () -> List.of(value.toString());
    }
    return null;
  }

  @SuppressWarnings("unchecked")
  private static <T> Content createScalar(Supplier<T> getter, Consumer<T> setter) {
    return new Content(
        () -> Arrays.asList(new Object[] {getter.get()}), saved -> setter.accept((T) saved.get(0)));
  }

  @SuppressWarnings("unchecked")
  private static <T> Content createIndexed(
      int length, IntFunction<T> getter, BiConsumer<Integer, T> setter) {
    return new Content(
        () -> IntStream.range(0, length).mapToObj(getter).toList(),
        saved ->
            IntStream.range(0, length)
                .forEach(index -> setter.accept(index, (T) saved.get(index))));
  }

  private static List<?> readMap(Map<?, ?> map) {
    List<Object> keysAndValues = new ArrayList<>();
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      keysAndValues.add(entry.getKey());
      keysAndValues.add(entry.getValue());
    }
    return keysAndValues;
  }

  private static void writeMap(Map<Object, Object> map, List<?> keysAndValues) {
    map.clear();
    for (int index = 0; index < keysAndValues.size(); index += 2) {
      map.put(keysAndValues.get(index), keysAndValues.get(index + 1));
    }
  }

  private static void writeCollection(Collection<Object> collection, List<?> elements) {
    collection.clear();
    collection.addAll(elements);
  }
}
