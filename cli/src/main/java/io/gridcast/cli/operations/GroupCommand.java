package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.provisioning.files.DirectoryLock;
import io.gridcast.provisioning.growth.GroupAdder;
import io.gridcast.provisioning.growth.GroupMover;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Adds and moves groups. */
@Command(
    name = "group",
    description = "Add groups to a running deployment, or move one to another shard.",
    subcommands = {GroupCommand.Add.class, GroupCommand.Move.class})
public final class GroupCommand {
  @Command(
      name = "add",
      description =
          "Add empty groups, each to its cell's smallest shard. Needs the ordinary network.")
  static final class Add extends OperatorCommand {
    @Mixin private DeploymentOption directory = new DeploymentOption();

    @Option(names = "--count", paramLabel = "N", description = "The number of groups. Default: 1.")
    private int count = 1;

    @Option(
        names = "--cell",
        paramLabel = "C",
        description = "Their cell. Default: the one with the fewest groups.")
    private @Nullable Integer cell;

    @Override
    public Integer call() throws IOException, InterruptedException {
      DirectoryLock lock = directory.lockDeployment(this::printNote);
      try (lock) {
        for (GroupAssignment added :
            GroupAdder.addGroups(directory.openDeployment(), count, cell)) {
          printLine("added group=" + added.group() + " shard=" + added.targetShard());
        }
      }
      return 0;
    }
  }

  @Command(
      name = "move",
      description =
          "Move a group to another shard of its cell. Needs the ordinary network. Repeat it after an interruption.")
  static final class Move extends OperatorCommand {
    @Mixin private DeploymentOption directory = new DeploymentOption();

    @Option(names = "--group", required = true, paramLabel = "G", description = "The group.")
    private int group;

    @Option(names = "--shard", required = true, paramLabel = "S", description = "Its new shard.")
    private int shard;

    @Option(
        names = "--accept-data-loss",
        description = "Start the group empty if a truncation has left no shard with its data.")
    private boolean dataLossAccepted;

    @Option(names = "--child", hidden = true)
    private boolean isChild;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (!isChild) {
        return MoveProcess.runChild(
            List.of(
                "group",
                "move",
                "--child",
                "--dir=" + directory.openDeployment().getDirectory(),
                "--group=" + group,
                "--accept-data-loss=" + dataLossAccepted,
                "--shard=" + shard));
      }
      MoveProcess.exitWithParent();
      DirectoryLock lock = directory.lockDeployment(this::printNote);
      try (lock) {
        GroupMover.moveGroup(
            directory.openDeployment(), group, shard, dataLossAccepted, this::printNote);
      }
      printLine("group=" + group + " is in shard=" + shard);
      return 0;
    }
  }
}
