package dev.flotilla.cli.fleet;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.backup.restore.Salvage;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.restore.ShardRestores;
import dev.flotilla.cli.terminal.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "shard", description = "Repair a shard by hand.")
public final class ShardCommand {
  private static final String RISK = "Writes that only its absent members hold are lost.";
  static final String RESTORE_RISK =
      "Writes that the backup lacks are lost, and so are the databases that were created since.";
  static final String ACCEPT_OLDER =
      "Take what the backup has, though it ends early or has damaged objects.";

  @Command(
      name = "override",
      description = {
        "Let a shard that cannot prove its safety go on with the members that are up.",
        "Use it only if the absent members will never return. It needs a sequencer.",
        RISK
      })
  void override(
      @Parameters(
              paramLabel = "SHARD",
              arity = "1..*",
              description = "Their numbers, from `flotilla status`.")
          List<Integer> shards,
      @Option(names = "--accept-data-loss", description = "Accept that risk.") boolean accepted,
      @Option(
              names = "--discard-backup",
              description = "Give up what only the backup has. With no copy, found it empty.")
          boolean discardBackup,
      @Mixin Target target)
      throws IOException, InterruptedException {
    checkArgument(accepted, "this can lose data. %s Pass --accept-data-loss to go ahead.", RISK);
    ShardRestores restores =
        new ShardRestores(target.admin(), target.dir(), /* acceptOlder= */ false);
    boolean hasRestored = false;
    for (int shard : shards) {
      JsonNode answer =
          target
              .admin()
              .at("shards", Integer.toString(shard), "override")
              .post(
                  ManagementClient.object()
                      .put("accept_data_loss", true)
                      .put("discard_backup", discardBackup));
      target.print(
          answer, "Shard " + shard + " has a leader. `flotilla status` names what it has lost.");
      if (answer.path("restored").asBoolean()) {
        restores.onRestored(shard, answer);
        hasRestored = true;
      }
    }
    if (hasRestored) {
      var _ = restores.recoverDeleted();
    }
  }

  @Command(
      name = "restore",
      description = {
        "Bring shards back from the backup, once all of their disks are lost.",
        "Their members must be up, with empty folders.",
        RESTORE_RISK
      })
  void restore(
      @Parameters(
              paramLabel = "SHARD",
              arity = "0..*",
              description = "Their numbers (default: all that have no copy).")
          @Nullable List<Integer> shards,
      @Option(names = "--accept-data-loss", description = "Accept that risk.") boolean accepted,
      @Option(names = "--accept-older", description = ACCEPT_OLDER) boolean acceptOlder,
      @Mixin Target target)
      throws IOException, InterruptedException {
    checkArgument(
        accepted, "this can lose data. %s Pass --accept-data-loss to go ahead.", RESTORE_RISK);
    ShardRestores restores = new ShardRestores(target.admin(), target.dir(), acceptOlder);
    Collection<JsonNode> answers =
        shards == null ? restores.restoreAll() : restores.restore(shards);
    target.print(
        ManagementClient.object()
            .putPOJO("shards", answers)
            .putPOJO("recovered", restores.recoverDeleted()),
        "Restored " + answers.size() + " shards. `flotilla status` names what they have lost.");
  }

  @Command(
      name = "salvage",
      description = {
        "Write each database of a copy that a node has set aside as a SQLite file.",
        "It needs no running fleet."
      })
  void salvage(
      @Parameters(paramLabel = "COPY", description = "A file from a node's folder `set-aside`.")
          Path copy,
      @Parameters(paramLabel = "FOLDER", description = "A new or empty folder for the files.")
          Path folder)
      throws IOException {
    Table table = new Table().row("LAST WRITE", "ORGANIZATION ID", "NAME", "FILE");
    for (Salvage.Salvaged it : Salvage.toFolder(copy, folder)) {
      table.row(it.lastWrite(), it.account(), it.name(), it.file());
    }
    System.out.println(table);
  }
}
