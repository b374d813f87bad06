package io.gridcast.worker.instrument;

import java.util.regex.Pattern;
import org.objectweb.asm.Type;

/** A method outside the jar. Each pattern matches a prefix of {@code owner#name(arguments)}. */
record ExternalMethod(String owner, String name, String descriptor) {
  private static final Pattern INPUTS =
      compilePatterns(
          "java/lang/System#(currentTimeMillis|nanoTime)",
          "java/time/[\\w/]+#(now|dateNow)\\((Ljava/time/ZoneId;)?\\)",
          "java/time/(Clock|InstantSource)#(system|tickMillis|tickSeconds|tickMinutes)",
          "java/util/(Date|SplittableRandom)#<init>\\(\\)",
          "java/lang/(Strict)?Math#random",
          "java/util/UUID#randomUUID",
          "java/util/Collections#shuffle\\(Ljava/util/List;\\)",
          "java/util/concurrent/ThreadLocalRandom#",
          "java/util/random/[\\w$]+#(of\\(Ljava/lang/String;|getDefault\\(|create\\()\\).*Generator;",
          "java/security/SecureRandom#(next|ints|longs|doubles|generateSeed|getSeed)",
          "(java/security/KeyPair|javax/crypto/Key)Generator#gen",
          "java/lang/Runtime#(freeMemory|totalMemory)",
          "java/lang/(ProcessHandle|management/ManagementFactory)#");

  /** A clock or generator, which may be a fixed or a seeded one. */
  private static final Pattern SOURCE_TYPES =
      compilePatterns(
          "java/time/(Clock|InstantSource)",
          "java/security/SecureRandom",
          "java/util/((Splittable)?Random|random/RandomGenerator(\\$\\w+)?)");

  /** Every other method reads its clock or generator. */
  private static final Pattern SOURCE_SETTINGS =
      compilePatterns(
          "[^#]+#(setSeed|getZone|withZone|getAlgorithm|getClass|equals|hashCode|toString)\\(",
          "java/time/(Clock|InstantSource)#(tick|offset)\\(");

  private static final Pattern EFFECTS =
      compilePatterns(
          "java/lang/(System|Runtime)#(exit|halt|exec|load|addShutdownHook)",
          "java/lang/ProcessBuilder#start",
          "java/lang/Thread(\\$[\\w$]+)?#(start|sleep|join)",
          "[^#]+#wait\\(J?I?\\)V",
          "java/util/Timer#",
          "java/util/concurrent/(Executors|ForkJoinPool|\\w*ThreadPoolExecutor)#",
          "java/util/concurrent/(CompletableFuture|CompletionStage)#\\w+(Async|Timeout)",
          "java/util/concurrent/(TimeUnit#(sleep|timed)|locks/LockSupport#park)",
          "java/io/(File(Input|Output)Stream|FileReader|FileWriter|RandomAccessFile)#<init>",
          "java/util/concurrent/(\\w*Task|RecursiveAction|CountedCompleter)#(fork|invokeAll)",
          "java/util/concurrent/SubmissionPublisher#",
          "java/util/Arrays#parallelPrefix",
          "java/lang/ref/Cleaner#",
          "java/(io/Print(Stream|Writer)|util/Formatter)#<init>\\(Ljava/(lang/String|io/File);",
          // In these classes and packages, only the listed methods have no effect.
          "java/io/File#(?!<init>|listRoots|get(Name|Parent|Path|Absolute|Class)|isAbsolute|toPath|toString|equals|hashCode|compareTo)",
          "java/nio/file/(Files#|FileStore#|WatchService#|spi/|Path#(toRealPath|register))",
          "java/nio/channels/(?!Channels#|\\w*ByteChannel#|\\w*Exception#)",
          "java/net/(\\w*Socket\\w*#(<init>|create)(?<!(Address|Exception)#<init>)|URL#(open|getContent)|http/HttpClient#)",
          "java/net/(NetworkInterface#|Inet\\d?Address#(getLocalHost|isReachable|getCanonicalHostName))",
          "java/(rmi/(Naming|registry/)|sql/DriverManager#getConnection|util/prefs/Preferences#)",
          "java/util/(Scanner#<init>\\(Ljava/(io/File|nio/file/Path);|(zip/Zip|jar/Jar)File#<init>)",
          "java/util/logging/(File|Socket)Handler#",
          "javax/net/[\\w/]+Factory#create");

  /** Returns whether this is a clock, an unseeded random source, or another local value. */
  boolean isNondeterministicInput() {
    return matchesPattern(INPUTS);
  }

  /** Returns whether this reads a receiver or argument of {@code type} as a clock or generator. */
  boolean readsSource(Type type) {
    return isSourceType(type) && isInJdk() && !matchesPattern(SOURCE_SETTINGS);
  }

  boolean createsGenerator() {
    Type result = isConstructor() ? Type.getObjectType(owner) : Type.getReturnType(descriptor);
    return isSourceType(result) && result.getInternalName().startsWith("java/util/");
  }

  boolean isConstructor() {
    return name.equals("<init>");
  }

  boolean isInJdk() {
    return !owner.startsWith("io/gridcast/");
  }

  boolean hasExternalEffect() {
    return matchesPattern(EFFECTS);
  }

  boolean isUnseededRandomConstructor() {
    return equals(new ExternalMethod("java/util/Random", "<init>", "()V"));
  }

  String getQualifiedName() {
    return owner.replace('/', '.') + "." + name;
  }

  boolean matchesPattern(Pattern pattern) {
    return pattern.matcher(owner + "#" + name + descriptor).lookingAt();
  }

  private static boolean isSourceType(Type type) {
    return type.getSort() == Type.OBJECT && SOURCE_TYPES.matcher(type.getInternalName()).matches();
  }

  static Pattern compilePatterns(String... patterns) {
    return Pattern.compile(String.join("|", patterns));
  }
}
