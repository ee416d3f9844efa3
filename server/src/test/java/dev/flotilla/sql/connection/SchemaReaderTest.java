package dev.flotilla.sql.connection;

import static dev.flotilla.sql.connection.Backing.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.schema.Schema;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaReaderTest extends SessionFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 8, 12, 255})
  void theEndOfALongDefinitionIsReadWhateverBytesPagesReserve(int reserved) {
    connect("PRAGMA user_version = 1");
    ByteBuffer blank = ByteBuffer.wrap(database.pages().getFirst().clone());
    blank.put(20, (byte) reserved).putChar(105, (char) (PAGE_BYTES - reserved));

    for (int length = 3_700; length < 13_000; length += 97) {
      database.load(blank.array());
      connect("CREATE TABLE t (a DEFAULT '" + "x".repeat(length) + "' COLLATE NOCASE)");

      Schema schema = read();
      assertThat(schema.isPlain()).as("%s characters", length).isTrue();
      assertThat(schema.mayIgnoreCase()).as("%s characters", length).isTrue();
    }
  }

  private Schema read() {
    Backing backing = database.newBacking();
    backing.beginRead();
    try {
      return SchemaReader.read(backing);
    } finally {
      backing.endRead();
    }
  }
}
