package io.gridcast.client;

import io.gridcast.base.BootClock;
import io.gridcast.base.Decoder;
import io.gridcast.protocol.Acknowledgement;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.crypto.TlsContext;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.multiplex.LinkDemultiplexer;
import io.gridcast.protocol.transport.CoreHandle;
import io.gridcast.protocol.transport.EventLoop;
import io.gridcast.protocol.transport.TlsNetwork;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A {@link ClientRuntime} and a {@link ScriptedGroup} in real time, over TLS on loopback. */
@Timeout(60)
public abstract class LoopbackFixture {
  private final EventLoop groupLoop = EventLoop.start("scripted-group");
  private final CoreHandle groupHandle = groupLoop.createHandle();
  public final ScriptedGroup group = new ScriptedGroup(new Scheduler(BootClock.getNanos()));
  public final ClientRuntime runtime = ClientRuntime.start(2);
  public ClientBundle bundle;

  @BeforeEach
  void startReplicas() throws IOException {
    List<InetSocketAddress> addresses = new ArrayList<>();
    List<LinkDemultiplexer> demultiplexers = new ArrayList<>();
    for (ScriptedReplica replica : group.replicas) {
      TlsNetwork network = new TlsNetwork(groupHandle, new TlsContext(replica.identity), List.of());
      LinkDemultiplexer listener =
          new LinkDemultiplexer(createListener(replica), network, groupHandle::wake);
      demultiplexers.add(listener);
      addresses.add(
          network.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), listener));
    }
    groupHandle.start(
        nowNanos -> {
          demultiplexers.forEach(listener -> listener.serveLinks(nowNanos));
          return group.scheduler.runDueTasks(nowNanos);
        });
    bundle =
        new ClientBundle(
            group.clientIdentity.formatPrivateKey(),
            1,
            ScriptedGroup.HEDGE_NANOS,
            List.of(group.createAccess(addresses)));
  }

  LinkListener createListener(ScriptedReplica replica) {
    return replica;
  }

  @AfterEach
  void stopThreads() {
    runtime.close();
    groupLoop.close();
  }

  /** Returns the sequence numbers that the first acknowledgement covers. */
  public List<Long> waitForAcknowledged() {
    while (true) {
      Optional<Acknowledgement> first =
          callGroup(
              () ->
                  group.appliedOperations.stream()
                      .filter(operation -> operation.kind() == Operation.Kind.ACKNOWLEDGE)
                      .map(
                          operation ->
                              Decoder.decode(operation.payload(), Acknowledgement::readFrom))
                      .findFirst());
      if (first.isPresent()) {
        return callGroup(
            () ->
                group.events.stream()
                    .filter(first.get()::coversEvent)
                    .map(Event::sequence)
                    .toList());
      }
      LockSupport.parkNanos(ScriptedGroup.MILLI);
    }
  }

  public void runInGroup(Runnable action) {
    callGroup(
        () -> {
          action.run();
          return true;
        });
  }

  public <T> T callGroup(Supplier<T> action) {
    return CompletableFuture.supplyAsync(
            () -> {
              group.scheduler.nowNanos = BootClock.getNanos();
              groupHandle.wake();
              return action.get();
            },
            groupLoop)
        .join();
  }

  /** Changes the event with {@code sequence} as a replay can: it keeps its index and time. */
  void replaceEventPayload(int sequence) {
    runInGroup(
        () -> {
          Event event = group.events.get(sequence - 1);
          group.events.set(
              sequence - 1,
              new Event(
                  sequence,
                  event.logIndex(),
                  event.timestampMicros(),
                  event.expiryMicros(),
                  event.kind(),
                  event.topic(),
                  event.sender(),
                  Arrays.copyOf(event.payload(), event.payload().length + 1)));
        });
  }
}
