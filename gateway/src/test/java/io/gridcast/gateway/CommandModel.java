package io.gridcast.gateway;

import static io.gridcast.gateway.ScriptedOutstation.createAsdu;
import static io.gridcast.gateway.ScriptedOutstation.replaceCause;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.Command.Action;
import io.gridcast.grid.message.CommandResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;

/** The responses of a model outstation to single commands, and the results that they allow. */
final class CommandModel {
  private static final String SELECT_ON = "81";
  private static final String EXECUTE_ON = "01";

  private final List<Command> commands = new ArrayList<>();

  /** {@code received} ends with {@code frame}. */
  static List<String> createResponses(List<String> received, String frame, boolean terminates) {
    if (!isAccepted(received, frame)) {
      return List.of(replaceCause(frame, ScriptedOutstation.NEGATIVE_CONFIRMATION));
    }
    String confirmation = replaceCause(frame, ScriptedOutstation.CONFIRMATION);
    return terminates && frame.endsWith(EXECUTE_ON)
        ? List.of(confirmation, replaceCause(frame, ScriptedOutstation.TERMINATION))
        : List.of(confirmation);
  }

  /** Commands are added in the order of their numbers, from 1 on. */
  void addCommand(Command command) {
    commands.add(command);
  }

  /**
   * Checks that {@code received} has the commands in order and at most once each, and that each
   * result is true. Equal commands have equal frames, so it follows every possible assignment.
   */
  void checkResults(String label, List<String> received, LongFunction<CommandResult> results) {
    Set<Integer> frameCounts = Set.of(0);
    for (int number = 1; number <= commands.size(); number++) {
      CommandResult result = results.apply(number);
      Set<Integer> nextCounts = new HashSet<>();
      for (int count : frameCounts) {
        if (mayBeUnsent(result)) {
          nextCounts.add(count);
        }
        if (count < received.size()
            && matchesLastFrame(commands.get(number - 1), result, received.subList(0, count + 1))) {
          nextCounts.add(count + 1);
        }
      }
      assertThat(nextCounts)
          .as("%s: no frame explains %s; counts=%s of %s", label, result, frameCounts, received)
          .isNotEmpty();
      frameCounts = nextCounts;
    }
    assertThat(frameCounts)
        .as("%s: each frame belongs to one command; received=%s", label, received)
        .contains(received.size());
  }

  private static boolean mayBeUnsent(CommandResult result) {
    return result.status() != CommandResult.Status.SUCCEEDED && !isRefusal(result);
  }

  private static boolean isRefusal(CommandResult result) {
    return result.detail().startsWith("the outstation refused");
  }

  private static boolean matchesLastFrame(
      Command command, CommandResult result, List<String> received) {
    String frame = received.get(received.size() - 1);
    if (!frame.equals(createFrame(command, command.action() == Action.SELECT))) {
      return false;
    }
    String select = createFrame(command, true);
    if (command.action() == Action.OPERATE
        && !(received.contains(select) && isAccepted(received, select))) {
      return false;
    }
    return switch (result.status()) {
      case SUCCEEDED -> isAccepted(received, frame);
      case FAILED -> isRefusal(result) && !isAccepted(received, frame);
      case UNKNOWN -> true;
      case EXPIRED -> false;
    };
  }

  private static String createFrame(Command command, boolean isSelect) {
    return createAsdu(45, 6, command.point().number(), isSelect ? SELECT_ON : EXECUTE_ON);
  }

  /** The response to a repeated frame may differ from the first one. */
  private static boolean isAccepted(List<String> received, String frame) {
    int repeatCount = Collections.frequency(received, frame) - 1;
    return (ScriptedOutstation.decodeAddress(frame) + repeatCount) % 5 != 0;
  }
}
