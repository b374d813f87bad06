package io.gridcast.grid.message;

import io.gridcast.api.ClientId;
import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * Who took an action.
 *
 * @param console the authenticated sender
 * @param operator the name that the console gave, or empty
 */
public record Actor(int console, String operator) implements Encodable {
  public static final int MAX_OPERATOR_BYTES = 64;

  public Actor {
    checkOperator(operator);
  }

  public static Actor readFrom(Decoder decoder) {
    return new Actor(GridFormat.getIndex(decoder), GridFormat.getShortText(decoder));
  }

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putShortText(encoder.putInt(console), operator);
  }

  /** Formats it as in {@code alice at console-3}. */
  @Override
  public String toString() {
    return (operator.isEmpty() ? "" : operator + " at ") + ClientId.ofConsole(console);
  }

  static void checkOperator(String operator) {
    GridFormat.checkText("operator", operator, MAX_OPERATOR_BYTES);
  }
}
