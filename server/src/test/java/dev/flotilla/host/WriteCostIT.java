package dev.flotilla.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.flotilla.wire.catalog.Database;
import io.micrometer.core.instrument.FunctionCounter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What a read, a write and a database's life cost all three replicas, in the counts that do not
 * vary. Its name gives it a JVM of its own, since what other tests have run decides which
 * allocations the compiler removes.
 */
class WriteCostIT extends OneDatabase {
  private static final int RUNS = 200;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private long messages;

  /**
   * Compiled code allocates less, so the counts must not depend on when the compiler gets a core.
   */
  @BeforeAll
  static void waitForEachCompilation(@TempDir Path folder) throws IOException, JMException {
    Path directives =
        Files.writeString(
            folder.resolve("directives"), "{match: \"*.*\", BackgroundCompilation: false}");
    ManagementFactory.getPlatformMBeanServer()
        .invoke(
            new ObjectName("com.sun.management:type=DiagnosticCommand"),
            "compilerDirectivesAdd",
            new Object[] {new String[] {directives.toString()}},
            new String[] {String[].class.getName()});
  }

  @Test
  void aLoneWriteMakesOneSyncOnEachReplica() {
    assertThat(forEachRun(this::syncs, this::write)).isBetween(3.0, 3.1);
  }

  @Test
  void aLifeMakesOnlyTheSyncsOfItsFourCommits() {
    assertThat(forEachRun(this::syncs, this::live)).isBetween(12.0, 12.5);
  }

  @Test
  void amongWritersADeleteMakesNoSyncOfItsOwn() {
    List<Database> doomed = Stream.generate(rig::create).limit(50).toList();
    world.runFor(Duration.ofSeconds(1));
    long start = syncs();
    doomed.forEach(_ -> writeTwiceSoon(() -> {}));
    long ofWrites = syncs() - start;
    doomed.forEach(it -> writeTwiceSoon(() -> rig.delete(it)));

    assertThat(syncs() - start - 2 * ofWrites).isLessThan(doomed.size() / 5);
  }

  @Test
  void aWriteAllocatesLittleBeyondItsPages() {
    assertAllocatesUnder(57 << 10, this::write);
  }

  @Test
  void aLifeAllocatesLittleBeyondItsPages() {
    assertAllocatesUnder(302 << 10, this::live);
  }

  @Test
  void aLifeWithASchemaOfItsOwnOpensNoConnection() {
    Runnable life =
        () -> {
          Database brief = rig.create();
          rig.run(brief, "CREATE TABLE t(v, own%s)".formatted(brief.getRoute().getSequence()));
          rig.run(brief, "SELECT v FROM t");
          rig.delete(brief);
        };

    assertThat(forEachRun(this::opens, life)).isLessThan(0.05);
    assertThat(opens()).isPositive();
  }

  @Test
  void aReadMakesNoSyncAndAllocatesLittle() {
    assertThat(forEachRun(this::syncs, this::read)).isLessThan(0.1);
    assertAllocatesUnder(13 << 10, this::read);
  }

  @Test
  void aLoneReadSendsOneQuestionAndALoneWriteOneAppendToEachFollower() {
    world
        .network()
        .observe(it -> {
          if (HostRig.HOSTS.containsAll(List.of(it.from(), it.to()))) {
            messages++;
          }
        });

    // Each has a reply, and the fraction is for heartbeats and usage.
    assertThat(forEachRun(() -> messages, this::read)).isBetween(2.0, 2.5);
    assertThat(forEachRun(() -> messages, this::write)).isBetween(4.0, 4.5);
  }

  @Test
  void noWarmQueryOpensAConnectionOrLoadsASchema() {
    FunctionCounter loads =
        world.context("a").metrics().get("flotilla.sql.schema.loads").functionCounter();
    read();

    assertThat(loads.count()).isPositive();
    assertThat(forEachRun(() -> (long) loads.count(), this::write)).isZero();
    assertThat(forEachRun(() -> (long) loads.count(), this::read)).isZero();
  }

  private void read() {
    rig.run(database, "SELECT count(*) FROM t");
  }

  private void write() {
    rig.run(database, INSERT);
  }

  private void writeTwiceSoon(Runnable meanwhile) {
    for (int writer = 0; writer < 2; writer++) {
      world.after(Duration.ofMillis(8), () -> rig.send(rig.query(database, INSERT)));
    }
    meanwhile.run();
    world.runFor(Duration.ofMillis(30));
  }

  private void live() {
    Database brief = rig.create();
    rig.run(brief, "BEGIN", "CREATE TABLE t(v)", "CREATE INDEX i ON t(v)", "COMMIT");
    rig.run(brief, INSERT);
    rig.run(brief, "SELECT v FROM t");
    rig.delete(brief);
  }

  /** It includes what the simulation allocates. Calls to and from C do too, until compiled. */
  private void assertAllocatesUnder(int limitBytes, Runnable action) {
    double bytes = limitBytes;
    for (int pass = 0; pass < 25 && bytes >= limitBytes; pass++) {
      bytes = forEachRun(THREADS::getCurrentThreadAllocatedBytes, action);
    }
    assertThat(bytes).isLessThan(limitBytes);
  }

  /** The pause lets the followers finish. */
  private double forEachRun(LongSupplier count, Runnable action) {
    long before = count.getAsLong();
    for (int run = 0; run < RUNS; run++) {
      action.run();
      world.runFor(Duration.ofMillis(3));
    }
    return (double) (count.getAsLong() - before) / RUNS;
  }

  private long opens() {
    return HostRig.HOSTS.stream()
        .map(host -> world.context(host).metrics().get("flotilla.sql.opens").functionCounter())
        .mapToLong(it -> (long) it.count())
        .sum();
  }

  private long syncs() {
    return HostRig.HOSTS.stream().mapToLong(host -> world.machine(host).disk().syncs()).sum();
  }
}
