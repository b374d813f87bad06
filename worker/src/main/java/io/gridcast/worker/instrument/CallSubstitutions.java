package io.gridcast.worker.instrument;

import static io.gridcast.worker.instrument.ExternalMethod.compilePatterns;
import static io.gridcast.worker.instrument.Instructions.callProbe;

import io.gridcast.worker.budget.FieldThreadLocal;
import io.gridcast.worker.budget.MeteredStreams;
import io.gridcast.worker.budget.OrderedCollections;
import io.gridcast.worker.budget.StrongReferences;
import io.gridcast.worker.budget.UnseededRandom;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;
import java.util.zip.InflaterOutputStream;
import java.util.zip.ZipInputStream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Replaces the JDK's classes and methods whose order of work differs between JVMs, or whose work
 * cannot be counted from outside, with equivalent ones. {@code HashMap} and the other serializable
 * tables stay, since stored data depends on their iteration order and their class names.
 */
final class CallSubstitutions {
  private static final String FIELD_THREAD_LOCAL = Type.getInternalName(FieldThreadLocal.class);

  private static final Map<String, String> REPLACED_CLASSES =
      Map.ofEntries(
          mapClass(WeakHashMap.class, StrongReferences.KeyMap.class),
          mapClass(ThreadLocal.class, FieldThreadLocal.class),
          mapClass(InheritableThreadLocal.class, FieldThreadLocal.class),
          mapClass(ClassValue.class, StrongReferences.ClassMap.class),
          mapClass(SoftReference.class, StrongReferences.Soft.class),
          mapClass(WeakReference.class, StrongReferences.Weak.class),
          mapClass(InflaterInputStream.class, MeteredStreams.InflaterInput.class),
          mapClass(InflaterOutputStream.class, MeteredStreams.InflaterOutput.class),
          mapClass(GZIPInputStream.class, MeteredStreams.GzipInput.class),
          mapClass(ZipInputStream.class, MeteredStreams.ZipInput.class));

  /** Values are methods of {@link OrderedCollections}. */
  private static final Map<String, String> ORDERED_FACTORIES =
      Map.of(
          "java.util.Set.of", "createSet",
          "java.util.Set.copyOf", "copySet",
          "java.util.Map.of", "createMap",
          "java.util.Map.ofEntries", "createMapOfEntries",
          "java.util.Map.copyOf", "copyMap");

  private static final Pattern UNORDERED_COLLECTORS =
      compilePatterns("java/util/stream/Collectors#toUnmodifiable(Set|Map)\\(");

  /** Values are probes that take the receiver as their first argument. */
  private static final Map<String, String> REGEX_METHODS =
      Map.of(
          "java.lang.String.matches", "matchText",
          "java.lang.String.replaceAll", "replaceAllMatches",
          "java.lang.String.replaceFirst", "replaceFirstMatch",
          "java.lang.String.split", "splitText",
          "java.util.regex.Pattern.asPredicate", "createFindPredicate",
          "java.util.regex.Pattern.asMatchPredicate", "createMatchPredicate");

  /** The second operand is the input of a regular expression. */
  private static final Pattern REGEX_INPUTS =
      compilePatterns("java/util/regex/(Pattern#(matcher|matches|split)|Matcher#reset\\(L)");

  /** The second operand is the number of entries from which the method uses other threads. */
  private static final Pattern BULK_OPERATIONS =
      compilePatterns("java/util/concurrent/ConcurrentHashMap#(forEach|search|reduce)\\w*\\(J");

  private static final Pattern PARALLEL_STREAMS =
      compilePatterns(
          "(java/util/stream/StreamSupport#[^)]+|[^#]+#parallel(Stream)?\\()\\)Ljava/util/stream/\\w*Stream;");

  private static final Pattern NUMBER_STREAMS =
      compilePatterns(
          "java/(util|security)/[^#]+#(range|rangeClosed|ints|longs|doubles)\\([^)]*\\)Ljava/util/stream/");

  private CallSubstitutions() {}

  static void replaceClasses(ClassNode type) {
    boolean extendsRandom = "java/util/Random".equals(type.superName);
    for (MethodNode method : type.methods) {
      MethodInsnNode superCall = extendsRandom ? Instructions.findSuperCall(method) : null;
      if (superCall != null && superCall.owner.equals(type.superName)) {
        superCall.owner = Type.getInternalName(UnseededRandom.class);
      }
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof TypeInsnNode creation && creation.getOpcode() == Opcodes.NEW) {
          creation.desc = REPLACED_CLASSES.getOrDefault(creation.desc, creation.desc);
        } else if (instruction instanceof MethodInsnNode call
            && call.name.equals("<init>")
            && REPLACED_CLASSES.containsKey(call.owner)) {
          call.owner = REPLACED_CLASSES.get(call.owner);
        }
      }
    }
    if (extendsRandom) {
      type.superName = Type.getInternalName(UnseededRandom.class);
    } else if (type.superName != null) {
      type.superName = REPLACED_CLASSES.getOrDefault(type.superName, type.superName);
    }
  }

  /** Empties a finalizer, which the JVM would call on its own thread. Returns whether it is one. */
  static boolean disableFinalizer(MethodNode method) {
    boolean isFinalizer =
        method.name.equals("finalize")
            && method.desc.equals("()V")
            && (method.access & Opcodes.ACC_STATIC) == 0;
    if (isFinalizer) {
      method.instructions.clear();
      method.instructions.add(new InsnNode(Opcodes.RETURN));
      method.tryCatchBlocks.clear();
      method.localVariables = null;
      method.visibleLocalVariableAnnotations = null;
      method.invisibleLocalVariableAnnotations = null;
    }
    return isFinalizer;
  }

  /** Returns what precedes the call while its operands are spilled. */
  static InsnList replaceOperands(ExternalMethod target, CallOperands operands) {
    if (target.matchesPattern(BULK_OPERATIONS)) {
      InsnList threshold = new InsnList();
      threshold.add(new LdcInsnNode(Long.MAX_VALUE));
      return operands.replaceOperand(1, threshold);
    }
    return target.matchesPattern(REGEX_INPUTS)
        ? operands.replaceOperand(1, operands.callProbe("meterText", 0, 1))
        : new InsnList();
  }

  /** Returns the code that takes the place of {@code call}, with its operands on the stack. */
  static InsnList replaceCall(MethodInsnNode call, ExternalMethod target, CallOperands operands) {
    String factory = ORDERED_FACTORIES.get(target.getQualifiedName());
    String regexProbe = REGEX_METHODS.get(target.getQualifiedName());
    InsnList code = EnvironmentSubstitutions.replaceCall(call, target);
    if (code.size() > 0) {
      return code;
    } else if (factory != null && call.desc.startsWith("(Ljava/lang/Object;Ljava/lang/Object;")) {
      for (int index = 0; index < operands.getCount(); index++) {
        code.add(new InsnNode(Opcodes.POP));
      }
      code.add(operands.createArray());
      String result = Type.getReturnType(call.desc).getDescriptor();
      code.add(callOrderedFactory(factory, "([Ljava/lang/Object;)" + result));
    } else if (factory != null && call.desc.matches("\\((\\[|Ljava/util/).*")) {
      code.add(callOrderedFactory(factory, call.desc));
    } else if (target.matchesPattern(UNORDERED_COLLECTORS)) {
      code.add(callOrderedFactory(call.name, call.desc));
    } else if (target.getQualifiedName().matches("java\\.lang\\.\\w*ThreadLocal\\.withInitial")) {
      code.add(
          new MethodInsnNode(
              Opcodes.INVOKESTATIC, FIELD_THREAD_LOCAL, "createWithInitial", call.desc));
    } else if (regexProbe != null) {
      if (call.name.equals("split") && !operands.isInt(2)) {
        code.add(new InsnNode(Opcodes.ICONST_0));
      }
      code.add(callProbe(regexProbe));
    } else {
      if (target.getQualifiedName().matches("java\\.util\\.Arrays\\.parallel(Sort|SetAll)")) {
        call.name = call.name.equals("parallelSort") ? "sort" : "setAll";
        call.desc = call.desc.replace("Comparable;", "Object;");
      }
      code.add(call);
      replaceStream(target, code);
    }
    return code;
  }

  private static void replaceStream(ExternalMethod target, InsnList code) {
    if (target.matchesPattern(PARALLEL_STREAMS)) {
      String baseStream = "java/util/stream/BaseStream";
      code.add(
          new MethodInsnNode(
              Opcodes.INVOKEINTERFACE, baseStream, "sequential", "()L" + baseStream + ";"));
    } else if (target.matchesPattern(NUMBER_STREAMS)) {
      code.add(callProbe("meterStream"));
    } else {
      return;
    }
    String streamType = Type.getReturnType(target.descriptor()).getInternalName();
    code.add(new TypeInsnNode(Opcodes.CHECKCAST, streamType));
  }

  private static MethodInsnNode callOrderedFactory(String name, String descriptor) {
    return Instructions.callStatic(OrderedCollections.class, name, descriptor);
  }

  private static Map.Entry<String, String> mapClass(Class<?> original, Class<?> replacement) {
    return Map.entry(Type.getInternalName(original), Type.getInternalName(replacement));
  }
}
