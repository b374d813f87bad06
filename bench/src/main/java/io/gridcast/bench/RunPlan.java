package io.gridcast.bench;

import io.gridcast.base.Digest;
import io.gridcast.bench.result.Json;
import io.gridcast.bench.workload.Workload;
import io.gridcast.bench.workload.WorkloadReader;
import io.gridcast.bench.workload.WorkloadReader.Overrides;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What every role of a run on several machines must agree on. It lies in the deployment directory.
 *
 * @param workloadDigest of the workload file, so that a role with another file refuses to start
 * @param generators each load generator's address; generator k drives the groups g with {@code g %
 *     count == k}
 * @param generatorPort the port of generator 0; each further generator uses the next lower port
 */
record RunPlan(
    int version,
    String workloadDigest,
    Overrides overrides,
    boolean hasWormholeMachines,
    List<String> generators,
    int generatorPort) {
  private static final String FILE_NAME = "bench.json";

  static String digestFile(Path workloadFile) throws IOException {
    return Digest.compute(Files.readAllBytes(workloadFile)).toString();
  }

  static RunPlan read(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new BenchException(
          directory + " has no " + FILE_NAME + "; `gridcast bench init` creates it");
    }
    RunPlan plan = Json.MAPPER.readValue(file.toFile(), RunPlan.class);
    Json.checkVersion(file, plan.version);
    return plan;
  }

  void write(Path directory) throws IOException {
    Json.MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValue(directory.resolve(FILE_NAME).toFile(), this);
  }

  Workload readWorkload(Path workloadFile) throws IOException {
    if (!digestFile(workloadFile).equals(workloadDigest)) {
      throw new BenchException(
          workloadFile + " differs from the file given to `gridcast bench init`");
    }
    return WorkloadReader.read(workloadFile, overrides);
  }

  int findGenerator(int group) {
    return group % generators.size();
  }

  InetSocketAddress resolveGenerator(int generator) {
    return new InetSocketAddress(generators.get(generator), generatorPort - generator);
  }
}
