package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import com.google.common.io.Resources;
import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.FairPool;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.sql.resource.Scratch;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.hrana.StreamRequest;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Grant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** Streams on one database, with a clock that moves only when it is told to. */
public abstract class SessionFixture {
  public static final long REQUEST_NANOS = 30_000_000_000L;

  /** The numbers from 1 to {@code %d}, as the table {@code n(i)}. */
  public static final String NUMBERS =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) ";

  @TempDir public Path tempDir;
  public MemoryDatabase database = new MemoryDatabase();
  public Limits limits = Limits.DEFAULT;
  public long nowNanos;
  public long nanosPerClockReading;
  public Runnable onClockReading = () -> {};

  private final List<Client> clients = new ArrayList<>();
  public Sessions sessions;
  public Scratch scratch;

  public Client connect() {
    if (sessions == null) {
      scratch = scratch == null ? Scratch.in(tempDir) : scratch;
      sessions =
          new Sessions(
              Suppliers.ofInstance(Sqlite.load()),
              limits,
              () -> {
                onClockReading.run();
                return nowNanos += nanosPerClockReading;
              },
              tempDir,
              scratch,
              192 << 20,
              new FairPool(2 * limits.queryMemoryBytes()),
              limits.newHeapPool());
    }
    clients.add(new Client());
    return clients.getLast();
  }

  /** Connects, and runs a script whose commits are then forgotten. */
  public Client connect(String script) {
    Client client = connect();
    assertThat(client.send(Requests.sequence(script)).getError().getMessage()).isEmpty();
    database.commits.clear();
    return client;
  }

  /** Loads one of the files in {@code stored/}, and connects. */
  public Client open(String name) throws IOException {
    database.load(stored(name));
    return connect();
  }

  public static byte[] stored(String name) throws IOException {
    return Resources.toByteArray(Resources.getResource("stored/" + name));
  }

  /** Call it before the first stream connects. */
  public void limitTransactionsTo(int bytes) {
    setLimit("transactionBytes", bytes);
  }

  public void setLimit(String name, int bytes) {
    ObjectMapper json = new ObjectMapper();
    limits = json.convertValue(json.<ObjectNode>valueToTree(limits).put(name, bytes), Limits.class);
  }

  @AfterEach
  void closingReleasesEverything() {
    for (Client client : clients) {
      client.session.close();
      assertThat(client.session.memoryBytes()).isEqualTo(1024);
    }
    if (sessions != null) {
      sessions.closeIdle();
      assertThat(sessions.idleBytes()).isZero();
    }
    if (scratch != null) {
      assertThat(scratch.heldBytes()).isZero();
    }
    assertThat(database.isIdle()).isTrue();
    assertThat(tempDir).isEmptyDirectory();
  }

  public final class Client {
    public final Backing backing = database.newBacking();
    public final Session session = sessions.open(backing);
    public boolean readOnly;
    public Grant grant = Grant.getDefaultInstance();

    public Run start(StreamRequest... requests) {
      return new Run(
          session,
          grant.toBuilder().setReadOnly(readOnly).build(),
          nowNanos + REQUEST_NANOS,
          requests);
    }

    public StreamResult send(StreamRequest request) {
      Run run = start(request);
      assertThat(run.advance()).as("finished without waiting").isTrue();
      run.release();
      return run.results().getFirst();
    }

    public StmtResult execute(String sql, Object... args) {
      StreamResult result = send(Requests.execute(sql, args));
      assertThat(result.getError().getMessage()).as("%.200s", sql).isEmpty();
      return result.getOk().getExecute().getResult();
    }

    public void run(String... statements) {
      for (String sql : statements) {
        execute(sql);
      }
    }

    public String query(String sql, Object... args) {
      return Requests.text(execute(sql, args));
    }

    /** Runs a write that is refused for a stored column's sake, then the remedy, then the write. */
    public void runAfterRemedy(String write) {
      String refusal = error(write);
      assertThat(refusal).startsWith("SQLITE_CONSTRAINT").contains("an older SQLite");
      run(refusal.substring(refusal.indexOf("UPDATE \""), refusal.indexOf("; then")), write);
    }

    /** The code and the message of a statement that must fail. */
    public String error(String sql, Object... args) {
      return error(Requests.execute(sql, args));
    }

    public String error(StreamRequest request) {
      StreamResult result = send(request);
      assertThat(result.hasError()).as("%.200s fails", request).isTrue();
      return result.getError().getCode() + ": " + result.getError().getMessage();
    }
  }
}
