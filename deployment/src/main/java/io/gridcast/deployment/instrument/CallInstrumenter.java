package io.gridcast.deployment.instrument;

import static io.gridcast.deployment.instrument.Instructions.callProbe;
import static io.gridcast.deployment.instrument.Instructions.callProbeWithOperand;
import static io.gridcast.deployment.instrument.Instructions.getElementBytes;

import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.MultiANewArrayInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Adds the probes for one method's allocations, and for its calls of methods outside the jar. */
final class CallInstrumenter {
  /** The price of a new object, or of a call whose own steps are not counted. */
  private static final int EXTERNAL_STEPS = 8;

  /** The descriptors of NEWARRAY's operands, from T_BOOLEAN to T_LONG. */
  private static final String PRIMITIVE_DESCRIPTORS = "ZCFDBSIJ";

  /** Jackson seeds its symbol tables from the clock, which has no effect on what it parses. */
  private static final Pattern HASH_SEED_CLASSES = Pattern.compile(".*/sym/\\w+Canonicalizer");

  private final boolean seedsHashTable;
  private final MethodNode method;
  private final InsnList code;
  private final JarClasses classes;
  private final int firstTemporaryIndex;

  CallInstrumenter(String className, MethodNode method, JarClasses classes) {
    this.seedsHashTable = HASH_SEED_CLASSES.matcher(className).matches();
    this.method = method;
    this.code = method.instructions;
    this.classes = classes;
    this.firstTemporaryIndex = method.maxLocals;
  }

  void addProbes(boolean includesCharges) {
    for (AbstractInsnNode instruction : code.toArray()) {
      if (instruction instanceof MethodInsnNode call) {
        ExternalMethod target = classes.findExternalMethod(call.owner, call.name, call.desc);
        if (target != null && !addGuard(call, target) && includesCharges) {
          chargeCall(call, target);
        }
      } else if (includesCharges) {
        chargeAllocation(instruction);
      }
    }
  }

  /** Returns whether {@code target} needed a probe that can reject the message. */
  private boolean addGuard(MethodInsnNode call, ExternalMethod target) {
    if (target.isNondeterministicInput() && !seedsHashTable) {
      code.insertBefore(call, callProbe("rejectInput", target.getQualifiedName()));
    } else if (target.readsClockOperand()) {
      code.insertBefore(call, callProbeWithOperand("checkSource", target.getQualifiedName()));
    } else if (target.readsRandomReceiver()) {
      InsnList probe = callProbeWithOperand("checkSource", target.getQualifiedName());
      code.insertBefore(call, spillOperands(List.of(Type.getArgumentTypes(call.desc)), probe));
    } else if (target.hasExternalEffect()) {
      code.insertBefore(call, callProbe("rejectEffect", target.getQualifiedName()));
    } else {
      return false;
    }
    return true;
  }

  private void chargeCall(MethodInsnNode call, ExternalMethod target) {
    if (target.isUnseededRandomConstructor() && call.getPrevious().getOpcode() == Opcodes.DUP) {
      InsnList replacement = callProbe("createRandom");
      replacement.insert(new InsnNode(Opcodes.POP));
      code.insert(call, replacement);
    }
    if (!call.name.equals("<init>")) { // NEW is charged.
      code.insertBefore(call, callProbe("chargeSteps", EXTERNAL_STEPS));
    }
    if (target.isSizedByCount()) {
      code.insertBefore(call, callProbeWithOperand("chargeElements", target.getElementBytes()));
    } else if (target.isSizedByValue()) {
      code.insertBefore(call, callProbeWithOperand("chargeValue"));
    }
    if (target.isSizedByRange()) {
      code.insertBefore(call, new InsnNode(Opcodes.DUP2));
      code.insertBefore(call, callProbe("chargeRange", target.getElementBytes()));
    } else if (target.isSizedByResult()) {
      code.insert(call, callProbeWithOperand("chargeValue"));
    }
  }

  private void chargeAllocation(AbstractInsnNode instruction) {
    if (instruction.getOpcode() == Opcodes.NEW) {
      // A frame names an uninitialized object by the label directly before its NEW.
      code.insert(instruction, callProbe("chargeSteps", EXTERNAL_STEPS));
    } else if (instruction.getOpcode() == Opcodes.ANEWARRAY) {
      code.insertBefore(instruction, callProbeWithOperand("chargeElements", getElementBytes('L')));
    } else if (instruction.getOpcode() == Opcodes.NEWARRAY) {
      int typeIndex = ((IntInsnNode) instruction).operand - Opcodes.T_BOOLEAN;
      int elementBytes = getElementBytes(PRIMITIVE_DESCRIPTORS.charAt(typeIndex));
      code.insertBefore(instruction, callProbeWithOperand("chargeElements", elementBytes));
    } else if (instruction instanceof MultiANewArrayInsnNode allocation) {
      code.insertBefore(instruction, chargeDimensions(allocation));
    } else if (instruction instanceof InvokeDynamicInsnNode call
        && call.desc.endsWith(")Ljava/lang/String;")) {
      code.insert(instruction, callProbeWithOperand("chargeValue"));
    }
  }

  private InsnList chargeDimensions(MultiANewArrayInsnNode allocation) {
    InsnList probes = new InsnList();
    probes.add(new InsnNode(Opcodes.ICONST_1));
    for (int dimension = 0; dimension < allocation.dims; dimension++) {
      probes.add(new VarInsnNode(Opcodes.ILOAD, firstTemporaryIndex + dimension));
      probes.add(
          callProbe("chargeDimension", getElementBytes(allocation.desc.charAt(dimension + 1))));
    }
    probes.add(new InsnNode(Opcodes.POP));
    return spillOperands(Collections.nCopies(allocation.dims, Type.INT_TYPE), probes);
  }

  /**
   * Moves the stack's top operands to temporary variables before {@code probes}, and back after.
   */
  private InsnList spillOperands(List<Type> operandTypes, InsnList probes) {
    int variableIndex = firstTemporaryIndex;
    for (Type type : operandTypes) {
      probes.insert(new VarInsnNode(type.getOpcode(Opcodes.ISTORE), variableIndex));
      probes.add(new VarInsnNode(type.getOpcode(Opcodes.ILOAD), variableIndex));
      variableIndex += type.getSize();
    }
    method.maxLocals = Math.max(method.maxLocals, variableIndex);
    return probes;
  }
}
