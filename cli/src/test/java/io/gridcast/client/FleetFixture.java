package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.grid.client.FleetClient;
import io.gridcast.http.BearerToken;
import io.gridcast.http.HttpService;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.PlacementStatus;
import io.gridcast.protocol.SubstationAssignment;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * A scripted shard that serves any number of links, and answers for the groups 0 and 1 alike. It is
 * in this package for access to the scripted group.
 */
abstract class FleetFixture extends LoopbackFixture {
  private static final int TIMEOUT_SECONDS = 20;

  @TempDir Path directory;

  /** Has both groups. */
  ClientBundle fleetBundle;

  /** The slots below it answer placement queries. */
  volatile int answeringSlotCount = 7;

  volatile boolean isDroppingSubscriptions;

  /** What the service knows of the placement, or null for nothing. */
  SubstationGroups serviceGroups;

  /** The bundle of a service that has {@link #serviceGroups}. */
  ClientBundle serviceBundle;

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private HttpService service;

  @BeforeEach
  void placeTwoGroups() {
    GroupAccess first = bundle.getGroup(0);
    GroupDescriptor descriptor = first.descriptor();
    GroupAccess second =
        new GroupAccess(
            Credential.issue(group.wormhole, 1, bundle.getClient(), 1, first.credential().key()),
            new GroupDescriptor(
                1, descriptor.addresses(), descriptor.wormholeKeys(), descriptor.authorityKey()));
    fleetBundle = createBundle(first, second);
    serviceBundle = bundle;
    Placement.Shard shard = new Placement.Shard(group.shardId, List.of(0, 1), List.of(0));
    Placement placement =
        Placement.issue(group.wormhole, 2, descriptor.addresses(), List.of(shard));
    runInGroup(() -> group.placement = placement);
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Override
  LinkListener createListener(ScriptedReplica replica) {
    int slot = Arrays.asList(group.replicas).indexOf(replica);
    return new LinkListener() {
      @Override
      public void onOpen(Link link, long nowNanos) {
        group.linkListeners.put(link, new ScriptedReplica(group, slot, replica.identity));
        group.linkListeners.get(link).onOpen(link, nowNanos);
      }

      @Override
      public void onFrame(Link link, byte[] frame, long nowNanos) {
        ClientFrame decoded = Decoder.decode(frame, ClientFrame::readFrom);
        if (isDroppingSubscriptions && decoded instanceof ClientFrame.Subscribe) {
          return;
        }
        if (!(decoded instanceof ClientFrame.PlacementQuery)) {
          group.linkListeners.get(link).onFrame(link, frame, nowNanos);
        } else if (slot < answeringSlotCount) {
          link.send(new PlacementStatus(group.placement.version(), group.placement).encode());
        }
      }

      @Override
      public void onClose(Link link, long nowNanos) {
        group.linkListeners.remove(link).onClose(link, nowNanos);
      }
    };
  }

  ClientBundle createBundle(GroupAccess... groups) {
    return new ClientBundle(bundle.privateKey(), 2, bundle.hedgeDelayNanos(), List.of(groups));
  }

  String writeBundle(ClientBundle content) throws IOException {
    Path file = directory.resolve("console.bundle");
    content.write(file);
    return file.toString();
  }

  void assignSubstation(int substation, int assignedGroup) {
    runInGroup(
        () ->
            group.placement =
                group
                    .placement
                    .withSubstation(new SubstationAssignment(substation, assignedGroup))
                    .signVersion(group.wormhole, group.placement.version() + 1));
  }

  <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  FleetClient createFleet(ClientBundle content) {
    return addResource(new FleetClient(runtime, content, SendOptions.DEFAULT));
  }

  /** Returns an unsent request to a service for group 0. */
  HttpURLConnection createRequest(String path) throws IOException {
    Path tokenFile = directory.resolve("token");
    if (service == null) {
      InetSocketAddress address = InetSocketAddress.createUnresolved("127.0.0.1", 0);
      FleetClient fleet =
          serviceGroups == null
              ? createFleet(bundle)
              : addResource(
                  new FleetClient(runtime, serviceBundle, SendOptions.DEFAULT, serviceGroups));
      service = addResource(new HttpService(fleet, address, BearerToken.readOrCreate(tokenFile)));
    }
    return createRequest(URI.create("http://127.0.0.1:" + service.getPort() + "/v1/" + path));
  }

  HttpURLConnection createRequest(URI uri) throws IOException {
    Path tokenFile = directory.resolve("token");
    HttpURLConnection request = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    request.setReadTimeout(TIMEOUT_SECONDS * 1000);
    request.setRequestProperty("Authorization", "Bearer " + Files.readString(tokenFile).strip());
    return request;
  }

  static <T> T takeElement(BlockingQueue<T> queue) throws InterruptedException {
    T element = queue.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    assertThat(element).as("an element within %s s", TIMEOUT_SECONDS).isNotNull();
    return element;
  }
}
