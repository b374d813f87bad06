package io.gridcast.wormhole.log;

import io.gridcast.base.Digest;
import io.gridcast.base.TokenBucket;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.admin.LogStatus.Event;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.core.MemoryStorage;
import io.gridcast.wormhole.log.ControlMessage.Ack;
import io.gridcast.wormhole.log.ControlMessage.Append;
import io.gridcast.wormhole.log.ControlMessage.Suspicion;
import io.gridcast.wormhole.log.ControlMessage.Vote;
import io.gridcast.wormhole.log.LogRecord.Boot;
import io.gridcast.wormhole.log.LogRecord.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Host 0's {@link Consensus}, under the commands of {@link ConsensusTraceTest}. A command is a verb
 * and {@code name=value} arguments, which default to 0 or false. A log is written as its records'
 * terms, so {@code log=1,1,2} has 3 records. The host polls after each command.
 */
final class ScriptedHost {
  private static final long BOOT_ID = 1;
  private static final int MILLISECOND_NANOS = 1_000_000;

  private final LogStore store =
      new LogStore(new MemoryStorage(), new DiskOwner(new CellId(1), 0), 1024, LogPosition.START);
  private final Peers peers = new Peers(0, BOOT_ID, 0);
  private final Consensus consensus;
  private final Queue<Effect.Sync> syncs = new ArrayDeque<>();
  private final Map<Digest, String> logNames = new HashMap<>(Map.of(Digest.ZERO, ""));
  private final Map<String, LogRecord> lastRecords = new HashMap<>();
  private Map<String, String> arguments = Map.of();
  private long nowNanos;

  ScriptedHost() {
    CoreSettings settings = TestLogs.SETTINGS;
    LinkMonitor links = new LinkMonitor(peers, settings.electionTimeout().toNanos(), 0);
    consensus =
        new Consensus(
            new LogContext(
                settings,
                store,
                peers,
                links,
                new TokenBucket(1e9, 1e9, 0),
                () -> true,
                () -> new Snapshot(LogPosition.START, new byte[1])),
            0);
    Arrays.stream(peers.otherHosts).forEach(host -> peers.get(host).bootId = BOOT_ID);
  }

  /** Returns the effects. Equal messages to several hosts share a line. */
  List<String> runCommand(String line) {
    String[] words = line.split(" ", -1);
    arguments =
        Arrays.stream(words)
            .skip(1)
            .map(word -> word.split("=", -1))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    switch (words[0]) {
      case "wait" -> nowNanos += getNumber("millis") * MILLISECOND_NANOS;
      case "synced" -> {
        while (!syncs.isEmpty()) {
          consensus.onSynced(syncs.remove(), 0, nowNanos);
        }
      }
      case "propose" -> consensus.appendRecord(List.of(), new byte[0], 0);
      case "cold-start" ->
          consensus.startColdCampaign(
              Event.COLD_START_ALL_HOSTS,
              getNumbers("hosts").mapToObj(host -> new Boot(host, BOOT_ID)).toList());
      default -> getNumbers("from").forEach(sender -> receiveMessage(sender, words[0]));
    }
    Map<String, List<String>> receiversByLine = new LinkedHashMap<>();
    takeEffects(receiversByLine);
    consensus.poll(0, nowNanos);
    takeEffects(receiversByLine);
    return receiversByLine.entrySet().stream()
        .map(entry -> entry.getKey() + String.join(",", entry.getValue()))
        .toList();
  }

  private void receiveMessage(int sender, String verb) {
    long bootId = Math.max(BOOT_ID, getNumber("boot"));
    ControlFrame frame =
        new ControlFrame(
            bootId,
            BOOT_ID,
            getNumber("term"),
            store.getLast().getBranchId(),
            createMessage(sender, verb));
    if (peers.recordFrame(sender, frame, nowNanos)) {
      consensus.onBootChanged(sender, nowNanos);
    }
    consensus.onFrame(sender, frame, nowNanos);
  }

  private ControlMessage createMessage(int sender, String verb) {
    long term = getNumber("term");
    List<LogRecord> records = new ArrayList<>();
    LogPosition last = LogPosition.START;
    for (int recordTerm : getNumbers("log").toArray()) {
      LogRecord record =
          nameRecord(
              last, new LogRecord(recordTerm, 0, 0, 0, Kind.ORDINARY, List.of(), new byte[0]));
      records.add(record);
      last = last.appendRecord(record);
    }
    boolean isCold = Boolean.parseBoolean(arguments.get("cold"));
    return switch (verb) {
      case "append" ->
          new Append(
              0,
              Digest.ZERO,
              getNumber("commit"),
              1 + records.stream().filter(record -> record.term() < term).count(),
              getNumber("admit"),
              false,
              arguments.containsKey("busy"),
              records);
      case "ack" -> new Ack(getNumber("index"), 0, 0, Boolean.parseBoolean(arguments.get("voter")));
      case "suspicion" ->
          new Suspicion(getNumber("synced"), Boolean.parseBoolean(arguments.get("eligible")), last);
      case "vote-request" -> new Vote(sender, isCold, false, term, last);
      case "vote" -> new Vote(0, isCold, arguments.containsKey("handover"), term, last);
      default -> throw new IllegalArgumentException("unknown verb=" + verb);
    };
  }

  /** Returns the first record that has ended a log with the same terms as {@code record}'s. */
  private LogRecord nameRecord(LogPosition previous, LogRecord record) {
    String name = logNames.get(previous.hash()) + (previous.index() > 0 ? "," : "") + record.term();
    logNames.put(previous.appendRecord(record).hash(), name);
    return lastRecords.computeIfAbsent(name, key -> record);
  }

  private void takeEffects(Map<String, List<String>> receiversByLine) {
    for (Effect effect; (effect = consensus.takeEffect()) != null; ) {
      if (effect instanceof Effect.BeginTerm) {
        consensus.appendRecord(List.of(), new byte[0], 0);
      } else if (effect instanceof Effect.Sync sync) {
        syncs.add(sync);
      }
      LongStream.rangeClosed(1, store.getLastIndex())
          .forEach(index -> nameRecord(store.getPosition(index - 1), store.getRecord(index)));
      if (effect instanceof Effect.Send send) {
        receiversByLine
            .computeIfAbsent(
                "send " + describeFrame(send.host(), send.frame()) + " to=",
                key -> new ArrayList<>())
            .add(Integer.toString(send.host()));
      } else {
        receiversByLine.put(effect.toString(), List.of());
      }
    }
  }

  private String describeFrame(int receiver, ControlFrame frame) {
    ControlMessage message = frame.message();
    long term = frame.senderTerm();
    if (message instanceof Append append) {
      Digest lastHash = store.getPosition(append.previousIndex() + append.records().size()).hash();
      return "append term=%s log=%s commit=%s admit=%s"
          .formatted(term, logNames.get(lastHash), append.commitIndex(), append.admitIndex());
    } else if (message instanceof Ack ack) {
      return "ack term=%s index=%s voter=%s".formatted(term, ack.syncedIndex(), ack.voter())
          + (ack.nextIndex() > 0 ? " next=" + ack.nextIndex() : "");
    } else if (message instanceof Suspicion suspicion) {
      return "suspicion term=%s log=%s synced=%s eligible=%s"
          .formatted(
              term,
              logNames.get(suspicion.last().hash()),
              suspicion.syncedIndex(),
              suspicion.isEligible());
    }
    return message instanceof Vote vote
        ? (vote.candidateHost() == receiver ? "vote " : "vote-request ") + describeVote(vote)
        : message.toString();
  }

  private String describeVote(Vote vote) {
    return "term=%s log=%s cold=%s"
        .formatted(vote.term(), logNames.get(vote.last().hash()), vote.isCold());
  }

  private long getNumber(String name) {
    return getNumbers(name).sum();
  }

  private IntStream getNumbers(String name) {
    return Stream.ofNullable(arguments.get(name))
        .flatMap(text -> Arrays.stream(text.split(",", -1)))
        .mapToInt(Integer::parseInt);
  }
}
