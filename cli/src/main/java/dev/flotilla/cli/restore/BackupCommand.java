package dev.flotilla.cli.restore;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Verifier;
import dev.flotilla.backup.restore.DatabaseRestore;
import dev.flotilla.backup.restore.DatabaseSearch;
import dev.flotilla.backup.restore.Present;
import dev.flotilla.cli.data.ExportCommand;
import dev.flotilla.cli.data.ImportCommand;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Sizes;
import dev.flotilla.cli.terminal.Table;
import dev.flotilla.cli.terminal.Wording;
import dev.flotilla.node.FleetFile;
import dev.flotilla.wire.catalog.Group;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = {
      "Check the fleet's backup, or bring a database back from it.",
      "These read the backup from this machine, with the settings in DIR/fleet.json."
    },
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla backup verify",
      "  flotilla backup restore shop shop-again --org acme --at 2027-01-06T09:30:00Z",
      "  flotilla backup export shop shop.db --org acme"
    })
public final class BackupCommand {
  private static final int FAULTY = 3;

  /** The database to bring back. */
  static final class Wanted {
    @Parameters(
        index = "0",
        paramLabel = "NAME",
        description = "The database, which may have been deleted.")
    private String name = "";

    @Option(
        names = "--at",
        paramLabel = "TIME",
        description = "As it was then, in RFC 3339 (default: its last state).")
    private @Nullable String at;

    @Option(
        names = "--from-org-id",
        paramLabel = "ID",
        description =
            "The organization that owned it, if that is not the one that --org names now.")
    private @Nullable Long account;

    @Option(
        names = "--accept-older",
        description = "Take the state at which the backup ends, if the fleet or the shard is down.")
    private boolean acceptOlder;

    DatabaseRestore.Restored writeTo(Path file, Target target) throws IOException {
      FleetFile fleet = fleetOf(target);
      Backup backup = fleet.requireBackup().open(fleet.id());
      var wanted =
          new DatabaseSearch.Wanted(
              target.slug(),
              Optional.ofNullable(account),
              name,
              Optional.ofNullable(at).map(Wanted::time));
      if (acceptOlder) {
        backup = backup.searchingWhatAnswers();
      }
      Present present =
          ConfirmedEnds.present(backup, target, fleet.adminToken(), acceptOlder || at != null);
      return new DatabaseSearch(backup, present).toFile(wanted, file);
    }

    private static Instant time(String text) {
      try {
        return Instant.parse(text);
      } catch (DateTimeParseException e) {
        throw new IllegalArgumentException("--at must be a time such as 2027-01-06T09:30:00Z", e);
      }
    }
  }

  @Command(
      name = "restore",
      description = {
        "Create a new database from the backup of another.",
        "It needs room for the other's shard in the temporary folder."
      })
  void restore(
      @Mixin Wanted wanted,
      @Parameters(index = "1", paramLabel = "NEW", description = "The new database.") String name,
      @Option(
              names = "--group",
              paramLabel = "GROUP",
              description = "Its group (default: the other's if that was pinned, or else default).")
          @Nullable String group,
      @Mixin Target target)
      throws IOException {
    Path file = Files.createTempFile("flotilla-restore", ".db");
    file.toFile().deleteOnExit();
    DatabaseRestore.Restored restored = wanted.writeTo(file, target);
    System.err.println(describe(restored));
    new ImportCommand(target, name, group == null ? pinnedGroup(restored, target) : group)
        .importFrom(file);
  }

  @Command(
      name = "export",
      description = {
        "Save a database from the backup as a SQLite file.",
        "With --at or --accept-older, the fleet need not be up.",
        "It needs room for the database's shard beside the file."
      })
  void export(
      @Mixin Wanted wanted,
      @Parameters(index = "1", paramLabel = "FILE", description = "The file.") Path file,
      @Option(names = "--overwrite", description = "Replace FILE if it exists.") boolean overwrite,
      @Mixin Target target)
      throws IOException {
    ExportCommand.checkDestination(file, overwrite);
    Path partial =
        Files.createTempFile(file.toAbsolutePath().getParent(), ".flotilla-export", null);
    partial.toFile().deleteOnExit();
    DatabaseRestore.Restored restored = wanted.writeTo(partial, target);
    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    target.print(
        ManagementClient.object()
            .put("id", restored.id())
            .put("last_commit", restored.lastCommit().toString())
            .put("bytes", restored.bytes()),
        describe(restored) + "\nExported it to " + file + ".");
  }

  @Command(
      name = "verify",
      description = {
        "Read every object of the backup, and check its checksum and its place.",
        "The exit status is 3 if any is damaged or missing."
      })
  int verify(@Mixin Target target) throws IOException {
    FleetFile fleet = fleetOf(target);
    List<Verifier.Report> reports = Verifier.verify(fleet.requireBackup().open(fleet.id()));
    Table table = new Table().row("LOG", "FROM", "LAST CHANGE", "OBJECTS", "SIZE");
    ArrayNode logs = ManagementClient.object().arrayNode();
    StringBuilder notes = new StringBuilder();
    for (Verifier.Report it : reports) {
      table.row(
          it.log(),
          requireNonNullElse(it.from(), "-"),
          requireNonNullElse(it.lastChange(), "-"),
          it.objects(),
          Sizes.format(it.bytes()));
      logs.addObject()
          .put("log", it.log())
          .put("from", it.from())
          .put("last_change", it.lastChange())
          .put("objects", it.objects())
          .put("bytes", it.bytes())
          .putPOJO("gaps", it.gaps())
          .putPOJO("faults", it.faults());
      it.gaps().forEach(gap -> notes.append("%s has no history %s.%n".formatted(it.log(), gap)));
      it.faults().forEach(fault -> notes.append("FAULT in %s: %s.%n".formatted(it.log(), fault)));
    }
    boolean sound = reports.stream().allMatch(it -> it.faults().isEmpty());
    target.print(
        ManagementClient.object().put("sound", sound).set("logs", logs),
        table + "\n\n" + notes + (sound ? "The backup is sound." : "The backup has faults."));
    return sound ? 0 : FAULTY;
  }

  /**
   * A region's restore may have pinned the group elsewhere since. Or it may have been deleted, and
   * its name given to one in another place.
   */
  private static @Nullable String pinnedGroup(DatabaseRestore.Restored restored, Target target)
      throws IOException {
    Group old = restored.pinnedGroup().orElse(null);
    if (old == null) {
      return null;
    }
    checkArgument(
        target
            .account()
            .at("groups")
            .get()
            .path("groups")
            .valueStream()
            .anyMatch(it ->
                it.path("name").asText().equals(old.getName())
                    && (it.path("uuid").asText().equals(old.getId())
                        || it.path("primary").asText().equals(old.getLocation()))),
        "the database was pinned to %s by the group %s, which is gone; name a group with --group",
        old.getLocation(),
        old.getName());
    return old.getName();
  }

  private static FleetFile fleetOf(Target target) throws IOException {
    return FleetFile.read(target.dir().resolve(FleetFile.NAME));
  }

  private static String describe(DatabaseRestore.Restored restored) {
    return "Found database %s (%s), last written at %s."
        .formatted(restored.id(), Sizes.format(restored.bytes()), restored.lastCommit());
  }
}
