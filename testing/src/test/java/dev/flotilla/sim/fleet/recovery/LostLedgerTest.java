package dev.flotilla.sim.fleet.recovery;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.flotilla.auth.Claims;
import dev.flotilla.backup.restore.Salvage;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.job.JobCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.MemoryShelf;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.transport.Method;
import dev.flotilla.usage.LedgerCalls;
import dev.flotilla.wire.audit.AuditQuery;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.control.UpdateAccount;
import dev.flotilla.wire.job.JobRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ledger shard loses all three disks, and is founded anew. Its account's data is elsewhere. */
class LostLedgerTest {
  private static final List<String> LOST = List.of("site-7-a", "site-8-a", "site-9-a");
  private static final long HOUR_MILLIS = 3_600_000;

  private final Fleet fleet = new Globe(3, 3, 1).boot(1);
  private final World world = fleet.world();
  private final Edge edge = fleet.edge(world.machine("site-1-a"));
  private final Claims.Api account = accountWithLedgerOnLostHosts();
  private final Database app =
      world.await(NewDatabases.create(edge, account, NewDatabases.empty("app")));

  @AfterEach
  void close() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQuotaCoversTheWholeMonth(boolean isSetAfterTheLoss) {
    long quota = rowsAfterWriting(10) + 3;
    if (!isSetAfterTheLoss) {
      limitRowsWritten(quota);
    }
    loseLedger();
    if (isSetAfterTheLoss) {
      limitRowsWritten(quota);
    }

    assertThat(rowsAfterWriting(2)).isEqualTo(quota - 1);
    assertThat(rowsAfterWriting(1)).isEqualTo(quota);
    assertThat(world.awaitFailure(Demand.write(edge, app)).code()).isEqualTo(Code.QUOTA_EXCEEDED);
  }

  @Test
  void writesThatAreReportedAfterTheMonthsRecountCountOnce() {
    long quota = rowsAfterWriting(10) + 7;
    loseLedger();
    world.network().dropIf(it -> it.method().name().endsWith(".report"));
    assertThat(rowsAfterWriting(5)).isEqualTo(quota - 7);
    limitRowsWritten(quota);
    world.runFor(ofSeconds(10));
    world.network().dropIf(_ -> false);
    world.runFor(ofSeconds(10));

    assertThat(rowsAfterWriting(1)).isEqualTo(quota - 1);
    assertThat(rowsAfterWriting(1)).isEqualTo(quota);
    assertThat(world.awaitFailure(Demand.write(edge, app)).code()).isEqualTo(Code.QUOTA_EXCEEDED);
  }

  @Test
  void theListOfJobsAndAJobThatIsGoneSayThatTheLedgerWasLost() {
    JobRef any =
        JobRef.newBuilder()
            .setLedgerShard(account.ledgerShard())
            .setAccount(account.account())
            .build();
    JobRef job = any.toBuilder().setId(7).build();
    assertThat(world.await(toLedger(JobCalls.LIST, any)).getLostBeforeMillis()).isZero();
    assertThat(world.awaitFailure(toLedger(JobCalls.GET, job))).hasMessageContaining("not exist");

    long lossMillis = edge.context().loop().wallMillis();
    loseLedger();

    assertThat(world.await(toLedger(JobCalls.LIST, any)).getLostBeforeMillis())
        .isBetween(lossMillis, lossMillis + HOUR_MILLIS + 30_000);
    assertThat(world.awaitFailure(toLedger(JobCalls.GET, job))).hasMessageContaining("was lost");
  }

  @Test
  void soDoesTheAuditList() {
    AuditQuery all =
        AuditQuery.newBuilder()
            .setLedgerShard(account.ledgerShard())
            .setBeforeMicros(Long.MAX_VALUE)
            .setLimit(10)
            .build();
    assertThat(world.await(toLedger(LedgerCalls.SEARCH_AUDIT, all)).getLostBeforeMillis()).isZero();

    long lossMillis = edge.context().loop().wallMillis();
    loseLedger();

    assertThat(world.await(toLedger(LedgerCalls.SEARCH_AUDIT, all)).getLostBeforeMillis())
        .isBetween(lossMillis, lossMillis + HOUR_MILLIS + 30_000);
  }

  @Test
  void aMemberThatReturnsAfterAnOverrideSavesItsHours(@TempDir Path folder) throws IOException {
    world.machine(LOST.getLast()).crash();
    long rows = rowsAfterWriting(7);
    long writes = world.await(edge.management().accounts().usage(account)).getWrites();
    Machine absent = world.machine(LOST.getFirst());
    absent.uninstall();
    OneShard.restartEmpty(world.machine(LOST.get(1)));
    world.machine(LOST.getLast()).restart();
    world.runFor(ofSeconds(10));
    world.await(edge.management().fleet().override(account.ledgerShard(), now()));
    world.runFor(ofSeconds(10));

    absent.install();
    world.runFor(ofSeconds(20));

    MemoryShelf shelf = absent.disk().shelf;
    String prefix = "shard-" + account.ledgerShard() + "-";
    List<String> names = shelf.names().stream().filter(it -> it.startsWith(prefix)).toList();
    assertThat(names).hasSize(1);
    Files.copy(shelf.open(names.getFirst()), folder.resolve("copy"));
    Path hours =
        Salvage.toFolder(folder.resolve("copy"), folder.resolve("salvaged")).stream()
            .filter(it -> it.account() == account.account())
            .collect(onlyElement())
            .file();
    assertThat(Files.readAllLines(hours))
        .satisfiesExactly(
            head -> assertThat(head).startsWith("hour,writes,rows_written,"),
            hour -> assertThat(hour).contains(":00:00Z,%s,%s,".formatted(writes, rows)));
  }

  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> toLedger(
      Method<Q, A> method, Q request) {
    return edge.shards().call(account.ledgerShard(), method, request, Fleet.PATIENCE);
  }

  private void loseLedger() {
    for (String node : LOST) {
      world.machine(node).crash();
      world.machine(node).disk().wipe();
    }
    LOST.forEach(node -> world.machine(node).restart());
    world.runFor(ofSeconds(10));
    world.await(edge.management().fleet().override(account.ledgerShard(), now()));
    world.runFor(ofSeconds(10));
  }

  private long rowsAfterWriting(int times) {
    for (int i = 0; i < times; i++) {
      world.await(Demand.write(edge, app));
    }
    world.runFor(ofSeconds(5));
    return world.await(edge.management().accounts().usage(account)).getRowsWritten();
  }

  private void limitRowsWritten(long rows) {
    UpdateAccount.Builder change = UpdateAccount.newBuilder().setAccount(account.account());
    change.getLimitsBuilder().getSetBuilder().setRowsWritten(rows);
    world.await(edge.management().accounts().update(change.build(), now()));
    world.runFor(ofSeconds(5));
  }

  private Claims.Api accountWithLedgerOnLostHosts() {
    for (int i = 0; ; i++) {
      OptionalLong none = OptionalLong.empty();
      Account made =
          world.await(edge.management().accounts().create("org-" + i, none, none, now()));
      if (fleet.reports().get(LOST.getFirst()).getReplicasList().stream()
          .anyMatch(it -> it.getShard() == made.getLedgerShard())) {
        return new Claims.Api(made.getId(), made.getSlug(), made.getLedgerShard());
      }
    }
  }

  private Deadline now() {
    return new Deadline(edge.context().loop());
  }
}
