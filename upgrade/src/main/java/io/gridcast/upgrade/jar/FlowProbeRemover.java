package io.gridcast.upgrade.jar;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/** Removes a method's prologue, its variable for the call depth, and the appended handlers. */
final class FlowProbeRemover {
  private FlowProbeRemover() {}

  static void removeProbes(MethodNode method) {
    InsnList code = method.instructions;
    for (AbstractInsnNode instruction : code.toArray()) {
      if (Code.getProbeName(instruction).equals("enterMethod")) {
        Code.removeExpected(code, instruction.getPrevious(), Opcodes.LDC);
        Code.removeExpected(code, instruction.getNext(), Opcodes.ISTORE);
        code.remove(instruction);
        removeHandlers(method);
        code.forEach(FlowProbeRemover::removeDepthVariable);
        return;
      }
    }
  }

  /**
   * Every handler follows the original code. A trampoline jumps to an original handler, and the
   * handler for the method's exit throws.
   */
  private static void removeHandlers(MethodNode method) {
    Set<AbstractInsnNode> handlers = new HashSet<>();
    for (TryCatchBlockNode block : List.copyOf(method.tryCatchBlocks)) {
      handlers.add(block.handler);
      AbstractInsnNode last = block.handler;
      while (last.getOpcode() != Opcodes.GOTO && last.getOpcode() != Opcodes.ATHROW) {
        last = last.getNext();
      }
      if (last instanceof JumpInsnNode jump) {
        block.handler = jump.label;
      } else {
        method.tryCatchBlocks.remove(block);
      }
    }
    boolean isAppended = false;
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      isAppended |= handlers.contains(instruction);
      if (isAppended && !(instruction instanceof LabelNode)) { // A label may end a range.
        method.instructions.remove(instruction);
      }
    }
  }

  private static void removeDepthVariable(AbstractInsnNode instruction) {
    if (instruction instanceof FrameNode frame) {
      List<Object> types = frame.local;
      do {
        types.remove(types.size() - 1);
      } while (!types.isEmpty() && types.get(types.size() - 1).equals(Opcodes.TOP));
    }
  }
}
