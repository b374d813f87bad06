package io.gridcast.worker.budget;

import io.gridcast.api.RejectedMessageException;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Executable;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedList;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.BaseStream;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The methods that instrumented code calls. Each application's class loader defines its own copy of
 * this class and supplies its budget, so a probe needs no thread-local lookup. Stored jars refer to
 * these methods by name and descriptor.
 */
public final class Probes {
  private static final CallBudget BUDGET =
      (CallBudget) ((Supplier<?>) Probes.class.getClassLoader()).get();
  private static final ExceptionNormalizer EXCEPTIONS = new ExceptionNormalizer();

  /** Filling in a stack trace and unwinding take a microsecond or more. */
  private static final int EXCEPTION_STEPS = 500;

  private static final int ARRAY_HEADER_BYTES = 16;

  /** Comparing or moving bytes is this many times faster than allocating and copying them. */
  private static final int SCAN_SPEEDUP = 8;

  /** The generators that initializers have obtained, and that cannot be given a seed again. */
  private static final Set<Object> INITIALIZED_GENERATORS =
      Collections.newSetFromMap(new IdentityHashMap<>());

  private Probes() {}

  public static void chargeSteps(int stepCount) {
    BUDGET.chargeSteps(stepCount);
  }

  /** Returns the depth inside the method. */
  public static int enterMethod(int frameDepth) {
    BUDGET.chargeSteps(1);
    return BUDGET.increaseDepth(frameDepth);
  }

  public static void exitMethod(int frameDepth) {
    BUDGET.decreaseDepth(frameDepth);
  }

  /** Precedes each exception handler, and restores the {@code depth} of its method. */
  public static void enterHandler(Throwable exception, int depth) {
    BUDGET.checkException(exception);
    BUDGET.restoreDepth(depth);
    BUDGET.chargeSteps(EXCEPTION_STEPS);
  }

  public static void recordThrow(@Nullable Throwable exception) {
    if (exception instanceof VirtualMachineError) {
      // No handler gets the JVM's own, so the application created this one at every member.
      throw BUDGET.rejectCall("the application threw " + exception.getClass().getName());
    }
    EXCEPTIONS.recordThrow(exception);
  }

  public static Throwable normalizeException(Throwable exception) {
    return EXCEPTIONS.normalizeException(exception);
  }

  /** Precedes the exit of a method by an exception, which the JDK may catch and wrap. */
  public static Throwable exitByException(Throwable exception) {
    return BUDGET.isInitializing() ? exception : EXCEPTIONS.normalizeException(exception);
  }

  public static void enterInitializer() {
    BUDGET.enterInitializer();
  }

  public static void exitInitializer() {
    BUDGET.exitInitializer();
  }

  public static void chargeElements(int elementCount, int elementBytes) {
    BUDGET.chargeBytes((long) Math.max(0, elementCount) * elementBytes);
  }

  public static void chargeRange(int fromIndex, int toIndex, int elementBytes) {
    chargeElements(toIndex - fromIndex, elementBytes);
  }

  /** Charges one dimension of {@code arrayCount} arrays, and returns their total length. */
  public static int chargeDimension(int arrayCount, int length, int elementBytes) {
    int elementCount = (int) Math.min(Integer.MAX_VALUE, (long) arrayCount * Math.max(0, length));
    chargeElements(arrayCount, ARRAY_HEADER_BYTES);
    chargeElements(elementCount, elementBytes);
    return elementCount;
  }

  /** Charges for a value that the JDK has created, or is about to copy or traverse. */
  public static void chargeValue(@Nullable Object value) {
    BUDGET.chargeBytes(ValueSizes.getBytes(value));
  }

  /** Charges for a value that the JDK is about to compare, search or fill. */
  public static void chargeScan(@Nullable Object value) {
    BUDGET.chargeBytes(ValueSizes.getBytes(value) / SCAN_SPEEDUP);
  }

  /** Charges for a value that the JDK is about to hash or print, with all that it contains. */
  public static void chargeContent(@Nullable Object value) {
    ValueSizes.chargeContent(value, BUDGET, 0);
  }

  /** Charges for a value that the JDK is about to look up or compare for equality. */
  public static void chargeKey(@Nullable Object key) {
    if (key instanceof String) {
      chargeScan(key);
    } else if (ValueSizes.isContainer(key)) {
      chargeContent(key);
    }
  }

  /** Charges for a key that the JDK is about to look up in {@code table}. */
  public static void chargeLookup(@Nullable Object table, @Nullable Object key) {
    if (key == null
        || !ValueSizes.isContainer(key)
        || !(ValueSizes.isIdentityTable(table) || ValueSizes.hasOwnHashCode(key))) {
      chargeKey(key);
    }
  }

  /** Charges for passing {@code offset} code points, in either direction. */
  public static void chargeOffset(@Nullable Object text, int offset) {
    BUDGET.chargeBytes(Math.min(Math.abs((long) offset), ValueSizes.getBytes(text)));
  }

  /** Charges for the search of one element in a collection that has no index. */
  public static void chargeSearch(@Nullable Object collection) {
    if (!(collection instanceof Set || collection instanceof Map)) {
      chargeValue(collection);
    }
  }

  /** Charges for the elements from {@code start} to {@code end}, but for no more than it has. */
  public static void chargeSlice(@Nullable Object sequence, int start, int end) {
    long byteCount = Math.max(0, (long) end - start) * ValueSizes.getElementBytes(sequence);
    BUDGET.chargeBytes(Math.min(byteCount, ValueSizes.getBytes(sequence)));
  }

  public static void chargeSeek(@Nullable Object list, int index) {
    if (list instanceof LinkedList<?> linked) {
      chargeSteps(Math.max(0, Math.min(index, linked.size() - index)));
    }
  }

  /** Charges for moving the elements that follow {@code index}. */
  public static void chargeShift(@Nullable Object sequence, int index) {
    if (sequence instanceof LinkedList) {
      chargeSeek(sequence, index);
    } else {
      long startBytes = (long) Math.max(0, index) * ValueSizes.getElementBytes(sequence);
      BUDGET.chargeBytes(Math.max(0, ValueSizes.getBytes(sequence) - startBytes) / SCAN_SPEEDUP);
    }
  }

  /** Charges for the characters that a search has passed. {@code direction} is 1 or -1. */
  public static void chargeDistance(int foundIndex, CharSequence text, int start, int direction) {
    int end = foundIndex < 0 && direction > 0 ? text.length() : foundIndex;
    long distance = direction * ((long) end - Math.max(0, Math.min(start, text.length())));
    BUDGET.chargeBytes(Math.max(0, distance) / SCAN_SPEEDUP);
  }

  public static void chargeNonlinear(@Nullable Object[] operands, String methodName) {
    BUDGET.chargeBytes((long) Math.max(0, NonlinearCosts.estimateBytes(methodName, operands)));
  }

  public static void chargeArithmetic(@Nullable Object[] operands, String methodName) {
    BUDGET.chargeBytes((long) NonlinearCosts.estimateArithmeticBytes(methodName, operands));
  }

  public static void chargeInvocation(
      Executable method, @Nullable Object receiver, @Nullable Object @Nullable [] arguments) {
    ReflectiveCosts.chargeCall(method, receiver, arguments, BUDGET);
  }

  public static void chargeConstruction(
      Executable constructor, @Nullable Object @Nullable [] arguments) {
    ReflectiveCosts.chargeCall(constructor, null, arguments, BUDGET);
  }

  /** Makes each element a step. The filter also keeps the JDK from allocating for all at once. */
  public static BaseStream<?, ?> meterStream(BaseStream<?, ?> numbers) {
    if (numbers instanceof IntStream ints) {
      return ints.filter(unused -> chargeStreamElement());
    }
    return numbers instanceof LongStream longs
        ? longs.filter(unused -> chargeStreamElement())
        : ((DoubleStream) numbers).filter(unused -> chargeStreamElement());
  }

  /** {@code regex} is a string, a {@link Pattern} or a {@link Matcher}. */
  public static CharSequence meterText(Object regex, CharSequence text) {
    Object pattern = regex instanceof Matcher matcher ? matcher.pattern() : regex;
    return new MeteredText(pattern.toString(), text, BUDGET);
  }

  public static boolean matchText(String text, String regex) {
    return Pattern.matches(regex, meterText(regex, text));
  }

  public static String replaceAllMatches(String text, String regex, String replacement) {
    return Pattern.compile(regex).matcher(meterText(regex, text)).replaceAll(replacement);
  }

  public static String replaceFirstMatch(String text, String regex, String replacement) {
    return Pattern.compile(regex).matcher(meterText(regex, text)).replaceFirst(replacement);
  }

  public static String[] splitText(String text, String regex, int limit) {
    // A pattern of one character, or of an escaped one, cannot backtrack.
    String[] parts =
        regex.length() <= (regex.startsWith("\\") ? 2 : 1)
            ? text.split(regex, limit)
            : Pattern.compile(regex).split(meterText(regex, text), limit);
    chargeElements(parts.length, 2 * ARRAY_HEADER_BYTES);
    return parts;
  }

  public static Predicate<String> createFindPredicate(Pattern pattern) {
    return text -> pattern.matcher(meterText(pattern, text)).find();
  }

  public static Predicate<String> createMatchPredicate(Pattern pattern) {
    return text -> pattern.matcher(meterText(pattern, text)).matches();
  }

  /** Precedes the use of a clock or random source. Libraries seed hash tables when they load. */
  public static void rejectInput(String method) {
    BUDGET.rejectInput(method);
  }

  /** Rejects the use of a clock or generator whose declared type also has deterministic kinds. */
  public static void checkSource(@Nullable Object source, String method) {
    if (source instanceof SecureRandom
        || source instanceof ThreadLocalRandom
        || INITIALIZED_GENERATORS.contains(source)
        || (source instanceof InstantSource && isSystemClock(source))) {
      BUDGET.rejectInput(method);
    }
  }

  /** Follows the creation of a generator. One that outlasts a call differs after a rebuild. */
  public static void recordGenerator(@Nullable Object generator) {
    if (BUDGET.isInitializing() && generator != null && !(generator instanceof Random)) {
      INITIALIZED_GENERATORS.add(generator);
    }
  }

  /** Precedes the use of a thread, I/O or an exit. An initializer may catch this and continue. */
  public static void rejectEffect(String method) {
    String reason = "the application called " + method + ", but may not use threads, I/O or exits";
    throw BUDGET.isInitializing()
        ? new RejectedMessageException(reason)
        : BUDGET.rejectCall(reason);
  }

  public static Random createRandom() {
    return new UnseededRandom(BUDGET);
  }

  /** If {@code lambda} names the bridge, returns a copy that names the bridge's target method. */
  public static SerializedLambda restoreMethodReference(
      SerializedLambda lambda,
      Class<?> capturingClass,
      String bridgeName,
      int kind,
      String owner,
      String name,
      String descriptor) {
    if (!lambda.getImplMethodName().equals(bridgeName)) {
      return lambda;
    }
    return new SerializedLambda(
        capturingClass,
        lambda.getFunctionalInterfaceClass(),
        lambda.getFunctionalInterfaceMethodName(),
        lambda.getFunctionalInterfaceMethodSignature(),
        kind,
        owner,
        name,
        descriptor,
        lambda.getInstantiatedMethodType(),
        IntStream.range(0, lambda.getCapturedArgCount())
            .mapToObj(lambda::getCapturedArg)
            .toArray());
  }

  private static boolean chargeStreamElement() {
    BUDGET.chargeSteps(1);
    return true;
  }

  /** The JDK's ticking, offset and zoned clocks reveal their base clock only in their text. */
  private static boolean isSystemClock(Object clock) {
    return clock.getClass().getClassLoader() == null
        && (clock.toString().contains("SystemClock")
            || clock.toString().contains("SystemInstantSource"));
  }
}
