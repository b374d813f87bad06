package io.gridcast.worker.instrument;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.worker.ApplicationLoader;
import io.gridcast.worker.budget.Metered;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.LongBuffer;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Calls the running JDK's methods with large operands, and compares allocation with the charge. */
public class JdkChargesTest {
  private static final Message MESSAGE = new Message(ClientId.ofSubstation(1), 1, 1, new byte[0]);
  private static final int ELEMENT_COUNT = 20_000;
  private static final int LARGE_COUNT = 4_000_000;
  private static final int STEP_LIMIT = 2_000_000;

  /** A step stands for 4 bytes, but a map's entry takes 56 and garbage counts too. */
  private static final int MAX_BYTES_PER_STEP = 96;

  /** Covers an exception with its stack trace, and is less than any sample. */
  private static final int MAX_CONSTANT_BYTES = 16_000;

  private static final String CALLER_NAME = "Caller";
  private static final List<Integer> NUMBERS = IntStream.range(0, ELEMENT_COUNT).boxed().toList();
  private static final String TEXT = "12".repeat(ELEMENT_COUNT);

  /** A parameter takes the first sample that fits. Each class's public members are called. */
  private static final Map<Class<?>, Supplier<Object>> SAMPLES = createSamples();

  private static final List<Class<?>> CLASSES_WITHOUT_SAMPLES =
      List.of(Arrays.class, Collections.class, Objects.class, AtomicLongArray.class);

  /** The instrumented class extends this, which runs {@code action} under the budget. */
  public static class Driver implements StateMachine {
    static Consumer<Class<?>> action = callerClass -> {};

    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      action.accept(getClass());
      return new byte[0];
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      return new byte[0];
    }
  }

  @Test
  void chargesForWhatEachMethodAllocates(@TempDir Path directory) throws Exception {
    List<Executable> members = listMembers();
    StateMachine application = loadCaller(members, directory);
    Metered meter = Metered.getMeter(application);
    meter.setStepLimit(STEP_LIMIT, 0);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Set<String> undercharged = new TreeSet<>();
    int[][] intVariants = {{0, ELEMENT_COUNT}, {LARGE_COUNT, LARGE_COUNT}};
    long[] allocatedBytes = new long[1];
    for (int index = 0; index < members.size(); index++) {
      List<Class<?>> types = listOperandTypes(members.get(index));
      String bridgeName = "call" + index;
      for (int[] ints : intVariants) {
        boolean isCovered = false;
        // A first call also loads and links classes.
        for (int attempt = 0; attempt < 3 && !isCovered; attempt++) {
          Object[] operands = createOperands(types, ints);
          Driver.action =
              callerClass -> {
                Method bridge = findBridge(callerClass, bridgeName, types);
                allocatedBytes[0] = -threads.getCurrentThreadAllocatedBytes();
                invokeBridge(bridge, operands);
                allocatedBytes[0] += threads.getCurrentThreadAllocatedBytes();
              };
          try {
            application.applyUpdate(MESSAGE, null);
          } catch (RejectedMessageException e) {
            // What was allocated before the rejection is checked too.
          }
          isCovered =
              allocatedBytes[0]
                  <= MAX_CONSTANT_BYTES + (long) MAX_BYTES_PER_STEP * meter.getUsedSteps();
        }
        if (!isCovered) {
          undercharged.add(
              "%s bytes=%s steps=%s"
                  .formatted(members.get(index), allocatedBytes[0], meter.getUsedSteps()));
        }
      }
    }

    assertThat(members).hasSizeGreaterThan(1000);
    assertThat(undercharged).isEmpty();
  }

  private static Method findBridge(Class<?> callerClass, String name, List<Class<?>> types) {
    try {
      return callerClass.getMethod(name, types.toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void invokeBridge(Method bridge, Object[] operands) {
    try {
      bridge.invoke(null, operands);
    } catch (InvocationTargetException e) {
      // The method may refuse its samples, but the substituted code must link.
      assertThat(e.getCause()).as(bridge.toString()).isNotInstanceOf(LinkageError.class);
    } catch (IllegalAccessException e) {
      throw new AssertionError(e);
    }
  }

  @SuppressWarnings({"JdkObsolete", "UnnecessaryStringBuilder"})
  private static Map<Class<?>, Supplier<Object>> createSamples() {
    Map<Integer, Integer> map = new TreeMap<>();
    NUMBERS.forEach(number -> map.put(number, number));
    Map<Class<?>, Supplier<Object>> samples = new LinkedHashMap<>();
    samples.put(String.class, () -> TEXT);
    samples.put(StringBuilder.class, () -> new StringBuilder(4 * TEXT.length()).append(TEXT));
    samples.put(StringBuffer.class, () -> new StringBuffer(4 * TEXT.length()).append(TEXT));
    samples.put(ArrayList.class, () -> addNumbers(new ArrayList<>(2 * ELEMENT_COUNT)));
    samples.put(Vector.class, () -> addNumbers(new Vector<>(2 * ELEMENT_COUNT)));
    samples.put(ArrayDeque.class, () -> addNumbers(new ArrayDeque<>(2 * ELEMENT_COUNT)));
    samples.put(PriorityQueue.class, () -> addNumbers(new PriorityQueue<>(2 * ELEMENT_COUNT)));
    samples.put(LinkedList.class, () -> new LinkedList<>(NUMBERS));
    samples.put(List.class, () -> addNumbers(new ArrayList<>(2 * ELEMENT_COUNT)));
    samples.put(LinkedHashSet.class, () -> new LinkedHashSet<>(NUMBERS));
    samples.put(Set.class, () -> new LinkedHashSet<>(NUMBERS));
    samples.put(HashMap.class, () -> new HashMap<>(map));
    samples.put(Map.class, () -> new HashMap<>(map));
    samples.put(TreeMap.class, () -> new TreeMap<>(map));
    samples.put(BitSet.class, () -> BitSet.valueOf(TEXT.getBytes(UTF_8)));
    samples.put(BigInteger.class, () -> BigInteger.ONE.shiftLeft(1000).negate());
    samples.put(BigDecimal.class, () -> new BigDecimal("12.5"));
    samples.put(ByteBuffer.class, () -> ByteBuffer.allocate(ELEMENT_COUNT));
    samples.put(CharBuffer.class, () -> CharBuffer.allocate(ELEMENT_COUNT));
    samples.put(LongBuffer.class, () -> LongBuffer.allocate(ELEMENT_COUNT));
    samples.put(ByteArrayOutputStream.class, ByteArrayOutputStream::new);
    samples.put(DataOutputStream.class, () -> new DataOutputStream(new ByteArrayOutputStream()));
    samples.put(ByteArrayInputStream.class, () -> new ByteArrayInputStream(TEXT.getBytes(UTF_8)));
    samples.put(Base64.Encoder.class, Base64::getEncoder);
    samples.put(Base64.Decoder.class, Base64::getDecoder);
    samples.put(HexFormat.class, HexFormat::of);
    samples.put(Pattern.class, () -> Pattern.compile("1"));
    samples.put(Charset.class, () -> UTF_8);
    return samples;
  }

  private static Collection<Integer> addNumbers(Collection<Integer> collection) {
    collection.addAll(NUMBERS);
    return collection;
  }

  private static List<Executable> listMembers() {
    return Stream.concat(SAMPLES.keySet().stream(), CLASSES_WITHOUT_SAMPLES.stream())
        .flatMap(
            type ->
                Stream.<Executable>concat(
                    Arrays.stream(type.getConstructors()),
                    Arrays.stream(type.getDeclaredMethods())))
        .filter(member -> Modifier.isPublic(member.getModifiers()) && !member.isSynthetic())
        // These read a random source, or the JDK's table of character sets.
        .filter(member -> !Set.of("shuffle", "availableCharsets").contains(member.getName()))
        .filter(
            member ->
                listOperandTypes(member).stream().allMatch(type -> createSample(type, 0) != null))
        .toList();
  }

  private static List<Class<?>> listOperandTypes(Executable member) {
    List<Class<?>> types = new ArrayList<>(List.of(member.getParameterTypes()));
    if (member instanceof Method && !Modifier.isStatic(member.getModifiers())) {
      types.add(0, member.getDeclaringClass());
    }
    return types;
  }

  /** The first int is {@code ints[0]}, and each other one {@code ints[1]}. */
  private static Object[] createOperands(List<Class<?>> types, int[] ints) {
    return IntStream.range(0, types.size())
        .mapToObj(
            index -> createSample(types.get(index), ints[index > types.indexOf(int.class) ? 1 : 0]))
        .toArray();
  }

  private static @Nullable Object createSample(Class<?> type, int intValue) {
    if (type == int.class) {
      return intValue;
    } else if (type.isPrimitive()) {
      return Array.get(Array.newInstance(type, 1), 0);
    } else if (type == Object[].class) {
      return NUMBERS.toArray();
    } else if (type.isArray()) {
      return Array.newInstance(type.getComponentType(), ELEMENT_COUNT);
    } else if (type == Locale.class) {
      return Locale.ROOT;
    }
    return SAMPLES.entrySet().stream()
        .filter(sample -> type.isAssignableFrom(sample.getKey()))
        .findFirst()
        .map(sample -> sample.getValue().get())
        .orElse(null);
  }

  private static StateMachine loadCaller(List<Executable> members, Path directory)
      throws Exception {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    String driverName = Type.getInternalName(Driver.class);
    writer.visit(Opcodes.V17, Opcodes.ACC_PUBLIC, CALLER_NAME, null, driverName, null);
    MethodVisitor constructor = writer.visitMethod(Opcodes.ACC_PUBLIC, "<init>", "()V", null, null);
    constructor.visitVarInsn(Opcodes.ALOAD, 0);
    constructor.visitMethodInsn(Opcodes.INVOKESPECIAL, driverName, "<init>", "()V", false);
    constructor.visitInsn(Opcodes.RETURN);
    constructor.visitMaxs(0, 0);
    for (int index = 0; index < members.size(); index++) {
      addBridge(writer, "call" + index, members.get(index));
    }
    Jars.writeEntries(
        Map.of(
            CALLER_NAME + ".class",
            writer.toByteArray(),
            "META-INF/services/" + StateMachine.class.getName(),
            CALLER_NAME.getBytes(UTF_8)),
        directory.resolve("source.jar"));
    JarInstrumenter.instrumentJar(directory.resolve("source.jar"), directory.resolve("caller.jar"));
    return ApplicationLoader.load(directory.resolve("caller.jar"));
  }

  private static void addBridge(ClassWriter writer, String name, Executable member) {
    Type[] types = listOperandTypes(member).stream().map(Type::getType).toArray(Type[]::new);
    MethodVisitor code =
        writer.visitMethod(
            Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC,
            name,
            Type.getMethodDescriptor(Type.VOID_TYPE, types),
            null,
            null);
    String owner = Type.getInternalName(member.getDeclaringClass());
    if (member instanceof Constructor) {
      code.visitTypeInsn(Opcodes.NEW, owner);
      code.visitInsn(Opcodes.DUP);
    }
    int variableIndex = 0;
    for (Type type : types) {
      code.visitVarInsn(type.getOpcode(Opcodes.ILOAD), variableIndex);
      variableIndex += type.getSize();
    }
    if (member instanceof Method method) {
      boolean isInterface = member.getDeclaringClass().isInterface();
      int virtualOpcode = isInterface ? Opcodes.INVOKEINTERFACE : Opcodes.INVOKEVIRTUAL;
      int opcode = Modifier.isStatic(member.getModifiers()) ? Opcodes.INVOKESTATIC : virtualOpcode;
      code.visitMethodInsn(
          opcode, owner, member.getName(), Type.getMethodDescriptor(method), isInterface);
    } else {
      String descriptor = Type.getConstructorDescriptor((Constructor<?>) member);
      code.visitMethodInsn(Opcodes.INVOKESPECIAL, owner, "<init>", descriptor, false);
    }
    code.visitInsn(Opcodes.RETURN);
    code.visitMaxs(0, 0);
  }
}
