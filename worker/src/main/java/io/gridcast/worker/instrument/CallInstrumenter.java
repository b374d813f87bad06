package io.gridcast.worker.instrument;

import static io.gridcast.worker.instrument.Instructions.callProbe;
import static io.gridcast.worker.instrument.Instructions.callProbeWithOperand;
import static io.gridcast.worker.instrument.Instructions.getElementBytes;

import java.util.ArrayList;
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
        if (target != null) {
          instrumentCall(call, target, includesCharges);
        }
      } else if (includesCharges) {
        chargeAllocation(instruction);
      }
    }
  }

  private void instrumentCall(MethodInsnNode call, ExternalMethod target, boolean includesCharges) {
    List<Type> types = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
    if (call.getOpcode() != Opcodes.INVOKESTATIC && !target.isConstructor()) {
      types.add(0, Type.getObjectType(target.owner()));
    }
    CallOperands operands = new CallOperands(method, firstTemporaryIndex, types);
    InsnList before = createGuards(target, operands);
    InsnList after = guardGenerator(call, target);
    if (includesCharges && !target.isConstructor()) { // NEW is charged.
      before.add(callProbe("chargeSteps", EXTERNAL_STEPS));
    }
    if (includesCharges && target.isInJdk()) {
      CallCharges charges = new CallCharges(target, operands);
      before.add(charges.chargeOperands());
      after.add(charges.chargeResult());
    }
    before.add(CallSubstitutions.replaceOperands(target, operands));
    AbstractInsnNode next = call.getNext();
    code.remove(call);
    InsnList replacement = CallSubstitutions.replaceCall(call, target, operands);
    replacement.insert(operands.spillAround(before));
    replacement.add(after);
    code.insertBefore(next, replacement);
  }

  /** Returns the probes that can reject the message. */
  private InsnList createGuards(ExternalMethod target, CallOperands operands) {
    if (target.isNondeterministicInput() && !seedsHashTable) {
      return callProbe("rejectInput", target.getQualifiedName());
    } else if (target.hasExternalEffect()) {
      return callProbe("rejectEffect", target.getQualifiedName());
    }
    InsnList probes = new InsnList();
    for (int index = 0; index < operands.getCount(); index++) {
      if (target.readsSource(operands.getType(index))) {
        probes.add(operands.loadOperands(index));
        probes.add(callProbe("checkSource", target.getQualifiedName()));
      }
    }
    return probes;
  }

  /** Returns the probes that follow the creation of a generator. */
  private static InsnList guardGenerator(MethodInsnNode call, ExternalMethod target) {
    if (target.isUnseededRandomConstructor() && call.getPrevious().getOpcode() == Opcodes.DUP) {
      InsnList replacement = callProbe("createRandom");
      replacement.insert(new InsnNode(Opcodes.POP));
      return replacement;
    }
    boolean isOnStack =
        !target.isConstructor()
            || (target.descriptor().equals("()V") && call.getPrevious().getOpcode() == Opcodes.DUP);
    return target.createsGenerator() && isOnStack
        ? callProbeWithOperand("recordGenerator")
        : new InsnList();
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
      code.insertBefore(instruction, chargeConcatenation(call));
      code.insert(instruction, callProbeWithOperand("chargeValue"));
    }
  }

  /** Charges for the collections that a concatenation prints. */
  private InsnList chargeConcatenation(InvokeDynamicInsnNode call) {
    CallOperands operands =
        new CallOperands(method, firstTemporaryIndex, List.of(Type.getArgumentTypes(call.desc)));
    InsnList probes = new InsnList();
    for (int index = 0; index < operands.getCount(); index++) {
      if (operands.getType(index).getDescriptor().matches("Ljava/(lang/Object;|util/.*)")) {
        probes.add(operands.callProbe("chargeKey", index));
      }
    }
    return operands.spillAround(probes);
  }

  private InsnList chargeDimensions(MultiANewArrayInsnNode allocation) {
    CallOperands lengths =
        new CallOperands(
            method, firstTemporaryIndex, Collections.nCopies(allocation.dims, Type.INT_TYPE));
    InsnList probes = new InsnList();
    probes.add(new InsnNode(Opcodes.ICONST_1));
    for (int dimension = 0; dimension < allocation.dims; dimension++) {
      probes.add(lengths.loadOperands(dimension));
      probes.add(
          callProbe("chargeDimension", getElementBytes(allocation.desc.charAt(dimension + 1))));
    }
    probes.add(new InsnNode(Opcodes.POP));
    return lengths.spillAround(probes);
  }
}
