package dev.flotilla.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InventoryTest {
  @Test
  void noDatabaseIsTakenTwiceAndARefusalTakesNone(@TempDir Path folder) throws SQLException {
    Path file = folder.resolve("inventory.db");
    try (Inventory inventory = new Inventory(file)) {
      inventory.add(IntStream.of(3, 0, 1).mapToObj(n -> new Inventory.Item(n, "", "")).toList());
      assertThat(inventory.take(2)).map(Inventory.Item::number).containsExactlyInAnyOrder(0, 1);
      assertThatThrownBy(() -> inventory.take(2)).hasMessageContaining("bench fill");
    }
    try (Inventory inventory = new Inventory(file)) {
      assertThat(inventory.numbers().stream()).containsExactly(0, 1, 3);
      assertThat(inventory.take(1)).map(Inventory.Item::number).containsExactly(3);
    }
  }
}
