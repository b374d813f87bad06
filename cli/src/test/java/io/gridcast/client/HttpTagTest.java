package io.gridcast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.GridResults;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import java.io.IOException;
import java.net.HttpURLConnection;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A tag on an unpublished name that reads as several points would protect none of them. */
class HttpTagTest extends FleetFixture {
  @ParameterizedTest
  @CsvSource({"2001-2003,false,true", "52-1,true,false", "2001,false,false"})
  void refusesOnlyAnUnconfirmedRange(String point, boolean isExactName, boolean isRefused)
      throws IOException {
    runInGroup(
        () ->
            group.application =
                operation ->
                    operation.kind() == Operation.Kind.UPDATE
                        ? new Outcome(false, "the group got the tag".getBytes(UTF_8))
                        : new Outcome(true, GridResults.encodeOptional(null)));
    HttpURLConnection request = createRequest("substations/0/points/" + point + "/tags");
    request.setRequestProperty("Content-Type", "application/json");
    request.setDoOutput(true);
    String body = "{\"reason\": \"crew\", \"exact_name\": " + isExactName + "}";

    request.getOutputStream().write(body.getBytes(UTF_8));

    assertThat(request.getResponseCode()).isEqualTo(isRefused ? 400 : 409);
    assertThat(new String(request.getErrorStream().readAllBytes(), UTF_8))
        .contains(isRefused ? "is a list or range" : "the group got the tag");
  }
}
