package io.gridcast.upgrade.jar;

import java.util.Map;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Restores the JDK's classes and methods that a released instrumenter replaced. */
final class SubstitutionRemover {
  static final Map<String, String> ORIGINAL_CLASSES =
      Map.of(
          // It also replaced the superclass, ThreadLocal, which on one thread behaves the same.
          Code.PACKAGE + "FieldThreadLocal", "java/lang/InheritableThreadLocal",
          Code.PACKAGE + "UnseededRandom", "java/util/Random",
          Code.PACKAGE + "StrongReferences$KeyMap", "java/util/WeakHashMap",
          Code.PACKAGE + "StrongReferences$ClassMap", "java/lang/ClassValue",
          Code.PACKAGE + "StrongReferences$Soft", "java/lang/ref/SoftReference",
          Code.PACKAGE + "StrongReferences$Weak", "java/lang/ref/WeakReference",
          Code.PACKAGE + "MeteredStreams$InflaterInput", "java/util/zip/InflaterInputStream",
          Code.PACKAGE + "MeteredStreams$InflaterOutput", "java/util/zip/InflaterOutputStream",
          Code.PACKAGE + "MeteredStreams$GzipInput", "java/util/zip/GZIPInputStream",
          Code.PACKAGE + "MeteredStreams$ZipInput", "java/util/zip/ZipInputStream");

  private static final String STRING = "java/lang/String";
  private static final String PATTERN = "java/util/regex/Pattern";
  private static final String SET = "java/util/Set";
  private static final String MAP = "java/util/Map";

  private final InsnList code;
  private final MethodInsnNode call;

  private SubstitutionRemover(InsnList code, MethodInsnNode call) {
    this.code = code;
    this.call = call;
  }

  /** {@code code} has the names of {@link #ORIGINAL_CLASSES} already, and no other probes. */
  static void restoreCalls(InsnList code) {
    for (AbstractInsnNode instruction : code.toArray()) {
      if (instruction instanceof MethodInsnNode call
          && (call.owner.startsWith(Code.PACKAGE)
              || (call.name.equals("createWithInitial")
                  && ORIGINAL_CLASSES.containsValue(call.owner)))) {
        new SubstitutionRemover(code, call).restoreCall();
      }
    }
  }

  private void restoreCall() {
    switch (call.name) {
      case "createSet" -> restoreFactory(SET);
      case "createMap" -> restoreFactory(MAP);
      case "copySet" -> setStaticTarget(SET, "copyOf");
      case "copyMap" -> setStaticTarget(MAP, "copyOf");
      case "createMapOfEntries" -> setStaticTarget(MAP, "ofEntries");
      case "toUnmodifiableSet", "toUnmodifiableMap" ->
          setStaticTarget("java/util/stream/Collectors", call.name);
      case "createWithInitial" -> setStaticTarget("java/lang/ThreadLocal", "withInitial");
      case "getIdentityHash" -> setStaticTarget("java/lang/System", "identityHashCode");
      case "addProvider", "insertProviderAt", "removeProvider", "getProvider", "getProviders" ->
          setStaticTarget("java/security/Security", call.name);
      case "createService", "createNamedService" -> restoreServiceFactory();
      case "internCopy" -> setVirtualTarget(STRING, "intern");
      case "matchText" -> setVirtualTarget(STRING, "matches");
      case "replaceAllMatches" -> setVirtualTarget(STRING, "replaceAll");
      case "replaceFirstMatch" -> setVirtualTarget(STRING, "replaceFirst");
      case "splitText" -> restoreSplit();
      case "createFindPredicate" -> setVirtualTarget(PATTERN, "asPredicate");
      case "createMatchPredicate" -> setVirtualTarget(PATTERN, "asMatchPredicate");
      case "meterStream", "sortMembers" -> {
        Code.removeExpected(code, call.getNext(), Opcodes.CHECKCAST);
        code.remove(call);
      }
      case "createRandom" -> {
        removePrevious(Opcodes.POP);
        code.remove(call);
      }
      default -> throw new IllegalArgumentException("unknown probe=" + call.name);
    }
  }

  /** Separate arguments were popped, and then packed into an array from their spill variables. */
  private void restoreFactory(String owner) {
    setStaticTarget(owner, "of");
    AbstractInsnNode store = call.getPrevious();
    // A compiler pushes so small an index without LDC.
    if (store.getOpcode() == Opcodes.AASTORE
        && store.getPrevious().getOpcode() == Opcodes.ALOAD
        && store.getPrevious().getPrevious() instanceof LdcInsnNode lastIndex) {
      int argumentCount = (int) lastIndex.cst + 1;
      for (int index = 0; index < argumentCount; index++) {
        removePrevious(Opcodes.AASTORE, Opcodes.ALOAD, Opcodes.LDC, Opcodes.DUP);
      }
      removePrevious(Opcodes.ANEWARRAY, Opcodes.LDC);
      for (int index = 0; index < argumentCount; index++) {
        removePrevious(Opcodes.POP);
      }
      call.desc = "(" + "Ljava/lang/Object;".repeat(argumentCount) + ")L" + owner + ";";
    }
  }

  private void restoreServiceFactory() {
    LdcInsnNode owner = (LdcInsnNode) Code.removeExpected(code, call.getPrevious(), Opcodes.LDC);
    TypeInsnNode cast = (TypeInsnNode) Code.removeExpected(code, call.getNext(), Opcodes.CHECKCAST);
    String arguments = "Ljava/lang/String;".repeat(Type.getArgumentCount(call.desc) - 1);
    call.desc = "(" + arguments + ")L" + cast.desc + ";";
    setStaticTarget(((String) owner.cst).replace('.', '/'), "getInstance");
  }

  private void restoreSplit() {
    setVirtualTarget(STRING, "split");
    if (call.getPrevious().getOpcode() == Opcodes.ICONST_0) {
      removePrevious(Opcodes.ICONST_0);
      call.desc = call.desc.replace("I)", ")");
    }
  }

  private void setStaticTarget(String owner, String name) {
    call.owner = owner;
    call.name = name;
    call.itf = owner.equals(SET) || owner.equals(MAP);
  }

  private void setVirtualTarget(String owner, String name) {
    setStaticTarget(owner, name);
    call.setOpcode(Opcodes.INVOKEVIRTUAL);
    call.desc = "(" + call.desc.substring(call.desc.indexOf(';') + 1);
  }

  private void removePrevious(int... expectedOpcodes) {
    for (int opcode : expectedOpcodes) {
      Code.removeExpected(code, call.getPrevious(), opcode);
    }
  }
}
