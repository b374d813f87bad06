package io.gridcast.worker.instrument;

import static io.gridcast.worker.instrument.Instructions.callProbe;
import static io.gridcast.worker.instrument.Instructions.callProbeWithOperand;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Adds the probes for one method's entry, exits, loops and exception handlers. It edits the
 * existing stack map frames, since computing new ones needs every class that a library refers to.
 */
final class FlowInstrumenter {
  /** A frame counts as one more unit of depth for each 512 bytes of locals and operands. */
  private static final int SLOTS_PER_DEPTH = 64;

  private final MethodNode method;
  private final InsnList code;

  /** The index of a new local variable, which holds the call depth inside this method. */
  private final int depthIndex;

  FlowInstrumenter(MethodNode method) {
    this.method = method;
    this.code = method.instructions;
    this.depthIndex = method.maxLocals;
  }

  void addProbes() {
    int frameDepth = 1 + (method.maxLocals + method.maxStack) / SLOTS_PER_DEPTH;
    Set<LabelNode> earlierLabels = new HashSet<>();
    for (AbstractInsnNode instruction : code.toArray()) {
      int opcode = instruction.getOpcode();
      if (instruction instanceof LabelNode label) {
        earlierLabels.add(label);
      } else if (instruction instanceof FrameNode frame) {
        addDepthVariable(frame.local);
      } else if (opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN) {
        code.insertBefore(instruction, callProbe("exitMethod", frameDepth));
        if (isInitializer()) {
          code.insertBefore(instruction, callProbe("exitInitializer"));
        }
      } else if (opcode == Opcodes.ATHROW) {
        code.insertBefore(instruction, callProbeWithOperand("recordThrow"));
      } else if (jumpsToAny(instruction, earlierLabels)) {
        code.insertBefore(instruction, callProbe("chargeSteps", 1));
      }
    }
    Map<LabelNode, LabelNode> trampolines = new HashMap<>();
    for (TryCatchBlockNode block : method.tryCatchBlocks) {
      block.handler = trampolines.computeIfAbsent(block.handler, this::addTrampoline);
    }
    InsnList prologue = callProbe("enterMethod", frameDepth);
    prologue.add(new VarInsnNode(Opcodes.ISTORE, depthIndex));
    code.insert(prologue);
    addExitHandler();
    if (isInitializer()) {
      code.insert(callProbe("enterInitializer"));
    }
  }

  private boolean isInitializer() {
    return method.name.equals("<clinit>");
  }

  /** Adds a handler for each exception that leaves the method, since the JDK may wrap it. */
  private void addExitHandler() {
    LabelNode start = new LabelNode();
    if (method.name.equals("<init>")) {
      // The verifier accepts no handler that covers both an uninitialized and an initialized
      // object.
      AbstractInsnNode superCall = Instructions.findSuperCall(method);
      if (superCall == null || isFollowedByUninitializedThis(superCall)) {
        return;
      }
      code.insert(superCall, start);
    } else {
      code.insert(start);
    }
    LabelNode handler = new LabelNode();
    code.add(handler);
    code.add(
        new FrameNode(Opcodes.F_NEW, 0, new Object[0], 1, new Object[] {"java/lang/Throwable"}));
    code.add(callProbe(isInitializer() ? "exitInitializer" : "exitByException"));
    code.add(new InsnNode(Opcodes.ATHROW));
    method.tryCatchBlocks.add(new TryCatchBlockNode(start, handler, handler, null));
  }

  private static boolean isFollowedByUninitializedThis(AbstractInsnNode instruction) {
    for (AbstractInsnNode node = instruction; node != null; node = node.getNext()) {
      if (node instanceof FrameNode frame && frame.local.contains(Opcodes.UNINITIALIZED_THIS)) {
        return true;
      }
    }
    return false;
  }

  private void addDepthVariable(List<Object> localTypes) {
    int slotCount =
        localTypes.size()
            + Collections.frequency(localTypes, Opcodes.LONG)
            + Collections.frequency(localTypes, Opcodes.DOUBLE);
    localTypes.addAll(Collections.nCopies(depthIndex - slotCount, Opcodes.TOP));
    localTypes.add(Opcodes.INTEGER);
  }

  /**
   * Appends a handler's probes outside every try range. The handler of a synchronized or finally
   * block can cover itself, so a probe that threw inside it would loop for ever.
   */
  private LabelNode addTrampoline(LabelNode handler) {
    LabelNode trampoline = new LabelNode();
    code.add(trampoline);
    FrameNode frame = findFrame(handler);
    if (frame != null) {
      code.add(
          new FrameNode(
              Opcodes.F_NEW, frame.local.size(), frame.local.toArray(), 1, frame.stack.toArray()));
    }
    code.add(new InsnNode(Opcodes.DUP));
    code.add(new VarInsnNode(Opcodes.ILOAD, depthIndex));
    code.add(callProbe("enterHandler"));
    if (frame != null
        && frame.stack.get(0) instanceof String type
        && type.startsWith("java/lang/")) {
      code.add(callProbe("normalizeException"));
      code.add(new TypeInsnNode(Opcodes.CHECKCAST, type));
    }
    code.add(new JumpInsnNode(Opcodes.GOTO, handler));
    return trampoline;
  }

  /** Returns null in a class file from before Java 6. */
  private static @Nullable FrameNode findFrame(LabelNode label) {
    for (AbstractInsnNode node = label; node.getOpcode() < 0; node = node.getNext()) {
      if (node instanceof FrameNode frame) {
        return frame;
      }
    }
    return null;
  }

  private static boolean jumpsToAny(AbstractInsnNode instruction, Set<LabelNode> labels) {
    if (instruction instanceof TableSwitchInsnNode table) {
      return labels.contains(table.dflt) || !Collections.disjoint(labels, table.labels);
    }
    if (instruction instanceof LookupSwitchInsnNode lookup) {
      return labels.contains(lookup.dflt) || !Collections.disjoint(labels, lookup.labels);
    }
    return instruction instanceof JumpInsnNode jump && labels.contains(jump.label);
  }
}
