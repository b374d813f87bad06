package io.gridcast.worker.budget;

import java.io.File;
import java.lang.invoke.VarHandle;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.net.InetAddress;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.security.Provider;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The allowlists of the classes outside the jar that a snapshot accepts. An object of the JVM's own
 * state must be a leaf, or have or reach a class that is on no list.
 */
final class JdkContents {
  /** Their objects are immutable, or belong to the JVM, so that a new load would share them. */
  private static final Pattern LEAF_CLASSES =
      compilePatterns(
          "java\\.lang\\.(Object|String|Boolean|Character|Byte|Short|Integer|Long|Float|Double)",
          "java\\.lang\\.(Runtime(\\$Version)?|invoke\\.(MethodType|DirectMethodHandle.*))",
          "java\\.math\\.(BigInteger|BigDecimal|MathContext)|java\\.net\\.URI",
          "java\\.nio\\.(ByteOrder|charset\\.CodingErrorAction)",
          "java\\.time\\.(\\w+|format\\.DateTimeFormatter|chrono\\.IsoChronology)",
          "java\\.time\\.(Clock\\$(System|Fixed)Clock|temporal\\.(ValueRange|WeekFields))",
          "java\\.util\\.(Locale|UUID|Currency|HexFormat|Base64\\$(En|De)coder|regex\\.Pattern)",
          "java\\.util\\.(logging\\.(Logger|Level)|concurrent\\.ThreadLocalRandom)",
          "java\\.util\\.concurrent\\.locks\\.ReentrantReadWriteLock\\$Sync\\$ThreadLocalHoldCounter",
          "sun\\.reflect\\.annotation\\.AnnotationInvocationHandler");

  /** The same with their subclasses. A call that uses a SecureRandom is rejected. */
  private static final List<Class<?>> LEAF_SUPERCLASSES =
      List.of(
          CallBudget.class,
          Enum.class,
          Charset.class,
          ZoneId.class,
          File.class,
          Path.class,
          InetAddress.class,
          Type.class,
          AnnotatedElement.class,
          ClassLoader.class,
          VarHandle.class,
          System.Logger.class,
          PublicKey.class,
          Certificate.class,
          Provider.class,
          SecureRandom.class);

  /** These and their nested classes have all of their state in fields. */
  private static final Pattern RESTORABLE_CLASSES =
      compilePatterns(
          "io\\.gridcast\\..+",
          "java\\.lang\\.(\\w*String(Builder|Buffer)|StackTraceElement|reflect\\.Proxy)",
          "java\\.util\\.(\\w*(Collection|List|Map|Set|Queue|Deque)|Vector|Hashtable|Properties)",
          "java\\.util\\.((Immutable)?Collections|Arrays|Comparators|KeyValueHolder|Optional\\w*)",
          "java\\.util\\.(Random|Date|\\w*Calendar|\\w*TimeZone|StringJoiner)",
          "java\\.util\\.(regex\\.Matcher|stream\\.Collectors|zip\\.(CRC32C?|Adler32))",
          "java\\.util\\.concurrent\\.((Concurrent|CopyOnWrite|\\w+Blocking)\\w+|CompletableFuture)",
          "java\\.util\\.concurrent\\.(atomic|locks)\\.\\w+",
          "(java\\.text|java\\.security\\.spec|javax\\.crypto\\.spec)\\.\\w+|sun\\.util\\.calendar\\.\\w+",
          "java\\.nio\\.(Heap\\w+|Byte|Char|Short|Int|Long|Float|Double)?BufferR?",
          "java\\.nio\\.charset\\.Charset(En|De)coder|sun\\.nio\\.cs\\.(UTF_8|US_ASCII|ISO_8859_1)",
          "java\\.io\\.(ByteArray(In|Out)putStream|(String)?(Reader|Writer)|ObjectStreamField)",
          "java\\.security\\.(Provider|\\w*Permission|MessageDigest(Spi)?)",
          "sun\\.security\\.provider\\.(DigestBase|MD5|SHA\\d?)",
          "com\\.amazon\\.corretto\\.crypto\\.provider\\.((MD5|SHA\\d+)Spi|InputBuffer|\\w+OutputStream)",
          "javax\\.xml\\.(namespace\\.QName|parsers\\.DocumentBuilderFactory)",
          "com\\.sun\\.org\\.apache\\.xerces\\.internal\\.jaxp\\.DocumentBuilderFactoryImpl",
          "(com\\.sun\\.org\\.apache\\.xerces\\.internal\\.utils|jdk\\.xml\\.internal)\\.XMLSecurity\\w+",
          "jdk\\.xml\\.internal\\.FeaturePropertyBase");

  /** Their fields do not matter. The substitutes of the last two override every accessor. */
  private static final Pattern STATELESS_SUPERCLASSES =
      compilePatterns(
          "java\\.security\\.SecureRandom",
          "java\\.lang\\.(Object|Enum|InheritableThreadLocal|ClassValue)");

  private static final ClassValue<Boolean> IS_LEAF =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return LEAF_CLASSES.matcher(type.getName()).matches()
              || LEAF_SUPERCLASSES.stream().anyMatch(each -> each.isAssignableFrom(type));
        }
      };

  private JdkContents() {}

  /** Returns whether a snapshot need not look at an object of {@code jdkClass}. */
  static boolean isLeaf(Class<?> jdkClass) {
    return IS_LEAF.get(jdkClass);
  }

  static boolean isStatelessSuperclass(Class<?> jdkClass) {
    return STATELESS_SUPERCLASSES.matcher(jdkClass.getName()).matches();
  }

  /** Returns the field that has the state of a class whose objects the collector writes, or "". */
  static String getCollectorFieldName(Class<?> jdkClass) {
    return switch (jdkClass.getName()) {
      case "java.lang.ref.Reference", "java.lang.ref.SoftReference" -> "referent";
      case "java.lang.ref.ReferenceQueue" -> "head";
      default -> "";
    };
  }

  /**
   * Returns whether the fields that {@code jdkClass} declares are its state, and may be written. A
   * hidden class is a lambda's. Reflection omits the fields of a class loader.
   */
  static boolean isRestorable(Class<?> jdkClass) {
    return jdkClass.isHidden()
        || Throwable.class.isAssignableFrom(jdkClass)
        || RESTORABLE_CLASSES.matcher(jdkClass.getNestHost().getName()).matches()
        || (jdkClass != ClassLoader.class
            && Arrays.stream(jdkClass.getDeclaredFields())
                .allMatch(field -> Modifier.isStatic(field.getModifiers())));
  }

  private static Pattern compilePatterns(String... patterns) {
    return Pattern.compile(String.join("|", patterns));
  }
}
