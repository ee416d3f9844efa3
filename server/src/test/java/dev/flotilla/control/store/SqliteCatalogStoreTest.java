package dev.flotilla.control.store;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

class SqliteCatalogStoreTest extends JdbcCatalogStoreContract {
  @TempDir private Path folder;

  @Override
  String url() {
    return "jdbc:sqlite:" + folder.resolve("catalog.db");
  }
}
