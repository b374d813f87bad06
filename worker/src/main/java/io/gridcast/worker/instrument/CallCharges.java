package io.gridcast.worker.instrument;

import static io.gridcast.worker.instrument.ExternalMethod.compilePatterns;
import static io.gridcast.worker.instrument.Instructions.callProbe;
import static io.gridcast.worker.instrument.Instructions.callProbeWithOperand;

import java.util.regex.Pattern;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;

/**
 * Charges for the sizes in one call of the JDK. A method that no pattern names is assumed to copy
 * its receiver and each argument, and to allocate its result. The patterns name what costs less,
 * and what can cost more than its operands' sizes.
 */
final class CallCharges {
  private static final String COLLECTION =
      "java/util/[\\w/$]*(Collection|List|Set(View)?|Map|Queue|Deque|Vector|Stack|Hashtable|Properties)";
  private static final String TEXT = "java/lang/(CharSequence|String(Builder|Buffer)?)";

  /** The declared types whose values have a size, apart from arrays. */
  private static final Pattern SIZED_TYPES =
      compilePatterns(
          COLLECTION,
          TEXT,
          "java/(lang/Iterable|util/StringJoiner|nio/\\w*Buffer|math/Big\\w+)",
          "java/io/(ByteArrayOutputStream|CharArrayWriter|StringWriter)");

  /** The work does not grow with any operand's size, or another probe counts it. */
  private static final Pattern CONSTANT =
      compilePatterns(
          "java/lang/(invoke/|reflect/|Class#|Character#codePoint(At|Before)|System#arraycopy)",
          "[^#]+(Exception|Error|Throwable)#<init>",
          "java/util/Objects#(require|check|isNull|nonNull)",
          "java/util/Arrays#(asList|binarySearch|copyOf)",
          "java/util/Collections#(unmodifiable|synchronized|checked|binarySearch|swap|newSetFromMap)",
          "java/nio/\\w+Buffer#wrap",
          "java/io/(ByteArrayInputStream|StringReader|CharArrayReader)#<init>",
          "java/util/regex/(Pattern#matcher|Matcher#reset)",
          "java/lang/String#(hashCode|toString)",
          "java/math/\\w+#(signum|scale|bitLength|testBit|valueOf)\\(",
          "java/math/BigInteger#(int|long)Value",
          "\\[[^#]+#clone");

  /** The work does not grow with the receiver's size. */
  private static final Pattern CONSTANT_RECEIVER =
      compilePatterns(
          "[^#]+#(size|isEmpty|length|charAt|codePoint(At|Before)|getClass|clear|flush|close|reset)\\(",
          "[^#]+#(append|write|put|add|offer|push|poll|peek|pop|element|remove(First|Last)?\\(\\))",
          "[^#]+#(get(First|Last|OrDefault|Property)?|set(CharAt|Length)?|containsKey|forEach)\\(",
          "[^#]+#(compute|merge|\\w*[iI]terator|\\w*[kK]eySet|values|entrySet|descending|comparator)",
          "[^#]+#(sub|head|tail|first|last(?!Index)|floor|ceiling|higher|lower|next|previous)",
          "[^#]+#(startsWith|endsWith|regionMatches|capacity|ensureCapacity)",
          "java/util/[\\w/]*Map#replace\\(",
          "java/util/[^#]+#(empty|setElementAt|flip|containsAll|removeAll)\\(",
          "java/nio/\\w*Buffer#(?!compact|equals|compareTo|mismatch|hashCode|toString|chars)");

  /** The operands are compared, searched or filled, and nothing is allocated for them. */
  private static final Pattern SCANS =
      compilePatterns(
          "[^#]+#(equals|compare|contentEquals|mismatch|fill\\(|isBlank|regionMatches|(starts|ends)With)",
          "[^#]+#(stream|parallelStream|chars|codePoints|cardinality|intersects|compact)\\(",
          TEXT + "#(contains|indexOf|lastIndexOf)\\(");

  /** An operand of any declared type is hashed or printed, with all that it contains. */
  private static final Pattern VISITS =
      compilePatterns(
          "java/(lang|util|io|text)/[^#]+#(hash|hashCode|toString|deep\\w+|join|format\\w*|print\\w*)\\(",
          "java/util/(Set|Map)#of\\(",
          "java/lang/String\\w*#(valueOf|append|insert)\\(I?Ljava/lang/Object;");

  /** The first argument is looked up, or compared for equality. */
  private static final Pattern LOOKUPS =
      compilePatterns(
          "java/util/[\\w/$]*(Set|Map|Hashtable)#(get|put|add|contains|remove|compute|merge|replace)\\w*"
              + "\\(Ljava/lang/Object;",
          "(java/lang/Object|java/util/(Objects|Optional|\\w*Map\\$\\w*Entry)|"
              + COLLECTION
              + ")#equals\\(");

  private static final Pattern SEARCHES =
      compilePatterns(COLLECTION + "#(contains|remove)\\(Ljava/lang/Object;");
  private static final Pattern TEXT_SEARCHES = compilePatterns(TEXT + "#(indexOf|lastIndexOf)\\(");
  private static final Pattern OFFSETS = compilePatterns(TEXT + "#offsetByCodePoints\\(");
  private static final Pattern SEEKS = compilePatterns("java/util/\\w*List#(get|set)\\(I");
  private static final Pattern SHIFTS =
      compilePatterns(
          "java/util/\\w*(List|Vector|Stack)#(add|addAll|remove)\\(I",
          TEXT + "#(insert|delete|deleteCharAt|replace)\\(I");

  /** Two ints after a sequence are a start and an end. Otherwise the second counts as a length. */
  private static final Pattern RANGES =
      compilePatterns(
          "java/util/(Arrays|Spliterators)#",
          "java/util/BitSet#(get|set|clear|flip)\\(II",
          "[^#]+#(append|insert|parse\\w+)\\(I?Ljava/lang/CharSequence;II",
          "[^#]+#(getChars|codePointCount)\\(");

  /** The first int argument that belongs to no slice is a number of elements to allocate. */
  private static final Pattern ALLOCATIONS =
      compilePatterns(
          "java/(io|util)/(?![\\w/$]*(Exception|AtomicInteger|AtomicStampedReference|Date|Calendar|TimeZone"
              + "|Linked\\w*(Queue|Deque)|Semaphore|Latch|Statistics|Spliterator)#)[^#]+#<init>",
          "java/lang/String(Builder|Buffer)#<init>",
          "[^#]+#(allocate(Direct)?|ensureCapacity|setLength|setSize|new\\w*(Map|Set))\\(I",
          "java/util/Arrays#copyOf\\(");

  /** Each allocates a buffer of several KiB. */
  private static final Pattern BUFFERED_CONSTRUCTORS =
      compilePatterns(
          "java/io/(Buffered\\w+|\\w+Stream(Reader|Writer)|LineNumberReader|Object\\w+Stream|Print\\w+)#<init>",
          "java/util/(Scanner|zip/\\w*(flater|Stream))#<init>");

  private static final int BUFFER_STEPS = 4096;

  /** Each takes about a microsecond, whatever its operands. */
  private static final Pattern SLOW_METHODS =
      compilePatterns(
          "java/(lang/String|util/Formatter|io/Print\\w+)#(format|formatted|printf)\\(",
          "java/(text/\\w+|time/[\\w/]+)#(format|parse)\\(",
          "java/util/regex/Pattern#(compile|matches)\\(",
          "java/lang/String#(matches|replaceAll|replaceFirst)\\(",
          "javax?/(security|crypto)/[^#]+#(getInstance|init|digest|doFinal)");

  private static final int SLOW_METHOD_STEPS = 200;

  private static final Pattern PUBLIC_KEY_METHODS =
      compilePatterns(
          "java/security/Signature#(sign|verify)\\(", "javax/crypto/KeyAgreement#doPhase");

  private static final int PUBLIC_KEY_STEPS = 100_000;

  private static final Pattern NONLINEAR =
      compilePatterns(
          "java/lang/String\\w*#(repeat|indent|join)\\(",
          "java/util/regex/Pattern#compile",
          "java/lang/String#replace\\(L",
          "java/(lang/String|util/Formatter|io/Print\\w+)#(format|formatted|printf)\\(",
          "java/util/[^#]+#(containsAll|removeAll|retainAll|disjoint)\\(",
          "java/lang/reflect/Array#newInstance",
          "(javax/xml/(parsers|transform|validation|stream)|org/xml/sax)/\\w+"
              + "#(parse|transform|validate|createXML(Stream|Event)Reader)\\(",
          "java/util/BitSet#(set|flip)\\(");

  /** The types that hold other values and have no size. */
  private static final Pattern HOLDER_TYPES =
      compilePatterns("Ljava/(lang/Object|util/(Optional|\\w*Map\\$\\w*Entry));");

  private static final Pattern ARITHMETIC =
      compilePatterns(
          "java/math/BigDecimal#(?!<init>\\([IJD]|compareTo|equals|hashCode|negate|abs|min|max)",
          "java/math/BigInteger#(?!<init>\\(I?\\[B|add|subtract|negate|abs|and|or|xor|not|min|max"
              + "|compareTo|equals|hashCode|toByteArray|bitCount)");

  /** The result is new. A buffer's backing array is not. */
  private static final Pattern NEW_RESULTS =
      compilePatterns(
          "\\[[^#]+#clone",
          "java/util/stream/\\w+#(collect|toList)\\(",
          "[^#]+#subSequence\\(",
          "[^#]+#(?!array\\(|copyOf(Range)?\\(\\[)[^)]+\\)(\\[|Ljava/lang/String;|Ljava/math/BigInteger;)");

  private final ExternalMethod target;
  private final CallOperands operands;
  private final int firstArgumentIndex;

  CallCharges(ExternalMethod target, CallOperands operands) {
    this.target = target;
    this.operands = operands;
    this.firstArgumentIndex = operands.getCount() - Type.getArgumentCount(target.descriptor());
  }

  /** Returns the probes that precede the call, so that nothing is allocated beyond the budget. */
  InsnList chargeOperands() {
    InsnList probes = new InsnList();
    if (target.matchesPattern(BUFFERED_CONSTRUCTORS)) {
      probes.add(callProbe("chargeSteps", BUFFER_STEPS));
    } else if (target.matchesPattern(SLOW_METHODS)) {
      probes.add(callProbe("chargeSteps", SLOW_METHOD_STEPS));
    } else if (target.matchesPattern(PUBLIC_KEY_METHODS)) {
      probes.add(callProbe("chargeSteps", PUBLIC_KEY_STEPS));
    }
    chargeCount(probes);
    if (target.getQualifiedName().equals("java.lang.reflect.Method.invoke")) {
      probes.add(operands.callProbe("chargeInvocation", 0, 1, 2));
    } else if (target.getQualifiedName().equals("java.lang.reflect.Constructor.newInstance")) {
      probes.add(operands.callProbe("chargeConstruction", 0, 1));
    }
    if (target.matchesPattern(NONLINEAR)) {
      probes.add(operands.createArray());
      probes.add(callProbe("chargeNonlinear", target.name()));
    }
    if (target.matchesPattern(CONSTANT)) {
      return probes;
    }
    if (target.matchesPattern(ARITHMETIC)) {
      probes.add(operands.createArray());
      probes.add(callProbe("chargeArithmetic", target.name()));
    }
    if (firstArgumentIndex > 0 && !chargeReceiver(probes)) {
      return probes;
    }
    for (int index = firstArgumentIndex; index < operands.getCount(); index++) {
      chargeArgument(index, probes);
    }
    return probes;
  }

  InsnList chargeResult() {
    if (!target.matchesPattern(TEXT_SEARCHES)) {
      return target.matchesPattern(NEW_RESULTS)
          ? callProbeWithOperand("chargeValue")
          : new InsnList();
    }
    int direction = target.name().equals("indexOf") ? 1 : -1;
    InsnList probes = operands.loadOperands(0);
    probes.insert(new InsnNode(Opcodes.DUP));
    if (operands.isInt(2)) {
      probes.add(operands.loadOperands(2));
    } else {
      probes.add(new LdcInsnNode(direction > 0 ? 0 : Integer.MAX_VALUE));
    }
    probes.add(callProbe("chargeDistance", direction));
    return probes;
  }

  private void chargeCount(InsnList probes) {
    if (target.owner().equals("java/lang/System") && target.name().equals("arraycopy")) {
      probes.add(operands.loadOperands(4));
      probes.add(callProbe("chargeElements", 1));
    } else if (target.owner().equals("java/util/Arrays") && target.name().equals("copyOfRange")) {
      probes.add(operands.loadOperands(1, 2));
      probes.add(callProbe("chargeRange", getElementBytes()));
    } else if (target.matchesPattern(ALLOCATIONS)) {
      for (int index = firstArgumentIndex; index < operands.getCount(); index++) {
        if (isSlice(index)) {
          index += 2;
        } else if (operands.isInt(index)) {
          probes.add(operands.loadOperands(index));
          probes.add(callProbe("chargeElements", getElementBytes()));
          return;
        }
      }
    }
  }

  /** Returns false if the charge also covers the arguments. */
  private boolean chargeReceiver(InsnList probes) {
    if (target.name().equals("transferTo")) {
      probes.add(operands.callProbe("chargeValue", 0));
    } else if (target.matchesPattern(SHIFTS)) {
      probes.add(operands.callProbe("chargeShift", 0, 1));
    } else if (target.matchesPattern(SEEKS)) {
      probes.add(operands.callProbe("chargeSeek", 0, 1));
    } else if (target.matchesPattern(OFFSETS)) {
      probes.add(operands.callProbe("chargeOffset", 0, 2));
    } else if (target.matchesPattern(SEARCHES)) {
      probes.add(operands.callProbe("chargeSearch", 0));
    } else if (target.matchesPattern(RANGES) && isSlice(0)) {
      chargeSlice(0, probes);
      return false;
    } else if (!target.matchesPattern(CONSTANT_RECEIVER) && !target.matchesPattern(TEXT_SEARCHES)) {
      chargeOperand(0, probes);
    }
    return true;
  }

  private void chargeArgument(int index, InsnList probes) {
    String type = operands.getType(index).getDescriptor();
    boolean isDestination =
        (type.startsWith("Ljava/lang/StringBu") && !target.owner().startsWith("java/lang/"))
            || (index == 0 && target.name().equals("addAll"));
    if (index == firstArgumentIndex && target.matchesPattern(LOOKUPS)) {
      probes.add(
          target.name().equals("equals")
              ? operands.callProbe("chargeKey", index)
              : operands.callProbe("chargeLookup", 0, index));
    } else if (isSlice(index)) {
      chargeSlice(index, probes);
    } else if (!isDestination) {
      chargeOperand(index, probes);
    }
  }

  private void chargeOperand(int index, InsnList probes) {
    Type type = operands.getType(index);
    boolean isHolder = HOLDER_TYPES.matcher(type.getDescriptor()).matches();
    if ((isHolder || isSized(type)) && target.matchesPattern(VISITS)) {
      probes.add(operands.callProbe("chargeContent", index));
    } else if (isSized(type)) {
      probes.add(
          operands.callProbe(target.matchesPattern(SCANS) ? "chargeScan" : "chargeValue", index));
    }
  }

  private void chargeSlice(int index, InsnList probes) {
    probes.add(operands.loadOperands(index));
    if (target.matchesPattern(RANGES)) {
      probes.add(operands.loadOperands(index + 1));
    } else {
      probes.add(new InsnNode(Opcodes.ICONST_0));
    }
    probes.add(operands.callProbe("chargeSlice", index + 2));
  }

  private boolean isSlice(int index) {
    return isSized(operands.getType(index))
        && operands.isInt(index + 1)
        && operands.isInt(index + 2);
  }

  private static boolean isSized(Type type) {
    return type.getSort() == Type.ARRAY
        || (type.getSort() == Type.OBJECT && SIZED_TYPES.matcher(type.getInternalName()).matches());
  }

  /** Returns the size of the elements that an int argument counts. */
  private int getElementBytes() {
    Type result = Type.getReturnType(target.descriptor());
    if (result.getSort() == Type.ARRAY) {
      return Instructions.getElementBytes(result.getDescriptor().charAt(1));
    }
    if (target.owner().matches("java/nio/(Long|Double)Buffer")) {
      return Long.BYTES;
    }
    boolean isBytes = target.owner().matches("java/(lang/.*|io/.*|nio/ByteBuffer|util/BitSet)");
    return Instructions.getElementBytes(isBytes ? 'B' : 'L');
  }
}
