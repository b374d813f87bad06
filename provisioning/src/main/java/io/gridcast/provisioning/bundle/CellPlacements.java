package io.gridcast.provisioning.bundle;

import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.internal.admin.PlacementCalls;
import io.gridcast.client.internal.admin.PlacementExchange;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.SubstationAssignment;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.InheritedOwnership;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps one cell's placement equal in the administrator's directory and in the running cell. */
public final class CellPlacements {
  private static final String REPLACED_KEY_FILE = "replaced-wormhole-key";
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PUBLISH_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(2);
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_KEY_POLL_COUNT = 5;
  private static final long KEY_POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Deployment deployment;
  private final int cell;
  private HostBundle cellBundle;

  /**
   * When the last read of the running placement began. A version takes this time, and not that of
   * its signature, so that a delayed command supersedes no address change that it has not seen.
   */
  private long readTimeMillis = System.currentTimeMillis();

  private interface OfferSigner {
    Placement signOffer(Placement parent) throws IOException;
  }

  public CellPlacements(Deployment deployment, int cell) throws IOException {
    this.deployment = deployment;
    this.cell = cell;
    cellBundle = deployment.getCellBundle(cell);
  }

  /**
   * Takes the newer placements of all cells, since the directory may be a backup, and returns the
   * reopened deployment.
   *
   * @throws IOException if a cell does not answer, or the directory lacks one
   */
  public static Deployment fetchPlacements(Deployment deployment) throws IOException {
    Provisioner provisioner = Provisioner.connect(deployment);
    provisioner.checkAllCells();
    return provisioner.getDeployment();
  }

  public Placement getPlacement() {
    return cellBundle.getPlacement();
  }

  /** Returns a version, or the id of an assignment, above all earlier ones. */
  public long getNextVersion() {
    return PlacementFile.getNextVersion(getPlacement(), System.currentTimeMillis());
  }

  /** Returns the running cell's placement, and stores it unless the directory's supersedes it. */
  public Placement fetchPlacement() throws IOException {
    return storeNewest(exchangePlacements(cellBundle.getShardIds(), null, FETCH_TIMEOUT));
  }

  /** Like {@link #fetchPlacement}, but outlasts a restart of the cell, and tells {@code log}. */
  public Placement waitForPlacement(Consumer<String> log) throws IOException {
    long deadlineNanos = System.nanoTime() + CHANGE_TIMEOUT.toNanos();
    for (int count = 0; ; count++) {
      List<PlacementExchange> exchanges =
          exchangePlacements(cellBundle.getShardIds(), null, FETCH_TIMEOUT);
      if (exchanges.stream().anyMatch(PlacementExchange::isComplete)
          || System.nanoTime() - deadlineNanos > 0) {
        return storeNewest(exchanges);
      } else if (count == 0) {
        log.accept(
            "cell=%s does not answer; waiting up to %s s"
                .formatted(cell, CHANGE_TIMEOUT.toSeconds()));
      }
      LockSupport.parkNanos(RETRY_NANOS);
    }
  }

  private Placement storeNewest(List<PlacementExchange> exchanges) throws IOException {
    Placement fetched = selectNewest(exchanges);
    if (!getPlacement().supersedes(fetched) && !getPlacement().equals(fetched)) {
      List<VerificationKey> keys = new ArrayList<>(listWormholeKeys(fetched));
      int slot = findReplacedSlot(keys);
      if (slot >= 0) {
        keys.set(slot, listWormholeKeys(getPlacement()).get(slot));
        cellBundle = cellBundle.withPlacement(fetched);
        writePlacement(fetched.withKeys(fetched.keys().replaceWormholeKeys(keys)));
        throw new IOException(
            ("cell=%s has changed its placement before it got the key of the last `gridcast key rotate"
                    + " --host`; copy wormhole.key and placement to that host again, and repeat the command")
                .formatted(cell));
      }
      storePlacement(fetched);
      copyToHostBundles();
    }
    return fetched;
  }

  List<VerificationKey> listWormholeKeys(Placement placement) {
    return placement.keys().selectWormholeKeys(cellBundle.wormholeKeys());
  }

  /** The version of a placement's keys does not show which directory has replaced which key. */
  void recordReplacedKey(VerificationKey key) throws IOException {
    InheritedOwnership.writeFile(getReplacedKeyFile(), key.toString());
  }

  /** Returns the slot in {@code runningKeys} of the key that this directory has replaced, or -1. */
  private int findReplacedSlot(List<VerificationKey> runningKeys) throws IOException {
    if (!Files.exists(getReplacedKeyFile())) {
      return -1;
    }
    String key = Files.readString(getReplacedKeyFile(), StandardCharsets.ISO_8859_1);
    int slot = runningKeys.stream().map(VerificationKey::toString).toList().indexOf(key);
    return slot < 0 || listWormholeKeys(getPlacement()).contains(runningKeys.get(slot)) ? -1 : slot;
  }

  private Path getReplacedKeyFile() {
    return Deployment.getCellDirectory(deployment.getDirectory(), cell).resolve(REPLACED_KEY_FILE);
  }

  /**
   * Throws unless the running cell has the directory's wormhole keys. Clients would refuse a host,
   * and its next start would fail, if its new key were published before it has the private one.
   */
  public void checkKeysArePublished(Placement fetched) throws IOException {
    Placement running = fetched;
    for (int count = 0;
        !running.keys().wormholeKeys().equals(getPlacement().keys().wormholeKeys());
        count++) {
      if (count == MAX_KEY_POLL_COUNT) {
        throw new IOException(
            ("cell=%s lacks the key of the last `gridcast key rotate --host`; first copy wormhole.key and"
                    + " placement to that host, or placement to another if that one is down")
                .formatted(cell));
      }
      LockSupport.parkNanos(KEY_POLL_NANOS); // The files may have been copied a moment ago.
      running = fetchPlacement();
    }
  }

  /**
   * Like {@link #checkKeysArePublished}, before a change to {@code nextHosts}. A host that gets a
   * new address is restarted, as the replacement of a dead one is, so its key may go with that.
   */
  public void checkKeysBeforeAddressChange(Placement running, List<InetSocketAddress> nextHosts)
      throws IOException {
    for (int slot = 0; slot < nextHosts.size(); slot++) {
      if (nextHosts.get(slot).equals(running.hosts().get(slot))
          && !listWormholeKeys(running)
              .get(slot)
              .equals(listWormholeKeys(getPlacement()).get(slot))) {
        checkKeysArePublished(running);
      }
    }
  }

  /**
   * Throws unless a quorum keeps its addresses, since the others listen only after a restart. A
   * silent host does not count, but its address can change however few hosts answer.
   */
  public void checkQuorumKeepsAddresses(Placement running, List<InetSocketAddress> nextHosts)
      throws IOException {
    IntPredicate isKept = slot -> nextHosts.get(slot).equals(running.hosts().get(slot));
    long keptCount = IntStream.range(0, nextHosts.size()).filter(isKept).count();
    if (keptCount >= Thresholds.QUORUM) {
      List<PlacementExchange> exchanges =
          exchangePlacements(
              cellBundle.getShardIds(),
              null,
              FETCH_TIMEOUT,
              all -> countAnswers(all, isKept) >= Thresholds.QUORUM);
      if (countAnswers(exchanges, isKept.negate()) > 0) {
        keptCount = countAnswers(exchanges, isKept);
      }
    }
    if (keptCount < Thresholds.QUORUM) {
      throw new ConfigurationException(
          ("nothing was changed, because only hostCount=%s of the running cell=%s would answer at their address"
                  + " and base_port, and it needs %s; change one host at a time, and restart it before the next")
              .formatted(keptCount, cell, Thresholds.QUORUM));
    }
  }

  private static long countAnswers(List<PlacementExchange> exchanges, IntPredicate isSelectedSlot) {
    return IntStream.range(0, Thresholds.SLOT_COUNT)
        .filter(isSelectedSlot)
        .filter(slot -> exchanges.stream().anyMatch(exchange -> exchange.hasAnswer(slot)))
        .count();
  }

  /** Stores the running cell's placement in a directory that precedes the upgrade, and has none. */
  void fetchFirstPlacement() throws IOException {
    ClientBundle administrator = deployment.getClientBundle(Provisioner.ADMINISTRATOR);
    GroupAccess access =
        administrator.getGroup(deployment.getInventory().getCellGroups(cell).get(0));
    Placement fetched =
        selectNewest(
            PlacementCalls.exchangePlacements(
                administrator,
                List.of(access),
                null,
                FETCH_TIMEOUT,
                all -> all.get(0).isComplete()));
    InheritedOwnership.createDirectories(
        Deployment.getCellDirectory(deployment.getDirectory(), cell));
    storePlacement(fetched);
    copyToHostBundles();
  }

  private Placement selectNewest(List<PlacementExchange> exchanges) throws IOException {
    if (exchanges.stream().noneMatch(PlacementExchange::isComplete)) {
      throw new IOException(
          "cell="
              + cell
              + " did not send its placement; check `gridcast status` and the ordinary network");
    }
    return exchanges.stream()
        .flatMap(exchange -> Stream.ofNullable(exchange.findNewest()))
        .reduce((first, second) -> second.supersedes(first) ? second : first)
        .orElseThrow();
  }

  /**
   * Applies what {@code content} changes to the running cell's placement, and returns once all
   * shards have committed the result.
   */
  public void publishPlacement(Placement content) throws IOException {
    PlacementDifference difference = new PlacementDifference(getPlacement(), content);
    if (!content.assignments().equals(getPlacement().assignments())
        || !content.substations().equals(getPlacement().substations())) {
      checkGroupsAreUnused(difference);
    }
    OfferSigner signer =
        parent -> {
          Placement offer = signPlacement(difference.applyTo(parent));
          if (!difference.listAdditions().isEmpty()) {
            fenceOtherCells(difference, offer.version());
          }
          return offer;
        };
    offerToAllShards(null, signer);
  }

  /**
   * Returns once all shards have the addresses in which the directory's placement differs from
   * {@code running}. Only the version orders addresses, so a second one follows the first commit,
   * and exceeds that of every command that has read the old addresses.
   */
  public void publishAddresses(Placement running) throws IOException {
    PlacementDifference difference = new PlacementDifference(running, getPlacement());
    OfferSigner signer = parent -> signPlacement(difference.applyTo(parent));
    offerToAllShards(getPlacement(), signer);
    offerToAllShards(null, signer);
  }

  private void offerToAllShards(@Nullable Placement firstOffer, OfferSigner signer)
      throws IOException {
    offerChange(firstOffer, signer, cellBundle.getShardIds(), PUBLISH_TIMEOUT, () -> false);
  }

  /**
   * Has every other cell commit at least {@code version}, without the additions. Of two commands
   * that give one group or substation to different cells, the offer with the lower version is then
   * refused, or the other command finds it.
   */
  private void fenceOtherCells(PlacementDifference difference, long version) throws IOException {
    for (int index = 0; index < deployment.getInventory().getCellCount(); index++) {
      if (index != cell) {
        CellPlacements other = new CellPlacements(deployment, index);
        OfferSigner signer =
            parent -> {
              other.readTimeMillis = Math.max(other.readTimeMillis, version);
              return other.signPlacement(difference.checkAdditionsAreAbsent(parent));
            };
        other.offerToAllShards(null, signer);
      }
    }
  }

  /**
   * An addition supersedes every assignment of its group with a lower id, so the cell reports no
   * conflict with one that was made since this command's fetch. One that is made after this check
   * has a higher id.
   */
  private void checkGroupsAreUnused(PlacementDifference difference) throws IOException {
    for (int index = 0; index < deployment.getInventory().getCellCount(); index++) {
      CellPlacements other = new CellPlacements(deployment, index);
      difference.applyAssignments(
          other.selectNewest(
              other.exchangePlacements(other.cellBundle.getShardIds(), null, FETCH_TIMEOUT)));
    }
  }

  /**
   * Publishes {@code change} of the running cell's placement, and returns once {@code shards} have
   * committed it, or once it {@code isCancelled}. It outlasts restarts of the cell, and applies the
   * change again to the placement of a concurrent command.
   */
  public void publishChange(
      UnaryOperator<Placement> change, List<Integer> shards, BooleanSupplier isCancelled)
      throws IOException {
    offerChange(
        null, parent -> signPlacement(change.apply(parent)), shards, CHANGE_TIMEOUT, isCancelled);
  }

  private void offerChange(
      @Nullable Placement firstOffer,
      OfferSigner signer,
      List<Integer> shards,
      Duration totalTimeout,
      BooleanSupplier isCancelled)
      throws IOException {
    long deadlineNanos = System.nanoTime() + totalTimeout.toNanos();
    Placement offer = firstOffer;
    try {
      while (!isCancelled.getAsBoolean()) {
        Placement offered = offer;
        Duration timeout = Duration.ofNanos(deadlineNanos - System.nanoTime());
        List<PlacementExchange> exchanges =
            exchangePlacements(
                shards,
                offered,
                timeout,
                all ->
                    isCancelled.getAsBoolean()
                        || isComplete(all)
                        || findParent(all, offered) != null);
        Placement parent = findParent(exchanges, offered);
        if (offered != null && isComplete(exchanges)) {
          return;
        } else if (timeout.isNegative()) {
          throw createCommitFailure(shards, exchanges);
        } else if (parent != null) {
          // A client or a host may have taken the refused offer.
          readTimeMillis = Math.max(readTimeMillis, offered == null ? 0 : offered.version() + 1);
          if (!getPlacement().supersedes(parent)) {
            cellBundle = cellBundle.withPlacement(parent);
          }
          offer = signer.signOffer(getPlacement());
          storePlacement(offer);
        } else {
          LockSupport.parkNanos(RETRY_NANOS);
        }
      }
    } finally {
      copyToHostBundles();
    }
  }

  private static boolean isComplete(List<PlacementExchange> exchanges) {
    return exchanges.stream().allMatch(PlacementExchange::isComplete);
  }

  /** Returns a shard's placement that neither continues nor precedes {@code offer}, or null. */
  private static @Nullable Placement findParent(
      List<PlacementExchange> exchanges, @Nullable Placement offer) {
    return exchanges.stream()
        .flatMap(exchange -> Stream.ofNullable(exchange.findNewest()))
        .filter(
            held ->
                offer == null
                    || !(held.equals(offer) || held.supersedes(offer) || offer.supersedes(held)))
        .reduce((first, second) -> second.supersedes(first) ? second : first)
        .orElse(null);
  }

  /** Offers the directory's placement, and returns once all shards have committed it. */
  public void sendPlacement() throws IOException {
    List<Integer> shards = cellBundle.getShardIds();
    List<PlacementExchange> exchanges = exchangePlacements(shards, getPlacement(), PUBLISH_TIMEOUT);
    if (!isComplete(exchanges)) {
      throw createCommitFailure(shards, exchanges);
    }
  }

  private IOException createCommitFailure(List<Integer> shards, List<PlacementExchange> exchanges) {
    List<Integer> failedShards =
        IntStream.range(0, shards.size())
            .filter(index -> !exchanges.get(index).isComplete())
            .mapToObj(shards::get)
            .toList();
    return new IOException(
        ("shards=%s of cell=%s have not yet committed the placement with version=%s; check `gridcast status`."
                + " A shard that grows by over 4 groups and over a half does so once 4 of its replicas are rebuilt")
            .formatted(failedShards, cell, getPlacement().version()));
  }

  private List<PlacementExchange> exchangePlacements(
      List<Integer> shards, @Nullable Placement offer, Duration timeout) throws IOException {
    return exchangePlacements(shards, offer, timeout, CellPlacements::isComplete);
  }

  private List<PlacementExchange> exchangePlacements(
      List<Integer> shards,
      @Nullable Placement offer,
      Duration timeout,
      Predicate<List<PlacementExchange>> isDone)
      throws IOException {
    ClientBundle administrator = deployment.getClientBundle(Provisioner.ADMINISTRATOR);
    GroupAccess any = administrator.groups().get(0);
    List<GroupAccess> accesses =
        shards.stream()
            .map(shard -> getPlacement().listAddresses(getPlacement().getShard(shard)))
            .map(
                addresses ->
                    new GroupAccess(any.credential(), any.descriptor().withAddresses(addresses)))
            .toList();
    readTimeMillis = System.currentTimeMillis();
    return PlacementCalls.exchangePlacements(administrator, accesses, offer, timeout, isDone);
  }

  /** Signs {@code content} as the next version, for the operator to copy to a host. */
  void writePlacement(Placement content) throws IOException {
    storePlacement(signPlacement(content));
    copyToHostBundles();
  }

  private Placement signPlacement(Placement content) throws IOException {
    GroupDescriptor keys =
        cellBundle.getShardDescriptor(content.shards().get(0)).withRotatedKeys(content.keys());
    Placement signed =
        content.signVersion(
            Deployment.readAuthority(deployment.getDirectory(), keys),
            PlacementFile.getNextVersion(getPlacement(), readTimeMillis));
    if (signed.encode().length > Placement.MAX_ENCODED_BYTES
        || signed.substations().size() > SubstationAssignment.MAX_COUNT) {
      throw new ConfigurationException(
          "the placement of cell=%s would exceed maxBytes=%s or maxSubstationCount=%s"
              .formatted(cell, Placement.MAX_ENCODED_BYTES, SubstationAssignment.MAX_COUNT));
    }
    return signed;
  }

  private void storePlacement(Placement placement) throws IOException {
    PlacementFile.writePlacement(
        Deployment.getCellDirectory(deployment.getDirectory(), cell), placement);
    cellBundle = cellBundle.withPlacement(placement);
  }

  void copyToHostBundles() throws IOException {
    for (Path bundle :
        BundleDirectories.listDirectories(
            deployment.getDirectory(), deployment.getInventory(), cell)) {
      if (HostBundle.isBundle(bundle)) {
        PlacementFile.writePlacement(bundle, getPlacement());
      }
    }
  }
}
