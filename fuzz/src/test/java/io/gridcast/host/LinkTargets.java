package io.gridcast.host;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.fuzz.FuzzTarget;
import io.gridcast.fuzz.Samples;
import io.gridcast.monitoring.status.LauncherReport;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.replica.GroupCounters;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.AdminRequest;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.process.AuditLog;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** What a host sends to the launcher of its separate wormhole. */
public final class LinkTargets {
  private LinkTargets() {}

  public static List<FuzzTarget> listTargets() throws IOException {
    Path directory = Files.createTempDirectory("gridcast-fuzz");
    directory.toFile().deleteOnExit();
    Files.writeString(AuditLog.getFile(directory), "line\n".repeat(40)).toFile().deleteOnExit();
    AuditMirror mirror = new AuditMirror(directory);
    Inventory inventory = Inventory.createLocal(1, Inventory.DEFAULT_BASE_PORT);
    HostBundle bundle =
        new HostBundle(
            directory,
            inventory,
            inventory.hosts().get(0),
            Digest.ZERO,
            VerificationKey.NONE,
            List.of());
    CounterCollector counters = new CounterCollector(bundle, line -> {});
    byte[] report =
        CounterCollector.encodeReport(
            new ReplicaEndpoint(0, 0), List.of(new GroupCounters(0, 1, 2, 3, 4, 5, "failure")));
    LinkRequests requests =
        new LinkRequests(
            offered -> Decoder.decode(offered, Placement::readFrom).encode(),
            mirror,
            counters::acceptReport,
            () -> new LauncherReport(List.of(), 0),
            () -> new byte[1]);
    List<byte[]> seeds =
        List.of(
            LinkRequests.encodeRequest(
                LinkRequests.PLACEMENT_REQUEST, Samples.createSample(Placement.class).encode()),
            LinkRequests.encodeRequest(LinkRequests.AUDIT_REQUEST, mirror.createRequest()),
            LinkRequests.encodeRequest(LinkRequests.COUNTERS_REQUEST, report),
            LinkRequests.encodeRequest(LinkRequests.REPORT_REQUEST, new byte[0]),
            LinkRequests.encodeMessages(
                new AdminRequest(AdminRequest.Operation.SET_FENCE, 0, 0, true, Image.NONE)));
    return List.of(
        FuzzTarget.create(
                "launcher-request",
                seeds,
                input -> requests.answerRequest(new ByteArrayInputStream(input)))
            .withException(IOException.class)
            .withException(MalformedDataException.class)
            .withAllocationMib(1));
  }
}
