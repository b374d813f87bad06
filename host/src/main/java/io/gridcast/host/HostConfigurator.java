package io.gridcast.host;

import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.RecoverySpec;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.provisioning.files.SocketDirectories;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.process.JvmProfile;
import io.gridcast.replica.process.ReplicaConfig;
import io.gridcast.replica.process.worker.WorkerPool;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.wormhole.config.WormholeConfig;
import io.gridcast.wormhole.tools.ConfigWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Generates the configuration of a host's wormhole and replicas from its bundle. */
final class HostConfigurator {
  /** Arguments: the hook's word count, the hook, and then the command that follows it. */
  private static final String REIMAGE_SCRIPT =
      "[[ ${GRIDCAST_WIPED:-} != 1 ]] || \"${@:2:$1}\" || exit; exec \"${@:$1+2}\"";

  private HostConfigurator() {}

  static Path getConfigFile(HostBundle bundle) {
    return bundle.getRunDirectory().resolve("wormhole.properties");
  }

  static Path getReplicaConfigDirectory(HostBundle bundle) {
    return bundle.getRunDirectory().resolve("config");
  }

  static WormholeConfig writeConfiguration(
      HostBundle bundle,
      LaunchOptions options,
      Isolation isolation,
      @Nullable Containment containment)
      throws IOException {
    Inventory inventory = bundle.inventory();
    Path replicaConfigs = writeReplicaConfigs(bundle);
    WormholeConfig config =
        new WormholeConfig(
            inventory.getCoreSettings(bundle.host()),
            bundle.getCellId(),
            ControlAddresses.resolveAddresses(inventory.getCellHosts(bundle.host().cell())),
            bundle.getKeyFile(),
            bundle.getWormholeDataDirectory(),
            bundle.getReplicasDirectory(),
            SocketDirectories.getShortPath(bundle.getRunDirectory()),
            Files.createDirectories(bundle.getLogDirectory()),
            bundle.getImageStore().directory(),
            bundle.image(),
            createReplicaCommand(bundle, options, isolation, containment, replicaConfigs));
    ConfigWriter.writeConfig(config, getConfigFile(bundle));
    return config;
  }

  private static Path writeReplicaConfigs(HostBundle bundle) throws IOException {
    Path directory = Files.createDirectories(getReplicaConfigDirectory(bundle));
    for (Placement.Shard shard : bundle.getShards()) {
      new ReplicaConfig(
              bundle.getGroupDescriptor(shard.groups().get(0)),
              bundle.getPlacement(),
              bundle.inventory().getHedgeDelayNanos(),
              ReplicaSettings.DEFAULT_CHECKPOINT_INTERVAL_MICROS,
              bundle.inventory().recovery().getGroupLimits())
          .write(directory.resolve(ReplicaConfig.getFileName(shard.id())));
    }
    FileTrees.makeReadable(directory);
    return directory;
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
    List<String> command = new ArrayList<>(isolation.getChildPrefix());
    if (!recovery.reimageCommand().isEmpty()) {
      // A hook that outlived its wormhole would destroy the guest of the slot's next member.
      List<String> hook = new ArrayList<>(ChildProcesses.getParentDeathSessionPrefix());
      hook.addAll(recovery.reimageCommand());
      String wordCount = Integer.toString(hook.size());
      command.addAll(List.of("bash", "-c", REIMAGE_SCRIPT, "reimage", wordCount));
      command.addAll(hook);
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
        JavaCommands.createReplicaCommand(options, getSizingFlags(bundle), replicaConfigs));
    command.addAll(listSharedFlushOptions(bundle, options));
    return command;
  }

  private static List<String> listSharedFlushOptions(HostBundle bundle, LaunchOptions options)
      throws IOException {
    Path directory = FileTrees.createPrivateDirectory(bundle.getReplicasDirectory());
    Optional<String> failure =
        bundle.inventory().recovery().replicaWrapper().isEmpty()
            ? SharedFlushProbe.findFailure(directory)
            : Optional.of("replica_wrapper may put a cache between a replica and the device");
    if (failure.isPresent()) {
      options.log().accept("each replica syncs for itself, which costs more CPU: " + failure.get());
      return List.of();
    }
    return List.of("--flushed-device", Long.toString(FileSystemDisk.getDeviceNumber(directory)));
  }

  private static List<String> getSizingFlags(HostBundle bundle) {
    Inventory inventory = bundle.inventory();
    ResourceLimits limits = ResourceLimits.compute(bundle);
    List<String> flags =
        new ArrayList<>(
            JvmProfile.getSizingFlags(
                limits.groupCount() * inventory.substationCount() / inventory.groupCount()));

    flags.add("-Xmx" + limits.getReplicaHeapMib() + "m");
    flags.add("-D" + WorkerPool.HEAP_MIB_PROPERTY + "=" + limits.getWorkerHeapMib());
    return flags;
  }
}
