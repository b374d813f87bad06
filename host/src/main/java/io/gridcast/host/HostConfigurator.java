package io.gridcast.host;

import io.gridcast.host.agent.AgentConfig;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.RecoveryPlan;
import io.gridcast.provisioning.config.RecoverySpec;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.process.HostFiles;
import io.gridcast.replica.process.JvmProfile;
import io.gridcast.replica.process.ReplicaConfig;
import io.gridcast.replica.process.worker.WorkerPool;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.tools.ConfigWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Generates the configuration of a host's wormhole and replicas from its bundle. */
final class HostConfigurator {
  /** Arguments: the hook's word count, the hook, and then the command that follows it. */
  private static final String REIMAGE_SCRIPT =
      "[[ ${GRIDCAST_WIPED:-} != 1 ]] || \"${@:2:$1}\" || exit; exec \"${@:$1+2}\"";

  private static final String CONNECT_SCRIPT_NAME = "connect.pl";

  // The agent keeps one command line, so what grows with the shards is in these files.
  static final String LIMITS_FILE_NAME = "sandbox.limits";
  private static final String SIZING_FILE_NAME = "jvm.options";

  private HostConfigurator() {}

  static Path getConfigFile(HostBundle bundle) {
    return bundle.getWormholeRunDirectory().resolve("wormhole.config");
  }

  static Path getReplicaConfigDirectory(HostBundle bundle) {
    return bundle.getRunDirectory().resolve("config");
  }

  static WormholeConfig writeWormholeConfig(HostBundle bundle) throws IOException {
    Inventory inventory = bundle.inventory();
    FileTrees.createPrivateDirectory(bundle.getRunDirectory());
    if (bundle.runsReplicas()) {
      FileTrees.createPrivateDirectory(bundle.getReplicasDirectory());
    }
    WormholeConfig config =
        new WormholeConfig(
            inventory.getCoreSettings(bundle.host()),
            bundle.getCellId(),
            ControlAddresses.resolveAddresses(inventory.getCellHosts(bundle.host().cell())),
            ActiveKeys.getFile(bundle),
            bundle.getWormholeDataDirectory(),
            bundle.getWatermarkDirectory(),
            bundle.getSocketPaths(),
            Files.createDirectories(bundle.getLogDirectory()),
            bundle.getImageStore().readImage(bundle.image()),
            RecoveryPlan.computeUsableRate(inventory.recovery().getLinkBytesPerSecond()));
    ConfigWriter.writeConfig(config, getConfigFile(bundle));
    return config;
  }

  /** Writes the replicas' configuration, and installs their sandbox. */
  static AgentConfig configureAgent(
      HostBundle bundle,
      LaunchOptions options,
      Isolation isolation,
      @Nullable Containment containment)
      throws IOException {
    FileTrees.createPrivateDirectory(bundle.getRunDirectory());
    FileTrees.createPrivateDirectory(bundle.getReplicasDirectory());
    Path replicaConfigs = writeReplicaConfigs(bundle);
    return new AgentConfig(
        bundle.getCellId(),
        bundle.getSlot(),
        bundle.getShardIds(),
        bundle.getSocketPaths(),
        bundle.getReplicasDirectory(),
        Files.createDirectories(bundle.getLogDirectory()),
        bundle.getImageStore().directory(),
        createReplicaCommand(bundle, options, isolation, containment, replicaConfigs));
  }

  /** Writes all that follows the placement. A replica may be reading each file. */
  static Path writeReplicaConfigs(HostBundle bundle) throws IOException {
    Path directory = Files.createDirectories(getReplicaConfigDirectory(bundle));
    Placement placement = bundle.findPlacement().orElseThrow();
    Path temporary = directory.resolve("config.tmp");
    publishFile(Files.write(temporary, getSizingFlags(bundle)), SIZING_FILE_NAME);
    publishFile(
        Files.writeString(temporary, ResourceLimits.compute(bundle).formatSandboxLimits()),
        LIMITS_FILE_NAME);
    for (Placement.Shard shard : bundle.getShards()) {
      new ReplicaConfig(
              bundle.getShardDescriptor(shard),
              placement,
              bundle.inventory().getHedgeDelayNanos(),
              ReplicaSettings.DEFAULT_CHECKPOINT_INTERVAL_MICROS,
              bundle.inventory().recovery().getGroupLimits())
          .write(temporary);
      publishFile(temporary, ReplicaConfig.getFileName(shard.id()));
    }
    publishFile(Files.write(temporary, placement.encode()), HostFiles.PLACEMENT_FILE_NAME);
    FileTrees.makeReadable(directory);
    return directory;
  }

  private static void publishFile(Path temporary, String name) throws IOException {
    FileTrees.makeReadable(temporary);
    Files.move(temporary, temporary.resolveSibling(name), StandardCopyOption.ATOMIC_MOVE);
  }

  private static List<String> createReplicaCommand(
      HostBundle bundle,
      LaunchOptions options,
      Isolation isolation,
      @Nullable Containment containment,
      Path replicaConfigs)
      throws IOException {
    RecoverySpec recovery = bundle.inventory().recovery();
    bundle.checkHooks();
    List<String> command = ChildProcesses.createChildPrefix();
    if (!recovery.reimageCommand().isEmpty()) {
      // A hook that outlived its agent would destroy the guest of the slot's next member.
      List<String> hook = new ArrayList<>(ChildProcesses.getParentDeathSessionPrefix());
      hook.addAll(recovery.reimageCommand());
      String wordCount = Integer.toString(hook.size());
      command.addAll(List.of("bash", "-c", REIMAGE_SCRIPT, "reimage", wordCount));
      command.addAll(hook);
    }
    if (!bundle.runsWormhole()) {
      Isolation.installScript(bundle.getRunDirectory(), CONNECT_SCRIPT_NAME);
      Path script = bundle.getRunDirectory().resolve(CONNECT_SCRIPT_NAME);
      command.addAll(List.of("perl", script.toString(), "{socket}"));
    }
    if (recovery.replicaWrapper().isEmpty()) {
      List<String> readOnlyPaths = new ArrayList<>();
      readOnlyPaths.add(JavaCommands.JAVA_HOME.toString());
      readOnlyPaths.add("{image}");
      readOnlyPaths.add("{image}" + ImageCaches.CACHE_SUFFIX);
      readOnlyPaths.add(replicaConfigs.toString());
      options.extraClassPath().forEach(path -> readOnlyPaths.add(path.toString()));
      command.addAll(isolation.installSandbox(bundle, readOnlyPaths, containment));
    } else {
      command.addAll(recovery.replicaWrapper());
    }
    command.addAll(
        JavaCommands.createReplicaCommand(
            options, List.of("@" + replicaConfigs.resolve(SIZING_FILE_NAME)), replicaConfigs));
    return command;
  }

  /** Returns the mean number of substations in a shard of the host's largest size. */
  static int countShardSubstations(HostBundle bundle) {
    Inventory inventory = bundle.inventory();
    return ResourceLimits.compute(bundle).groupCount()
        * inventory.substationCount()
        / inventory.groupCount();
  }

  private static List<String> getSizingFlags(HostBundle bundle) {
    ResourceLimits limits = ResourceLimits.compute(bundle);
    List<String> flags = new ArrayList<>(JvmProfile.getSizingFlags(countShardSubstations(bundle)));
    flags.add("-Xmx" + limits.getReplicaHeapMib() + "m");
    flags.addAll(JvmProfile.getReferenceFlags(limits.getReplicaHeapMib()));
    flags.add("-D" + WorkerPool.HEAP_MIB_PROPERTY + "=" + limits.getWorkerHeapMib());
    return flags;
  }
}
