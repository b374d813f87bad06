package io.gridcast.replica.budget;

import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The allowlists of the JDK's classes that a snapshot accepts. Their fields are not accessible, so
 * a class must be immutable, or reveal all of its state without calling the application.
 */
final class JdkContents {
  private static final Pattern IMMUTABLE_CLASSES =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.(Object|Class|String|Boolean|Character|Byte|Short|Integer|Long|Float|Double)",
              "java\\.math\\.(BigInteger|BigDecimal|MathContext)|java\\.nio\\.ByteOrder",
              "java\\.time\\.(Duration|Instant|Period|Local(Date|Time|DateTime)|format\\.DateTimeFormatter)",
              "java\\.util\\.(Locale|UUID|HexFormat|Base64\\$(En|De)coder|regex\\.Pattern)",
              "java\\.util\\.Collections\\$Empty(List|Set|Map)"));

  /** {@link StableValues#recordFunction} has what the lambdas of these interfaces capture. */
  private static final Pattern COMPOSING_INTERFACES =
      Pattern.compile("java\\.util\\.(Comparator|function\\.\\w+)");

  /** Excludes views and wrappers, whose backing collection is hidden. A TreeSet can be a view. */
  private static final Pattern CONTAINER_CLASSES =
      Pattern.compile(
          "java\\.util\\.(ArrayList|ArrayDeque|LinkedList|Arrays\\$ArrayList|(Regular|Jumbo)EnumSet"
              + "|(Linked)?Hash(Map|Set)|(Enum|Tree|IdentityHash|concurrent\\.ConcurrentHash)Map"
              + "|ImmutableCollections\\$(List12|ListN|Set12|SetN|Map1|MapN))");

  /** Superclasses that add no state. The substitutes of the last two override every accessor. */
  private static final Pattern STATELESS_SUPERCLASSES =
      Pattern.compile(
          "java\\.util\\.Abstract(Collection|Set|Map)"
              + "|java\\.lang\\.(Object|Enum|Record|Number|InheritableThreadLocal|ClassValue)");

  private static final ClassValue<Boolean> IS_IMMUTABLE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return type.isHidden()
              ? COMPOSING_INTERFACES.matcher(type.getNestHost().getName()).matches()
              : IMMUTABLE_CLASSES.matcher(type.getName()).matches()
                  || Enum.class.isAssignableFrom(type)
                  || Charset.class.isAssignableFrom(type)
                  || ZoneId.class.isAssignableFrom(type);
        }
      };

  private JdkContents() {}

  /** Returns whether a snapshot need not look at {@code value}. */
  static boolean isLeaf(Object value) {
    Class<?> type = value.getClass();
    return value instanceof CallBudget || (type.getModule().isNamed() && IS_IMMUTABLE.get(type));
  }

  static boolean isStatelessSuperclass(Class<?> jdkClass) {
    return STATELESS_SUPERCLASSES.matcher(jdkClass.getName()).matches();
  }

  static boolean isContainer(Object value) {
    return CONTAINER_CLASSES.matcher(value.getClass().getName()).matches()
        || isCompletedFuture(value);
  }

  /** Returns objects that stay identical while {@code container} is unchanged. */
  static List<@Nullable Object> readContent(Object container) {
    List<@Nullable Object> content = new ArrayList<>();
    if (container instanceof Map<?, ?> map) {
      map.forEach(
          (key, value) -> {
            content.add(key);
            content.add(value);
          });
    } else if (container instanceof Collection<?> elements) {
      content.addAll(elements);
    } else if (isCompletedFuture(container)) {
      content.add(((CompletableFuture<?>) container).join());
    }
    if (container instanceof TreeMap<?, ?> map) {
      content.add(map.comparator());
    } else if (container instanceof HashMap || container instanceof ConcurrentHashMap) {
      content.add(countCapacityBits(((Map<?, ?>) container).keySet()));
    } else if (container instanceof HashSet<?> set) {
      content.add(countCapacityBits(set));
    }
    return content;
  }

  private static boolean isCompletedFuture(Object value) {
    return value instanceof CompletableFuture<?> future
        && value.getClass() == CompletableFuture.class
        && future.isDone()
        && !future.isCompletedExceptionally();
  }

  /**
   * A table never shrinks, and its capacity decides the iteration order of later keys. Each split
   * halves the range of its buckets. The result is within the cache of {@code Integer.valueOf}.
   */
  private static int countCapacityBits(Set<?> keys) {
    int bitCount = 0;
    for (Spliterator<?> buckets = keys.spliterator(); buckets.trySplit() != null; ) {
      bitCount++;
    }
    return bitCount;
  }
}
