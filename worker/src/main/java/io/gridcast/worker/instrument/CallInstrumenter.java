package io.gridcast.worker.instrument;

import static io.gridcast.worker.instrument.Instructions.callProbe;
import static io.gridcast.worker.instrument.Instructions.callProbeWithOperand;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Adds the guards and substitutions for one method's calls of methods outside the jar. */
final class CallInstrumenter {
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

  void addProbes() {
    for (AbstractInsnNode instruction : code.toArray()) {
      if (instruction instanceof MethodInsnNode call) {
        ExternalMethod target = classes.findExternalMethod(call.owner, call.name, call.desc);
        if (target != null) {
          instrumentCall(call, target);
        }
      }
    }
  }

  private void instrumentCall(MethodInsnNode call, ExternalMethod target) {
    List<Type> types = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
    if (call.getOpcode() != Opcodes.INVOKESTATIC && !target.isConstructor()) {
      types.add(0, Type.getObjectType(target.owner()));
    }
    CallOperands operands = new CallOperands(method, firstTemporaryIndex, types);
    InsnList before = createGuards(target, operands);
    InsnList after = guardGenerator(call, target);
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
}
