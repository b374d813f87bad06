package io.gridcast.cli.grid;

import io.gridcast.gateway.CommandSettings;
import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.grid.message.PointId;
import io.gridcast.json.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code gateway} that say how its outstation handles commands. */
final class GatewayCommandOptions {
  private static final Pattern FEEDBACK =
      Pattern.compile("([0-9]{1,8})\\s*=\\s*(([0-9]{1,8})(?:/[a-z_]+)?)");

  @Option(
      names = "--confirmations",
      paramLabel = "MODE",
      description =
          "single, if the outstation never sends a command's confirmation twice, or else may-repeat. Required without --time-tagged-commands.")
  private @Nullable String confirmations;

  @Option(
      names = "--feedback",
      split = ",",
      paramLabel = "COMMAND=POINT",
      description = "An execute at address COMMAND succeeds only once POINT shows its position.")
  private List<String> feedbackPairs = new ArrayList<>();

  @Option(
      names = "--time-tagged-commands",
      description = "Send commands with a time tag (types 58 to 63).")
  private boolean hasTimeTags;

  @Option(
      names = "--allow-late-commands",
      description =
          "Accept that a command which the network delays can execute after its expiry. Required without --time-tagged-commands.")
  private boolean allowsLateCommands;

  @Option(
      names = "--time-tag-window",
      paramLabel = "SECONDS",
      description =
          "The greatest age of a command's time tag that the outstation accepts. Default: ${DEFAULT-VALUE}.")
  private double timeTagWindowSeconds = 10;

  @Option(
      names = "--await-termination",
      description = "Report success at an execute's termination, not at its confirmation.")
  private boolean awaitTermination;

  @Option(
      names = "--confirmation-timeout",
      paramLabel = "SECONDS",
      description =
          "How long the outstation may take to answer a command. Default: ${DEFAULT-VALUE}.")
  private double confirmationSeconds = 10;

  @Option(
      names = "--claim-each-command",
      description =
          "Hold no standing claim. A command takes one commit longer, in which a tag or a standby can still take effect.")
  private boolean claimsEachCommand;

  private enum ConfirmationMode {
    SINGLE,
    MAY_REPEAT
  }

  boolean allowsLateCommands() {
    return allowsLateCommands;
  }

  boolean hasTimeTags() {
    return hasTimeTags;
  }

  CommandSettings parseSettings() {
    Duration timeout = GatewayCommand.parseTimer("--confirmation-timeout", confirmationSeconds);
    Duration window = GatewayCommand.parseTimer("--time-tag-window", timeTagWindowSeconds);
    Map<Integer, PointId> feedbackPoints = parseFeedbackPoints();
    if (confirmations == null && !hasTimeTags) {
      throw new IllegalArgumentException(
          "missing option: --confirmations single|may-repeat. Choose single if the outstation confirms each command at most once, also across reconnections. If you do not know, choose may-repeat: commands are executed, but their result is unknown unless --feedback names a point that shows the position. With --time-tagged-commands, neither is needed");
    }
    if (!allowsLateCommands && !hasTimeTags) {
      throw new IllegalArgumentException(
          "missing option: --time-tagged-commands or --allow-late-commands. Without a time tag, the outstation cannot refuse a command that was written in time and then delayed, so it may execute after its expiry");
    }
    boolean isSingle =
        confirmations != null
            && Values.parseEnum("--confirmations", confirmations, ConfirmationMode.values())
                == ConfirmationMode.SINGLE;
    return new CommandSettings(
        timeout, awaitTermination, isSingle, window, feedbackPoints, !claimsEachCommand);
  }

  private Map<Integer, PointId> parseFeedbackPoints() {
    Map<Integer, PointId> points = new HashMap<>();
    for (String pair : feedbackPairs) {
      Matcher matcher = FEEDBACK.matcher(Values.cleanText(pair));
      int address = matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
      if (address < 1
          || Math.max(address, Integer.parseInt(matcher.group(3))) > Asdu.MAX_OBJECT_ADDRESS) {
        throw new IllegalArgumentException(
            "--feedback="
                + Values.quoteText(pair)
                + " is not COMMAND=POINT with addresses in 1.."
                + Asdu.MAX_OBJECT_ADDRESS
                + ", such as 2001=501");
      }
      PointId point = Values.parsePoint(matcher.group(2));
      if (!point.equals(points.computeIfAbsent(address, unused -> point))) {
        throw new IllegalArgumentException(
            "--feedback names two points for the command address=" + address);
      }
    }
    return points;
  }
}
