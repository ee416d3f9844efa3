package dev.flotilla.cli.accounts;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.auth.Tokens;
import dev.flotilla.cli.remote.DirOption;
import dev.flotilla.cli.terminal.Prompt;
import dev.flotilla.cli.terminal.Table;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import dev.flotilla.storage.FileChecks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * Changes the keys in a fleet's folder. It takes three steps, because every edge must accept a key
 * before any signs with it.
 */
@Command(
    name = "key",
    description = {
      "Rotate the keys that sign tokens: add one, promote it, and later retire the old one.",
      "After each step, give the edges their fleet file and restart them one at a time."
    })
final class KeyCommand {
  private static final String ROLL_OUT =
      "Give each edge its fleet file, and restart them one at a time.";

  @Command(name = "list", description = "List the keys.")
  void list(@Mixin DirOption dir) throws IOException {
    List<String> keys = keysIn(dir);
    Table table = new Table().row("KEY", "USE");
    for (String key : keys) {
      table.row(Tokens.keyId(key), key.equals(keys.getFirst()) ? "signs" : "is accepted");
    }
    System.out.println(table);
  }

  @Command(name = "add", description = "Add a key that edges accept, but do not yet sign with.")
  void add(@Mixin DirOption dir) throws IOException {
    List<String> keys = keysIn(dir);
    keys.addAll(FleetFile.Secrets.generate().tokens());
    save(dir, keys);
    System.out.printf(
        "Added the key %s. %s%nThen: flotilla token key promote %1$s%3$s%n",
        Tokens.keyId(keys.getLast()), ROLL_OUT, dir.asArguments());
  }

  @Command(name = "promote", description = "Sign new tokens with a key that every edge accepts.")
  void promote(
      @Parameters(paramLabel = "KEY", description = "The key's id.") String id,
      @Mixin DirOption dir)
      throws IOException {
    List<String> keys = keysIn(dir);
    keys.addFirst(keys.remove(positionOf(id, keys)));
    save(dir, keys);
    System.out.printf("The key %s signs, and earlier tokens still work. %s%n", id, ROLL_OUT);
  }

  @Command(name = "retire", description = "Drop a key, and with it every token that it signed.")
  void retire(
      @Parameters(paramLabel = "KEY", description = "The key's id.") String id,
      @Mixin Prompt prompt,
      @Mixin DirOption dir)
      throws IOException {
    List<String> keys = keysIn(dir);
    int position = positionOf(id, keys);
    checkArgument(position > 0, "the key %s signs new tokens; promote another first", id);
    prompt.confirm("Every token that the key " + id + " signed will stop working.", id);
    keys.remove(position);
    save(dir, keys);
    System.out.printf("Retired the key %s. %s%n", id, ROLL_OUT);
  }

  private static int positionOf(String id, List<String> keys) {
    int position = keys.stream().map(Tokens::keyId).toList().indexOf(id);
    checkArgument(position >= 0, "there is no key %s; `flotilla token key list` shows them", id);
    return position;
  }

  private static List<String> keysIn(DirOption dir) throws IOException {
    return new ArrayList<>(FleetFile.read(dir.path().resolve(FleetFile.NAME)).secrets().tokens());
  }

  /** Also in each node's copy, where {@code fleet init} has made them. */
  private static void save(DirOption dir, List<String> keys) throws IOException {
    Path file = dir.path().resolve(FleetFile.NAME);
    FleetFile before = FleetFile.read(file);
    FleetFile.Secrets secrets = before.secrets();
    FleetFile after =
        before.with("secrets", new FleetFile.Secrets(before.adminToken(), secrets.node(), keys));
    for (NodeEntry node : after.nodes()) {
      Path copy = dir.path().resolve("nodes").resolve(node.name()).resolve(FleetFile.NAME);
      if (FileChecks.exists(copy)) {
        after.copyFor(node).write(copy);
      }
    }
    after.write(file); // Last, so that a step that is cut short can be repeated.
  }
}
