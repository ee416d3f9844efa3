package dev.flotilla.usage.ledger;

import static dev.flotilla.usage.ledger.LedgerRig.total;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.usage.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeletedAccountsTest {
  /**
   * The level, the feed's cursor, the mark of the deletion, its entry, and the first whole hour.
   */
  private static final String WHAT_STAYS = "V^bew";

  private final LedgerRig rig = new LedgerRig();
  private final NodeContext node = rig.world.context("ledger");
  private final List<Integer> told = new ArrayList<>();

  @BeforeEach
  void useAndDeleteAnAccount() {
    node.network()
        .serve(
            ShardCalls.FORGET_ACCOUNT,
            (_, leftover) -> {
              told.add(leftover.getShard());
              return completedFuture(Empty.getDefaultInstance());
            });
    rig.report(total(1000, 7, 1, 3, 0), total(1001, 7, 1, 4, 0));
    draftJob();
    assertThat(rig.storedTags()).contains("J", "h", "t");
    rig.change(Account.newBuilder().setId(7).setState(AccountState.DELETED));
    tick();
  }

  @Test
  void itsUsageAndJobsGoAndEachOfItsShardsIsToldOnce() {
    tick();

    assertThat(rig.storedTags()).isEqualTo(WHAT_STAYS);
    assertThat(told).containsExactly(1000, 1001);
  }

  @Test
  void aLateTotalOrJobLeavesNothing() {
    rig.report(total(1001, 7, 2, 5, 0));
    draftJob();
    tick();

    assertThat(rig.storedTags()).isEqualTo(WHAT_STAYS);
    assertThat(told).containsExactly(1000, 1001, 1001);
  }

  private void draftJob() {
    JobRef ref = JobRef.newBuilder().setAccount(7).setId(rig.index).build();
    Report.Builder command = Report.newBuilder();
    command.getJobBuilder().setRef(ref).getDraftBuilder().getJobBuilder().setRef(ref);
    rig.world.await(rig.ledger.propose(command.build()));
  }

  private void tick() {
    rig.ledger.tick(new ShardClient(node, rig));
    rig.world.runFor(Duration.ofSeconds(1));
  }
}
