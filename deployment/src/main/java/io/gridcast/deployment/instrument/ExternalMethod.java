package io.gridcast.deployment.instrument;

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
          "java/lang/Runtime#(freeMemory|totalMemory)",
          "java/lang/(ProcessHandle|management/ManagementFactory)#");

  /** The receiver or only argument is a clock, which may be a fixed one. */
  private static final Pattern CLOCK_READS =
      compilePatterns(
          "java/time/(Clock|InstantSource)#(millis|instant)",
          "java/time/[\\w/]+#now\\(Ljava/time/Clock;");

  /** The receiver may be an unseeded subclass. */
  private static final Pattern RANDOM_READS =
      compilePatterns("java/util/(Random|random/RandomGenerator)#(next[A-Z]|ints|longs|doubles)");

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
          "java/io/Print(Stream|Writer)#<init>\\(Ljava/(lang/String|io/File);",
          "java/io/File#(exists|is(File|Directory)|length|lastModified|list(?!Roots)|create|delete|mkdir|rename)",
          "java/util/(Scanner#<init>\\(Ljava/(io/File|nio/file/Path);|(zip/Zip|jar/Jar)File#<init>)",
          "java/nio/(file/Files#|channels/\\w+#open)",
          "java/net/(\\w*Socket#<init>|URL#open|http/HttpClient#)",
          "java/net/InetAddress#getLocalHost",
          "javax/net/[\\w/]+Factory#create");

  /** The last argument is a number of elements to allocate or copy. */
  private static final Pattern SIZED_BY_COUNT =
      compilePatterns(
          "java/lang/System#arraycopy",
          "java/util/Arrays#copyOf\\([^)]*I\\)",
          "java/nio/\\w+Buffer#allocate(Direct)?\\(I\\)",
          "java/lang/String(Builder|Buffer)?#(<init>|repeat|ensureCapacity|setLength)\\(I\\)",
          "java/io/ByteArrayOutputStream#<init>\\(I\\)",
          "java/util/[\\w/]*(List|Vector|Map|HashSet|Deque|PriorityQueue)#(<init>|ensureCapacity)\\(I\\)");

  /** The last argument is copied or traversed. */
  private static final Pattern SIZED_BY_VALUE =
      compilePatterns(
          "javax?/[^#]+#(append|write|writeBytes|addAll|putAll|update|digest|doFinal|sort|hashCode)"
              + "\\([^)]*(;|\\[\\w)\\)",
          "java/util/[^#]+#(<init>|copyOf)\\(Ljava/util/(Collection|Map);\\)");

  /** The result is a new array, string or number. A buffer's backing array is not new. */
  private static final Pattern SIZED_BY_RESULT =
      compilePatterns(
          "\\[[^#]+#clone",
          "javax?/[^#]+#(?!array\\()[^)]+\\)(\\[|Ljava/lang/String;|Ljava/math/BigInteger;)");

  /** Returns whether this is a clock, an unseeded random source, or another local value. */
  boolean isNondeterministicInput() {
    return matchesPattern(INPUTS);
  }

  boolean readsClockOperand() {
    return matchesPattern(CLOCK_READS);
  }

  boolean readsRandomReceiver() {
    return matchesPattern(RANDOM_READS);
  }

  boolean hasExternalEffect() {
    return matchesPattern(EFFECTS);
  }

  boolean isUnseededRandomConstructor() {
    return equals(new ExternalMethod("java/util/Random", "<init>", "()V"));
  }

  /** Returns whether a method reference to this must be instrumented like a call. */
  boolean needsBridge() {
    return isNondeterministicInput()
        || readsClockOperand()
        || readsRandomReceiver()
        || hasExternalEffect()
        || isUnseededRandomConstructor()
        || isSizedByCount();
  }

  /** Returns whether the last two arguments are the start and end of a range to copy. */
  boolean isSizedByRange() {
    return owner.equals("java/util/Arrays")
        && name.equals("copyOfRange")
        && descriptor.contains("II)");
  }

  boolean isSizedByCount() {
    return matchesPattern(SIZED_BY_COUNT);
  }

  boolean isSizedByValue() {
    return matchesPattern(SIZED_BY_VALUE);
  }

  boolean isSizedByResult() {
    return !isSizedByCount() && matchesPattern(SIZED_BY_RESULT);
  }

  /** Returns the size of the elements that the last argument counts, or 1 if it is unknown. */
  int getElementBytes() {
    Type result = Type.getReturnType(descriptor);
    if (result.getSort() == Type.ARRAY) {
      return Instructions.getElementBytes(result.getDescriptor().charAt(1));
    }
    return Instructions.getElementBytes(owner.startsWith("java/util/") ? 'L' : 'B');
  }

  String getQualifiedName() {
    return owner.replace('/', '.') + "." + name;
  }

  private boolean matchesPattern(Pattern pattern) {
    return pattern.matcher(owner + "#" + name + descriptor).lookingAt();
  }

  private static Pattern compilePatterns(String... patterns) {
    return Pattern.compile(String.join("|", patterns));
  }
}
