package io.gridcast.cli.grid;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupClient;
import io.gridcast.client.Result;
import io.gridcast.client.SendOptions;
import io.gridcast.grid.message.InputText;
import io.gridcast.json.Values;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends one message to a custom application or an extension. */
@Command(
    name = "call",
    description =
        "Send an update or a query to your application or extension, and print its result.")
public final class CallCommand extends GridSubcommand {
  private enum Kind {
    UPDATE,
    QUERY
  }

  private enum Encoding {
    TEXT,
    HEX,
    BASE64
  }

  @Parameters(index = "0", paramLabel = "update|query", description = "A query changes nothing.")
  private String kindText = "";

  @Parameters(index = "1", paramLabel = "PAYLOAD", description = "The message.")
  private String payloadText = "";

  @Option(
      names = "--encoding",
      paramLabel = "text|hex|base64",
      description = "Of PAYLOAD and the result. Default: text, in UTF-8.")
  private String encodingText = "text";

  @Override
  public Integer call() throws IOException {
    Kind kind = Values.parseEnum("the first argument", kindText, Kind.values());
    Encoding encoding = Values.parseEnum("--encoding", encodingText, Encoding.values());
    byte[] payload = decodePayload(encoding);
    ClientBundle bundle = client.loadNamedBundle();
    if (bundle.groups().size() > 1 && !client.hasTarget(bundle)) {
      // A default group would answer for a substation of which it knows nothing.
      throw new IllegalArgumentException(bundle.getClient() + " has several groups: pass --group");
    }
    try (Connection connection = client.connectAsAnyClient()) {
      GroupClient group = connection.getGroupClient();
      SendOptions options = connection.getSendOptions();
      Result result =
          connection.awaitResult(
              kind == Kind.UPDATE ? group.update(payload, options) : group.query(payload, options));
      getOutput().println(encodeResult(encoding, result.value()));
      return 0;
    }
  }

  private byte[] decodePayload(Encoding encoding) {
    String digits = InputText.normalizeText(payloadText).replaceAll("\\s", "");
    try {
      return switch (encoding) {
        case TEXT -> payloadText.getBytes(UTF_8);
        case HEX -> HexFormat.of().parseHex(digits);
        case BASE64 -> Base64.getDecoder().decode(digits);
      };
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "PAYLOAD is not " + Values.formatEnum(encoding) + ": " + e.getMessage(), e);
    }
  }

  private String encodeResult(Encoding encoding, byte[] value) {
    return switch (encoding) {
      case HEX -> HexFormat.of().formatHex(value);
      case BASE64 -> Base64.getEncoder().encodeToString(value);
      case TEXT -> {
        String text = new String(value, UTF_8);
        if (Arrays.equals(text.getBytes(UTF_8), value)
            && text.chars().allMatch(CallCommand::isPrintable)) {
          yield text;
        }
        printNotice("the result is not printable text, so it is shown in hexadecimal");
        yield encodeResult(Encoding.HEX, value);
      }
    };
  }

  private static boolean isPrintable(int character) {
    return character == '\n' || character == '\t' || !Character.isISOControl(character);
  }
}
