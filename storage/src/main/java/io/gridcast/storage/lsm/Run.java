package io.gridcast.storage.lsm;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.table.SortedRun;
import io.gridcast.storage.table.TableInfo;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A manifest's entry for tables with ascending, disjoint key ranges. While a merge builds the run,
 * {@code tables} hold the keys below {@code mergeKey}, and {@code inputs} hold the others.
 *
 * @param inputs the remaining tables of each merged run, newest run first; none is empty
 */
public record Run(List<TableInfo> tables, byte[] mergeKey, List<List<TableInfo>> inputs)
    implements Encodable {
  static final byte[] MIN_KEY = {};

  static Run createComplete(List<TableInfo> tables) {
    return new Run(tables, MIN_KEY, List.of());
  }

  static Run createMerge(List<Run> completeRuns) {
    return new Run(List.of(), MIN_KEY, completeRuns.stream().map(Run::tables).toList());
  }

  static Run readFrom(Decoder decoder) {
    Run run =
        new Run(
            readTables(decoder),
            decoder.getBytes(StateStore.MAX_KEY_BYTES),
            decoder.getList(Manifest.MAX_FILE_COUNT, Run::readTables));
    if (run.isEmpty() || run.inputs.stream().anyMatch(List::isEmpty)) {
      throw new MalformedDataException("a run or an input of its merge has no table");
    }
    return run;
  }

  static List<TableInfo> readTables(Decoder decoder) {
    return decoder.getList(Manifest.MAX_FILE_COUNT, TableInfo::readFrom);
  }

  boolean isMerging() {
    return !inputs.isEmpty();
  }

  boolean isEmpty() {
    return tables.isEmpty() && inputs.isEmpty();
  }

  Stream<TableInfo> streamAllTables() {
    return Stream.concat(tables.stream(), inputs.stream().flatMap(List::stream));
  }

  long sumTables(ToLongFunction<TableInfo> measure) {
    return streamAllTables().mapToLong(measure).sum();
  }

  /**
   * Returns the run after a step that ended before {@code nextKey}, or at the end if it is null.
   */
  Run advanceMerge(List<TableInfo> outputs, byte @Nullable [] nextKey) {
    List<TableInfo> merged = Stream.concat(tables.stream(), outputs.stream()).toList();
    if (nextKey == null) {
      return createComplete(merged);
    }
    Predicate<TableInfo> isConsumed = table -> Arrays.compareUnsigned(table.lastKey(), nextKey) < 0;
    return new Run(
        merged,
        nextKey,
        inputs.stream()
            .map(input -> input.stream().dropWhile(isConsumed).toList())
            .filter(input -> !input.isEmpty())
            .toList());
  }

  List<SortedRun> openInputs(FileCatalog catalog) {
    return inputs.stream().map(input -> SortedRun.openRun(catalog, input, mergeKey)).toList();
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putList(tables).putBytes(mergeKey).putInt(inputs.size());
    inputs.forEach(encoder::putList);
  }
}
