package dev.flotilla.cli.accounts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Tokens;
import dev.flotilla.cli.Main;
import dev.flotilla.cli.fleet.FleetFolder;
import dev.flotilla.cli.local.LocalLayout;
import dev.flotilla.fleet.Role;
import dev.flotilla.node.FleetFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyCommandTest {
  @Test
  void retireThatFailsPartWayCanBeRepeated(@TempDir Path dir) throws IOException {
    FleetFile fleet = FleetFile.generate(LocalLayout.DEFAULT.nodes());
    new FleetFolder(dir).write(fleet);
    assertThat(Main.commandLine().execute("token", "key", "add", "--dir", dir.toString())).isZero();
    List<String> keys = FleetFile.read(dir.resolve(FleetFile.NAME)).secrets().tokens();
    String[] retire = {
      "token", "key", "retire", Tokens.keyId(keys.getLast()), "--yes", "--dir", dir.toString()
    };
    String edge = fleet.topology().with(Role.EDGE).getLast().name();
    Path copy = dir.resolve("nodes").resolve(edge).resolve(FleetFile.NAME);
    Path aside = Files.move(copy, dir.resolve("aside"));
    Files.createDirectory(copy);

    assertThat(Main.commandLine().execute(retire)).isNotZero();
    Files.delete(copy);
    Files.move(aside, copy);

    assertThat(Main.commandLine().execute(retire)).isZero();
    assertThat(FleetFile.read(copy).secrets().tokens()).containsExactly(keys.getFirst());
  }
}
