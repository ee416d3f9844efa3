package dev.flotilla.host.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.limits.Tenant;
import dev.flotilla.pages.RemoteFile;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Sqlite;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScratchMemoryTest {
  private final Sqlite library = Sqlite.load();
  private final HeapPool heap = Limits.DEFAULT.newHeapPool();
  private final List<ScratchMemory> tasks = new ArrayList<>();

  @Test
  void copiesOfSchemasPastTheirAccountsShareAreRefusedAndAnothersIsMade() {
    RemoteFile source = withOperations(14);

    assertThatThrownBy(
            () -> {
              while (tasks.size() < 20) {
                long before = heap.total();
                assertThat((long) copy(source, 1).size()).isLessThan(heap.total() - before);
              }
            })
        .hasMessageContaining("memory for copies of schemas");

    assertThat(tasks).hasSizeGreaterThan(3);
    assertThat(copy(source, 2).size()).isGreaterThan(14_000_000);
    tasks.forEach(ScratchMemory::close);
    assertThat(heap.total()).isZero();
  }

  @Test
  void theLargestCopyFits() {
    assertThat(copy(withOperations(16), 1).size()).isGreaterThan(16_000_000);
  }

  private ByteString copy(RemoteFile source, long account) {
    tasks.add(new ScratchMemory(heap, Tenant.of(account)));
    return SchemaCopy.of(library, source, () -> false, tasks.getLast());
  }

  private RemoteFile withOperations(int megabytes) {
    RemoteFile file = new RemoteFile(0, (_, _) -> new byte[0]);
    ScratchMemory elsewhere = new ScratchMemory(Limits.DEFAULT.newHeapPool(), Tenant.of(1));
    try (Connection connection =
        library.open(new ScratchBounds("it", () -> false, elsewhere).of(file))) {
      connection.execute("CREATE TABLE libsql_operations(name, who, steps)");
      for (int i = 0; i < 20 * megabytes; i++) {
        connection.execute(
            "INSERT INTO libsql_operations VALUES (1, 2, printf('%.*c', 50000, 'x'))");
      }
    }
    return file;
  }
}
