package dev.flotilla.sql.connection;

import static dev.flotilla.sql.Requests.execute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.sql.MemoryDatabase;
import dev.flotilla.sql.Run;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sql.resource.Scratch;
import dev.flotilla.sqlite.file.MemoryFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transactions that are larger than a stream's memory. */
class SpillTest extends SessionFixture {
  private static final int MIB = 1 << 20;
  private static final String TABLE = "CREATE TABLE t (n, junk, padding);";
  private static final String STATE =
      "SELECT count(*), sum(n), (SELECT integrity_check FROM pragma_integrity_check) FROM t";

  @BeforeEach
  void leaveStreamsLittleMemory() {
    limits =
        new Limits(
            MIB,
            MIB,
            MIB,
            MIB,
            100,
            100,
            30_000,
            1,
            1,
            200 * MIB,
            200 * MIB,
            12 * MIB,
            MIB,
            Limits.DEFAULT.deletedDatabases());
  }

  private static String fill(int megabytes) {
    return NUMBERS.formatted(megabytes * 1_000)
        + "INSERT INTO t SELECT 1, randomblob(400), randomblob(600) FROM n;";
  }

  private Client connectToLarge(int megabytes) {
    connect(TABLE + fill(megabytes)).session.reset();
    return connect();
  }

  @Test
  void migrationsAndVacuumRewriteTheWholeDatabase() {
    Client client = connectToLarge(40);
    client.run("BEGIN", "UPDATE t SET n = n + 1", "UPDATE t SET n = n + 1");
    assertThat(scratch.heldBytes()).isGreaterThan(70 * MIB);
    assertThat(client.session.memoryBytes()).isLessThan(4 * MIB);
    client.run("ALTER TABLE t DROP COLUMN junk", "COMMIT", "VACUUM");

    assertThat(connect().query(STATE)).isEqualTo("40000|120000|ok");
    assertThat(database.pages().size()).isLessThan(30 * MIB / Backing.PAGE_BYTES);
    assertThat(scratch.heldBytes()).isZero();
  }

  @Test
  void streamThatBeganOnASmallDatabaseSpillsOnceThatHasGrown() {
    Client client = connect(TABLE + "CREATE TEMP TABLE tied AS SELECT 7;" + fill(20));

    client.run("UPDATE t SET n = 2", "BEGIN", "UPDATE t SET n = 3", "ROLLBACK");

    assertThat(client.query(STATE)).isEqualTo("20000|40000|ok");
    assertThat(client.query("SELECT * FROM tied")).isEqualTo("7");
    assertThat(client.error("ATTACH ':memory:' AS other")).startsWith("SQLITE_AUTH");
  }

  @Test
  void transactionSpillsOnceItHasGrownASmallDatabase() {
    Client client = connect("CREATE TABLE t (n NOT NULL, junk, padding)");

    client.run("BEGIN", fill(20), "UPDATE t SET n = n + 1", "COMMIT");

    assertThat(client.query(STATE)).isEqualTo("20000|40000|ok");
  }

  @Test
  void writeThatGetsNoScratchFileOnAFullDiskIsBlocked() {
    AtomicBoolean full = new AtomicBoolean();
    scratch =
        new Scratch(
            () -> {
              if (full.get()) {
                throw new IOException("No space left on device");
              }
              return new MemoryFile();
            },
            MIB);
    Client client = connectToLarge(4);
    full.set(true);
    database.spareDiskBytes = -100 * MIB;

    assertThat(client.error("UPDATE t SET n = 2")).startsWith("BLOCKED").contains("disk is full");
    assertThat(client.query(STATE)).isEqualTo("4000|4000|ok");
  }

  @Test
  void statementsSavepointsAndTransactionsAreUndoneFromDisk() {
    Client client = connectToLarge(20);
    client.run("BEGIN", "UPDATE t SET n = 2", "SAVEPOINT s", "UPDATE t SET n = 3", fill(10));
    client.run("ROLLBACK TO s", "CREATE UNIQUE INDEX i ON t (n) WHERE rowid >= 19999 AND n = 4");
    assertThat(client.error("UPDATE t SET n = 4")).startsWith("SQLITE_CONSTRAINT");
    client.run("COMMIT");
    assertThat(connect().query(STATE)).isEqualTo("20000|40000|ok");

    client.run("BEGIN", "UPDATE t SET n = 5", "ROLLBACK");
    assertThat(client.query(STATE)).isEqualTo("20000|40000|ok");
    assertThat(database.commits).hasSize(1);
  }

  @Test
  void onlyDeletesSpillIntoTheReserveAndTheyLeaveAsMuchAsTheyTake() {
    String delete = "DELETE FROM t WHERE rowid % 2 = 0";
    Client client = connectToLarge(70);
    database.diskReserveBytes = 400L * MIB;
    database.spareDiskBytes = -340L * MIB;
    assertThat(client.error(delete)).startsWith("SQLITE_FULL");

    database.spareDiskBytes = -100L * MIB;
    assertThat(client.error("UPDATE t SET n = 2")).startsWith("SQLITE_FULL");
    Client mixed = connect("BEGIN; UPDATE t SET n = 2 WHERE rowid = 1");
    assertThat(mixed.error(delete)).startsWith("SQLITE_FULL");
    mixed.session.reset();

    client.run("BEGIN", delete, "COMMIT");
    assertThat(client.query(STATE)).isEqualTo("35000|35000|ok");
  }

  @Test
  void accountThatHasTakenTheDiskIsTheOneThatFails() {
    Client first = connect(TABLE + "BEGIN;" + fill(50));
    database = new MemoryDatabase();
    database.spareDiskBytes = 20 * MIB;
    Client second = connect(TABLE);
    assertThat(second.error(fill(20))).startsWith("SQLITE_FULL").contains("account", "disk");
    second.run(fill(5));

    database = new MemoryDatabase();
    database.account = 2;
    database.spareDiskBytes = 20 * MIB;
    connect(TABLE + fill(20));
    first.run("ROLLBACK");
    second.run(fill(20));
    assertThat(second.query(STATE)).isEqualTo("25000|25000|ok");
  }

  @Test
  void transactionsSpillEarlyWhileTheirAccountsUnreplicatedCommitsFillTheMemory() {
    List<Run> unreplicated = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      database = new MemoryDatabase();
      unreplicated.add(connect(TABLE).start(execute(fill(5)), execute("SELECT 1")));
      unreplicated.getLast().advance();
      assertThat(database.commits).containsExactly(5_000L);
    }
    assertThat(spills(/* account= */ 0)).isTrue();
    assertThat(spills(/* account= */ 2)).isFalse();
    unreplicated.forEach(Run::release);
    assertThat(spills(/* account= */ 0)).isFalse();
  }

  private boolean spills(long account) {
    database = new MemoryDatabase();
    database.account = account;
    Client client = connect(TABLE + "BEGIN;" + fill(6));
    boolean spilled = scratch.heldBytes() > 0;
    client.run("COMMIT");
    return spilled;
  }
}
