package io.gridcast.worker.budget;

import java.lang.reflect.Executable;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Charges for a call of the JDK that is made by reflection, and so has no probes of its own. */
public final class ReflectiveCosts {
  private static final Pattern REGEX_METHODS =
      Pattern.compile("java\\.lang\\.String#(matches|replaceAll|replaceFirst|split)");
  private static final Pattern NONLINEAR_METHODS =
      Pattern.compile("java\\.lang\\.String\\w*#(repeat|indent|join|replace|format|formatted)");
  private static final Pattern ALLOCATING_METHODS =
      Pattern.compile(
          ".*#(allocate\\w*|ensureCapacity|setLength|setSize|copyOf)"
              + "|java\\.[\\w.]+(List|Map|Set|Vector|Deque|Builder|Buffer|Stream|Writer)#java.*");

  private ReflectiveCosts() {}

  public static void chargeCall(
      Executable target,
      @Nullable Object receiver,
      @Nullable Object @Nullable [] arguments,
      CallBudget budget) {
    Class<?> owner = target.getDeclaringClass();
    if (!owner.getModule().isNamed()
        || arguments == null
        || arguments.length == 0
        || arguments.length != target.getParameterCount()) {
      return;
    }
    List<@Nullable Object> operands = new ArrayList<>(Arrays.asList(arguments));
    operands.forEach(operand -> budget.chargeBytes(ValueSizes.getBytes(operand)));
    if (receiver != null && !Modifier.isStatic(target.getModifiers())) {
      operands.add(0, receiver);
    }
    String name = owner.getName() + "#" + target.getName();
    if (owner.getPackageName().equals("java.math")) {
      budget.chargeBytes(
          (long) NonlinearCosts.estimateArithmeticBytes(target.getName(), operands.toArray()));
    } else if (NONLINEAR_METHODS.matcher(name).matches() && operands.size() > 1) {
      budget.chargeBytes((long) NonlinearCosts.estimateBytes(target.getName(), operands.toArray()));
    } else if (ALLOCATING_METHODS.matcher(name).matches()
        && arguments[arguments.length - 1] instanceof Integer count) {
      budget.chargeBytes((long) Math.max(0, count) * ValueSizes.REFERENCE_BYTES);
    } else if (REGEX_METHODS.matcher(name).matches()
        && receiver instanceof String text
        && arguments[0] instanceof String regex) {
      runMeteredMatch(target.getName(), regex, new MeteredText(regex, text, budget));
    }
  }

  /** Does the search of the real call, which cannot be given a metered text. */
  private static void runMeteredMatch(String methodName, String regex, MeteredText text) {
    Matcher matcher;
    try {
      matcher = Pattern.compile(regex).matcher(text);
    } catch (IllegalArgumentException e) {
      return; // The real call reports it.
    }
    boolean isFound = methodName.equals("matches") ? matcher.matches() : matcher.find();
    while (isFound && (methodName.equals("split") || methodName.equals("replaceAll"))) {
      isFound = matcher.find();
    }
  }
}
