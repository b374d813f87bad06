package io.gridcast.replica.budget;

import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Attr;
import org.w3c.dom.Node;

/**
 * Estimates an evaluation by the JDK's XPath engine, which runs a nested loop for each step of a
 * path. Successive child steps together visit a node once. Any other step can visit all nodes.
 */
final class XPathCosts {
  private static final Pattern TOKENS =
      Pattern.compile(
          "(?<literal>'[^']*+'|\"[^\"]*+\"|\\d[\\d.]*+)"
              + "|(?<axis>//|\\.\\.|(ancestor|descendant|following|preceding|parent)[\\w-]*+\\s*+::"
              + "|id(?=\\s*+\\())"
              + "|(?<name>\\*|[^\\s/()\\[\\]@,|+=!<>*'\":-][^\\s/()\\[\\]@,|+=!<>*'\":]*+)"
              + "(?<call>(?=\\s*+\\())?|\\S");

  /** These are in copied bytes, of which 4 make a step. */
  private static final int EVALUATION_BYTES = 8000;

  private static final int VISIT_BYTES = 8;

  /** {@code <a/>} */
  private static final int MIN_NODE_CHARACTERS = 4;

  /** The depths at the start of a parenthesis or predicate, and of its deepest alternative. */
  private record Group(int startDepth, int maxDepth) {}

  private XPathCosts() {}

  /** The first operand is an {@code XPath} or an {@code XPathExpression}. */
  static double estimateBytes(@Nullable Object[] operands) {
    Object engine = operands[0];
    if (engine == null || engine.getClass().getClassLoader() != null) {
      return 0; // An engine in the jar counts its own steps.
    }
    long characterCount = 0;
    double nodeCount = 1;
    for (Object operand : operands) {
      if (operand instanceof Node node) {
        nodeCount += countNodes(node);
      } else if (!(operand instanceof String)) {
        characterCount += XmlCosts.countCharacters(operand);
      }
    }
    nodeCount += (double) characterCount / MIN_NODE_CHARACTERS;
    String expression = operands[1] instanceof String text ? text : readExpression(engine);
    return EVALUATION_BYTES
        + (characterCount > 0 ? XmlCosts.estimateBytes(operands) : 0)
        + VISIT_BYTES * Math.pow(nodeCount, Math.max(1, countNestedLoops(expression)));
  }

  private static int countNestedLoops(String expression) {
    ArrayDeque<Group> outerGroups = new ArrayDeque<>();
    Group group = new Group(0, 0);
    int depth = 0;
    boolean followsOperand = false;
    for (Matcher token = TOKENS.matcher(expression); token.find(); ) {
      String text = token.group();
      boolean isName = token.group("name") != null;
      boolean isOperator = isName && followsOperand; // XPath 1.0, section 3.7.
      boolean isClosing = text.equals(")") || text.equals("]");
      if (token.group("axis") != null || (text.equals("/") && !followsOperand)) {
        depth++;
      } else if (isOperator || text.matches("[|,+]")) {
        group = new Group(group.startDepth, Math.max(group.maxDepth, depth));
        depth = group.startDepth;
      } else if (isName && token.group("call") == null) {
        depth = Math.max(depth, 1);
      } else if (text.equals("(") || text.equals("[")) {
        outerGroups.push(group);
        group = new Group(depth, depth);
      } else if (isClosing && !outerGroups.isEmpty()) {
        depth = Math.max(depth, group.maxDepth);
        group = outerGroups.pop();
      }
      followsOperand =
          isClosing
              || (isName && !isOperator)
              || text.equals("..")
              || token.group("literal") != null;
    }
    return Math.max(depth, group.maxDepth);
  }

  /** Counts the whole tree of {@code member}, with its attributes. */
  private static long countNodes(Node member) {
    Node node =
        member instanceof Attr attribute && attribute.getOwnerElement() != null
            ? attribute.getOwnerElement()
            : member;
    while (node.getParentNode() != null) {
      node = node.getParentNode();
    }
    long nodeCount = 0;
    while (node != null) {
      nodeCount += 1 + (node.hasAttributes() ? node.getAttributes().getLength() : 0);
      Node next = node.getFirstChild();
      for (; next == null && node != null; node = node.getParentNode()) {
        next = node.getNextSibling();
      }
      node = next;
    }
    return nodeCount;
  }

  /** The API has no method for the text of a compiled expression. */
  private static String readExpression(Object engine) {
    Object value = engine;
    try {
      for (String name : new String[] {"xpath", "m_patternString"}) {
        Field field = value.getClass().getDeclaredField(name);
        JdkFields.setAccessible(field, true);
        value = field.get(value);
      }
      return (String) value;
    } catch (ReflectiveOperationException e) {
      return ""; // An XPath whose expression is null, which the real call reports.
    }
  }
}
