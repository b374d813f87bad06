package io.gridcast.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.cli.grid.CommandRun;
import io.gridcast.protocol.Credential;
import java.io.IOException;
import java.net.HttpURLConnection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A selection that could only be silent is refused. */
class StreamSelectionTest extends FleetFixture {
  @ParameterizedTest
  @ValueSource(strings = {"events?point=501,502", "events?point=500-599", "points?point=a,b"})
  void httpRefusesAListAsAPoint(String path) throws IOException {
    HttpURLConnection request = createRequest(path);
    addResource(request::disconnect);

    assertThat(request.getResponseCode()).isEqualTo(400);
    assertThat(new String(request.getErrorStream().readAllBytes(), UTF_8))
        .contains("is a list or range");
  }

  @ParameterizedTest
  @ValueSource(strings = {"point=52-1", "point=bay-1/trip", "point=1-5&exact_name=true"})
  void httpAcceptsAName(String query) throws IOException {
    HttpURLConnection request = createRequest("events?" + query);
    addResource(request::disconnect);

    assertThat(request.getResponseCode()).isEqualTo(200);
  }

  @Test
  void watchRefusesAListAsAPointUnlessItIsTheExactName() throws Exception {
    addResource(new CommandRun("watch --point 501,502 --bundle", writeBundle(bundle)))
        .waitForNotice("is a list or range")
        .expectExitCode(2);
    addResource(new CommandRun("watch --point 1-5 --exact-name --bundle", writeBundle(bundle)))
        .waitForNotice("following as");
  }

  @Test
  void httpRefusesAlarmsToTheAdministrator() throws IOException {
    GroupAccess access = bundle.getGroup(0);
    ClientId administrator = new ClientId(Role.ADMINISTRATOR, 0);
    Credential credential =
        Credential.issue(group.wormhole, 0, administrator, 1, access.credential().key());
    serviceBundle = createBundle(new GroupAccess(credential, access.descriptor()));
    serviceGroups = new SubstationGroups(serviceBundle);
    HttpURLConnection request = createRequest("events?stream=alarms");
    addResource(request::disconnect);

    assertThat(request.getResponseCode()).isEqualTo(403);
  }
}
