package io.gridcast.cli.grid;

import io.gridcast.json.Values;
import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** Reports an argument such as {@code -1,5} as a malformed number, and not as an unknown option. */
final class NegativeNumberCheck implements IParameterPreprocessor {
  @Override
  @SuppressWarnings("JdkObsolete") // Picocli's interface uses Stack.
  public boolean preprocess(
      Stack<String> arguments, CommandSpec command, ArgSpec argument, Map<String, Object> info) {
    String previous = "";
    for (int index = arguments.size() - 1; index >= 0; index--) {
      String text = arguments.get(index);
      if (text.matches("-[0-9.,].*") && !previous.startsWith("--")) {
        try {
          Values.parseNumber(text);
        } catch (IllegalArgumentException e) {
          throw new ParameterException(command.commandLine(), e.getMessage(), e);
        }
      }
      previous = text;
    }
    return false;
  }
}
