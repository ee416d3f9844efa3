package dev.flotilla.cli.accounts;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.auth.Tokens;
import dev.flotilla.cli.fleet.AdminPod;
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
import java.util.Optional;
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
      AdminPod.current().isPresent()
          ? "It takes effect once `helm upgrade` has succeeded."
          : "Give each edge its fleet file, and restart them one at a time.";

  /** Changes the list of keys, of which the first signs. */
  private interface Change {
    void apply(List<String> keys) throws IOException;
  }

  @Command(name = "list", description = "List the keys.")
  void list(@Mixin DirOption dir) throws IOException, InterruptedException {
    Table table = new Table().row("KEY", "USE");
    change(
        dir,
        keys ->
            keys.forEach(key ->
                table.row(
                    Tokens.keyId(key), key.equals(keys.getFirst()) ? "signs" : "is accepted")));
    System.out.println(table);
  }

  @Command(name = "add", description = "Add a key that edges accept, but do not yet sign with.")
  void add(@Mixin DirOption dir) throws IOException, InterruptedException {
    String key = FleetFile.Secrets.generate().tokens().getFirst();
    change(dir, keys -> keys.add(key));
    System.out.printf(
        "Added the key %s. %s%nThen: flotilla token key promote %1$s%3$s%n",
        Tokens.keyId(key), ROLL_OUT, dir.asArguments());
  }

  @Command(name = "promote", description = "Sign new tokens with a key that every edge accepts.")
  void promote(
      @Parameters(paramLabel = "KEY", description = "The key's id.") String id,
      @Mixin DirOption dir)
      throws IOException, InterruptedException {
    change(dir, keys -> keys.addFirst(keys.remove(positionOf(id, keys))));
    System.out.printf("The key %s signs, and earlier tokens still work. %s%n", id, ROLL_OUT);
  }

  @Command(name = "retire", description = "Drop a key, and with it every token that it signed.")
  void retire(
      @Parameters(paramLabel = "KEY", description = "The key's id.") String id,
      @Mixin Prompt prompt,
      @Mixin DirOption dir)
      throws IOException, InterruptedException {
    change(
        dir,
        keys -> {
          int position = positionOf(id, keys);
          checkArgument(position > 0, "the key %s signs new tokens; promote another first", id);
          prompt.confirm("Every token that the key " + id + " signed will stop working.", id);
          keys.remove(position);
        });
    System.out.printf("Retired the key %s. %s%n", id, ROLL_OUT);
  }

  private static int positionOf(String id, List<String> keys) {
    int position = keys.stream().map(Tokens::keyId).toList().indexOf(id);
    checkArgument(position >= 0, "there is no key %s; `flotilla token key list` shows them", id);
    return position;
  }

  private static void change(DirOption dir, Change change)
      throws IOException, InterruptedException {
    Optional<AdminPod> pod = AdminPod.current();
    if (pod.isPresent()) {
      pod.get().edit(folder -> changeIn(folder, change));
    } else {
      changeIn(dir.path(), change);
    }
  }

  /** Also in each node's copy, where {@code fleet init} has made them. */
  private static void changeIn(Path folder, Change change) throws IOException {
    Path file = folder.resolve(FleetFile.NAME);
    FleetFile before = FleetFile.read(file);
    List<String> keys = new ArrayList<>(before.secrets().tokens());
    change.apply(keys);
    if (keys.equals(before.secrets().tokens())) {
      return;
    }
    FleetFile.Secrets secrets = before.secrets();
    FleetFile after =
        before.with("secrets", new FleetFile.Secrets(before.adminToken(), secrets.node(), keys));
    for (NodeEntry node : after.nodes()) {
      Path copy = folder.resolve("nodes").resolve(node.name()).resolve(FleetFile.NAME);
      if (FileChecks.exists(copy)) {
        after.copyFor(node).write(copy);
      }
    }
    after.write(file); // Last, so that a step that is cut short can be repeated.
  }
}
