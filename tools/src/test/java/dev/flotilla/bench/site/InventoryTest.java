package dev.flotilla.bench.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.bench.site.Inventory.Item;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InventoryTest {
  @Test
  void noDatabaseIsTakenTwiceAndARefusalTakesNone(@TempDir Path folder) throws SQLException {
    Path file = folder.resolve("inventory.db");
    try (Inventory inventory = new Inventory(file)) {
      inventory.add(IntStream.of(3, 0, 1).mapToObj(n -> new Item(n, "", "", "")).toList());
      inventory.add(List.of(new Item(2, "", "", "ams")));
      assertThat(inventory.take(2, false)).map(Item::number).containsExactlyInAnyOrder(0, 1);
      assertThatThrownBy(() -> inventory.take(2, false)).hasMessageContaining("bench fill");
    }
    try (Inventory inventory = new Inventory(file)) {
      assertThat(inventory.numbers().stream()).containsExactly(0, 1, 2, 3);
      assertThat(inventory.take(1, false)).map(Item::number).containsExactly(3);
      assertThat(inventory.take(1, true)).map(Item::awayAt).containsExactly("ams");
    }
  }
}
