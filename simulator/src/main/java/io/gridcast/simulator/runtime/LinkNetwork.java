package io.gridcast.simulator.runtime;

import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.protocol.link.Network;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The ordinary network: ordered, authenticated links that may be delayed, stalled or reset. */
public final class LinkNetwork {
  private static final long CONNECT_TIMEOUT_NANOS = 3 * Nanos.SECOND;
  private static final long SYN_RETRY_NANOS = Nanos.SECOND;

  private final Scheduler scheduler;
  private final NetworkConditions conditions;
  private final int socketBufferBytes;
  private final Map<Address, Function<VerificationKey, Endpoint>> listeners = new HashMap<>();
  private final Set<SimulatedLink> openLinks = new LinkedHashSet<>();
  private final Map<Machine, AccessLink> accessLinks = new HashMap<>();
  private Observer observer = (link, frame) -> {};

  /** A listening socket. */
  public record Address(Machine machine, int port) {}

  /**
   * The owner of one end of a link, its thread that serves the link, and the key that it proves.
   */
  public record Endpoint(
      SimulatedProcess process,
      SimulatedProcess thread,
      VerificationKey key,
      LinkListener listener) {
    public Endpoint(SimulatedProcess process, VerificationKey key, LinkListener listener) {
      this(process, process, key, listener);
    }
  }

  /** Sees every frame when it is queued. */
  public interface Observer {
    void onSend(SimulatedLink link, byte[] frame);
  }

  public LinkNetwork(Scheduler scheduler, NetworkConditions conditions, int socketBufferBytes) {
    this.scheduler = scheduler;
    this.conditions = conditions;
    this.socketBufferBytes = socketBufferBytes;
    checkSilentLinks();
  }

  public NetworkConditions getConditions() {
    return conditions;
  }

  /** Sends all later traffic of {@code machine} through {@code accessLink}. */
  public void setAccessLink(Machine machine, AccessLink accessLink) {
    accessLinks.put(machine, accessLink);
  }

  public void setObserver(Observer observer) {
    this.observer = observer;
  }

  /** Accepts links at {@code address} for as long as the process lives, or until it is replaced. */
  public void listenAt(Address address, Endpoint endpoint) {
    listenAndRoute(address, remoteKey -> endpoint);
  }

  /** The same, with an endpoint that depends on the dialer's key. */
  public void listenAndRoute(Address address, Function<VerificationKey, Endpoint> router) {
    listeners.put(address, router);
  }

  /** Returns the network as {@code process} sees it. It closes its links when the process exits. */
  public Network createNetwork(
      SimulatedProcess process, VerificationKey key, IntFunction<Address> slotAddresses) {
    process.addExitAction(() -> getLinks(process).forEach(SimulatedLink::onProcessExit));
    return new Network() {
      @Override
      public Link connect(int slot, LinkListener listener) {
        return startConnection(new Endpoint(process, key, listener), slotAddresses.apply(slot));
      }

      @Override
      public void flush() {
        // A frame leaves at the sender's own time, so there is nothing to flush.
      }
    };
  }

  /** Resets each open link of {@code machine} for which {@code selector} is true. */
  public void resetLinks(Machine machine, BooleanSupplier selector) {
    for (SimulatedLink link : List.copyOf(openLinks)) {
      if (link.getProcess().getMachine() == machine && selector.getAsBoolean()) {
        link.resetConnection();
      }
    }
  }

  /** Returns the links that {@code process} has not closed. */
  public List<SimulatedLink> getLinks(SimulatedProcess process) {
    return openLinks.stream().filter(link -> link.getProcess() == process).toList();
  }

  /** Returns when a frame has passed the access link of either machine, if there is one. */
  AccessLink.Arrival passAccessLink(
      Machine source, Machine destination, int frameBytes, long nowNanos) {
    AccessLink link = findAccessLink(source, destination);
    return link == null
        ? new AccessLink.Arrival(nowNanos, nowNanos)
        : link.transmitFrame(accessLinks.containsKey(source), frameBytes, nowNanos);
  }

  @Nullable AccessLink findAccessLink(Machine source, Machine destination) {
    return accessLinks.getOrDefault(source, accessLinks.get(destination));
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  int getSocketBufferBytes() {
    return socketBufferBytes;
  }

  Observer getObserver() {
    return observer;
  }

  void removeLink(SimulatedLink link) {
    openLinks.remove(link);
  }

  private void checkSilentLinks() {
    openLinks.forEach(link -> link.checkSilence(Nanos.SECOND));
    scheduler.scheduleAfter(Nanos.SECOND, this::checkSilentLinks);
  }

  private Link startConnection(Endpoint dialer, Address address) {
    SimulatedLink link = new SimulatedLink(this, dialer, address);
    openLinks.add(link);
    scheduler.scheduleAt(
        dialer.process.getSimulatedNanos()
            + conditions.drawDelayNanos(dialer.process.getMachine(), address.machine),
        () -> deliverSyn(link, address));
    scheduler.scheduleAfter(CONNECT_TIMEOUT_NANOS, link::failUnlessOpen);
    return link;
  }

  private void deliverSyn(SimulatedLink link, Address address) {
    Machine source = link.getProcess().getMachine();
    Endpoint acceptor =
        listeners.containsKey(address) ? listeners.get(address).apply(link.getLocalKey()) : null;
    if (link.isClosed()) {
      return;
    }
    if (!conditions.isReachable(source, address.machine)
        || !conditions.isReachable(address.machine, source)) {
      scheduler.scheduleAfter(SYN_RETRY_NANOS, () -> deliverSyn(link, address));
    } else if (acceptor == null || !acceptor.process.isAlive()) {
      link.failUnlessOpen();
    } else {
      SimulatedLink accepted = new SimulatedLink(this, acceptor, address);
      openLinks.add(accepted);
      accepted.acceptFrom(link);
    }
  }
}
