package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.client.internal.ClientCore;
import io.gridcast.client.internal.request.ResultListener;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.Verifier;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;

/** A {@link ClientCore} and a {@link ScriptedGroup} in simulated time. */
public final class CoreFixture implements Network {
  /** A submitted message and what became of it. */
  public final class Call implements ResultListener {
    final long submittedAtNanos = scheduler.nowNanos;
    public Result result;
    GridcastException failure;
    long latencyNanos = Long.MAX_VALUE;

    @Override
    public void onResult(Result value) {
      recordCompletion();
      result = value;
    }

    @Override
    public void onFailure(GridcastException cause) {
      recordCompletion();
      failure = cause;
    }

    private void recordCompletion() {
      assertThat(latencyNanos).as("a message completes once").isEqualTo(Long.MAX_VALUE);
      latencyNanos = scheduler.nowNanos - submittedAtNanos;
    }
  }

  public final Scheduler scheduler;
  public final ScriptedGroup group;
  public final GroupAccess access;

  /** What each slot's address leads to. */
  IntFunction<ScriptedReplica> router = this::getReplica;

  final ClientCore core;
  final MemoryLink[] clientLinks = new MemoryLink[Thresholds.SLOT_COUNT];
  final int[] dialCounts = new int[Thresholds.SLOT_COUNT];
  int verificationCount;
  List<InetSocketAddress> addresses;

  /** How long a dial to an unreachable address takes to fail. */
  long dialTimeoutNanos;

  private int messageCount;

  public CoreFixture() {
    this(1, ClientSettings.createDefault(ScriptedGroup.HEDGE_NANOS));
  }

  CoreFixture(long seed, ClientSettings settings) {
    // The monotonic clock's origin is arbitrary, so it starts below zero.
    this(seed, settings, new ScriptedGroup(new Scheduler(-5 * ScriptedGroup.SECOND)));
  }

  /** Closes the client of {@code previous}, and starts another one of the same group. */
  CoreFixture(CoreFixture previous) {
    this(2, ClientSettings.createDefault(ScriptedGroup.HEDGE_NANOS), previous.group);
    previous.core.close();
    previous.runFor(100 * MILLI);
  }

  private CoreFixture(long seed, ClientSettings settings, ScriptedGroup group) {
    this.group = group;
    scheduler = group.scheduler;
    access =
        group.createAccess(
            Collections.nCopies(
                Thresholds.SLOT_COUNT, InetSocketAddress.createUnresolved("unused", 1)));
    Verifier verifier = new Ed25519Verifier();
    core =
        new ClientCore(
            access,
            settings,
            this,
            group.clientIdentity,
            (key, message, signature) -> {
              verificationCount++;
              return verifier.verify(key, message, signature);
            },
            new SplittableRandom(seed),
            scheduler.nowNanos);
  }

  /** Returns a fixture whose client has a lease. */
  public static CoreFixture createConnected() {
    CoreFixture fixture = new CoreFixture();
    fixture.runFor(10 * MILLI);
    assertThat(fixture.getStatus().isReady()).isTrue();
    return fixture;
  }

  ScriptedReplica getReplica(int slot) {
    return group.replicas[slot];
  }

  ClientStatus getStatus() {
    return core.getStatus(scheduler.nowNanos);
  }

  /** Submits an update whose payload is its number, from 0. */
  Call submit(SendOptions options) {
    return submit(
        new Operation(Operation.Kind.UPDATE, new Encoder(4).putInt(messageCount++).toBytes()),
        options);
  }

  public Call submit() {
    return submit(SendOptions.DEFAULT);
  }

  Call submit(Operation operation, SendOptions options) {
    Call call = new Call();
    core.submit(operation, options, scheduler.nowNanos, call);
    return call;
  }

  List<Call> submitSpaced(int count, long intervalNanos) {
    List<Call> calls = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      calls.add(submit());
      runFor(intervalNanos);
    }
    return calls;
  }

  List<Integer> getAppliedNumbers() {
    return group.appliedOperations.stream()
        .map(operation -> new Decoder(operation.payload()).getInt())
        .toList();
  }

  /**
   * Polls the core only after events and at its own deadlines, so a missing deadline fails tests.
   */
  public void runFor(long durationNanos) {
    long endNanos = scheduler.nowNanos + durationNanos;
    int immediatePollCount = 0;
    while (true) {
      long nextNanos = Math.min(core.poll(scheduler.nowNanos), scheduler.getNextDueNanos());
      if (nextNanos > endNanos) {
        scheduler.nowNanos = endNanos;
        return;
      }
      immediatePollCount = nextNanos <= scheduler.nowNanos ? immediatePollCount + 1 : 0;
      assertThat(immediatePollCount).as("consecutive polls at one instant").isLessThan(100);
      scheduler.runDueTasks(Math.max(nextNanos, scheduler.nowNanos));
    }
  }

  @Override
  public Link connect(int addressIndex, LinkListener listener) {
    int slot = addressIndex % Thresholds.SLOT_COUNT;
    boolean isListening = addressIndex == Member.getAddressIndex(slot, group.endpoint);
    dialCounts[slot]++;
    ScriptedReplica replica = router.apply(slot);
    MemoryLink clientEnd = new MemoryLink(scheduler, listener, replica.identity.getKey());
    MemoryLink replicaEnd = new MemoryLink(scheduler, replica, group.clientIdentity.getKey());
    clientEnd.peer = replicaEnd;
    replicaEnd.peer = clientEnd;
    if (isListening && replica.isReachable) {
      replicaEnd.scheduleEvent(target -> target.onOpen(replicaEnd, scheduler.nowNanos));
      clientEnd.scheduleEvent(target -> target.onOpen(clientEnd, scheduler.nowNanos));
    } else if (dialTimeoutNanos > 0) {
      scheduler.schedule(dialTimeoutNanos, replicaEnd::close);
    } else {
      replicaEnd.close();
    }
    if (isListening) {
      clientLinks[slot] = clientEnd;
    }
    return clientEnd;
  }

  @Override
  public void setAddresses(List<InetSocketAddress> value) {
    addresses = value;
  }

  @Override
  public void flush() {}
}
