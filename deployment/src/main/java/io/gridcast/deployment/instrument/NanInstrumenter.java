package io.gridcast.deployment.instrument;

import static io.gridcast.deployment.instrument.ExternalMethod.compilePatterns;

import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Makes each computed NaN the canonical one. A NaN that is only copied keeps its bits. */
final class NanInstrumenter {
  private static final Pattern COMPUTATIONS =
      compilePatterns(
          "java/lang/((Strict)?Math#|(Double|Float)#(sum|min|max)\\()",
          "java/util/(DoubleSummaryStatistics|concurrent/atomic/DoubleAdder)#",
          "java/util/stream/DoubleStream#(sum|average|min|max)\\(",
          "java/util/stream/Collectors#(summing|averaging)Double\\(");

  private static final Map<String, String> PROBES_BY_RESULT_TYPE =
      Map.of(
          "D", "canonicalizeDouble",
          "F", "canonicalizeFloat",
          "Ljava/util/OptionalDouble;", "canonicalizeOptional",
          "Ljava/util/stream/Collector;", "canonicalizeCollector");

  private NanInstrumenter() {}

  static void addProbes(MethodNode method, JarClasses classes) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      String probe =
          instruction instanceof MethodInsnNode call
              ? findCallProbe(call, classes)
              : findArithmeticProbe(instruction.getOpcode());
      if (probe != null) {
        method.instructions.insert(instruction, Instructions.callProbe(probe));
      }
    }
  }

  private static @Nullable String findCallProbe(MethodInsnNode call, JarClasses classes) {
    String probe = PROBES_BY_RESULT_TYPE.get(Type.getReturnType(call.desc).getDescriptor());
    ExternalMethod target =
        probe == null ? null : classes.findExternalMethod(call.owner, call.name, call.desc);
    return target != null && target.matchesPattern(COMPUTATIONS) ? probe : null;
  }

  private static @Nullable String findArithmeticProbe(int opcode) {
    return switch (opcode) {
      case Opcodes.DADD, Opcodes.DSUB, Opcodes.DMUL, Opcodes.DDIV, Opcodes.DREM ->
          "canonicalizeDouble";
      case Opcodes.FADD, Opcodes.FSUB, Opcodes.FMUL, Opcodes.FDIV, Opcodes.FREM ->
          "canonicalizeFloat";
      case Opcodes.D2F -> "setQuietBit";
      default -> null;
    };
  }
}
