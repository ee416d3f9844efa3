package dev.flotilla.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private static final int MIB = 1 << 20;

  private final World world = new World(1, Topologies.of("edge"));
  private final Budget budget =
      new Budget(world.context("edge"), new Budget.Pool(world.context("edge")));

  @Test
  void answersThatGrowAsTheyAreEncodedStopLaterLargeOnesButNoSmallRequest() {
    List<CompletableFuture<Void>> answers =
        LongStream.rangeClosed(1, 5)
            .mapToObj(account ->
                budget
                    .encode(Tenant.of(account), 30 * MIB, () -> 180L * MIB)
                    .thenAccept(bytes -> budget.holdAnswer(Tenant.of(account), bytes)))
            .toList();
    world.await(answers.getFirst());
    assertThat(world.awaitFailure(answers.get(1)).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    world.runUntil(() -> answers.stream().allMatch(CompletableFuture::isDone));
    assertThat(budget.heldBytes()).isEqualTo(2 * 180L * MIB);
    assertThat(world.await(budget.holding(Tenant.of(1), 1_000, () -> completedFuture("small"))))
        .isEqualTo("small");
  }

  @Test
  void reportsThatAreBeingGatheredCountAgainstTheirTenant() {
    CompletableFuture<String> gathered = new CompletableFuture<>();
    CompletableFuture<Response> first = report(1, 50 * MIB, gathered);

    assertThat(world.awaitFailure(report(1, 50 * MIB, gathered)).code()).isEqualTo(Code.OVERLOADED);
    CompletableFuture<Response> ofAnother = report(2, 50 * MIB, gathered);
    gathered.complete("report");
    assertThat(world.await(ofAnother).tenant()).isEqualTo(Tenant.of(2));
    assertThat(world.await(first).status()).isEqualTo(200);
    assertThat(budget.heldBytes()).isZero();
  }

  @Test
  void manyReportsTakeTurnsAndLeaveRoomForTheirAccountsQueries() {
    CompletableFuture<String> gathered = new CompletableFuture<>();
    List<CompletableFuture<Response>> reports =
        LongStream.range(0, 100).mapToObj(_ -> report(1, 4 * MIB, gathered)).toList();

    assertThat(world.await(budget.encode(Tenant.of(1), 32 * MIB, () -> "rows"))).isEqualTo("rows");
    gathered.complete("report");
    assertThat(reports).allMatch(it -> world.await(it).status() == 200);
  }

  private CompletableFuture<Response> report(
      long account, int bytes, CompletableFuture<String> gathered) {
    return budget.report(Tenant.of(account), bytes, () -> gathered, String::length, it -> it);
  }

  @Test
  @ExpectedToFail("an answer whose statements ran")
  void anAnswerWaitsForRoom() {
    budget.holdAnswer(Tenant.of(1), 250L * MIB);
    CompletableFuture<String> answer =
        completedFuture(null)
            .thenCompose(_ -> budget.encode(Tenant.of(1), 10 * MIB, () -> "large"));
    budget.releaseAnswer(Tenant.of(1), 250L * MIB);
    world.runUntil(answer::isDone);

    assertThat(answer).as("an answer whose statements ran").isCompletedWithValue("large");
  }

  @Test
  void accountWhoseAnswersAreUnreadLeavesRoomForAnothersRequestsAndAnswers() {
    for (int i = 0; i < 17; i++) {
      budget.checkRoomForAnswer(Tenant.of(1), 10 * MIB);
      budget.holdAnswer(Tenant.of(1), 10 * MIB);
    }
    assertThatThrownBy(() -> budget.checkRoomForAnswer(Tenant.of(1), 10 * MIB))
        .hasMessageContaining("too many large answers");

    budget.checkRoom(Tenant.of(2), 16 * MIB, 16 * MIB);
    assertThat(world.await(budget.encode(Tenant.of(2), 32 * MIB, () -> "large")))
        .isEqualTo("large");
    budget.releaseAnswer(Tenant.of(1), 10 * MIB);
    budget.checkRoomForAnswer(Tenant.of(1), 10 * MIB);
  }

  @Test
  void accountWhoseRequestsWaitLeavesRoomForItsOwnSmallOnesAndAnothersLarge() {
    for (int i = 0; i < 85; i++) {
      budget.checkRoom(Tenant.of(1), MIB, MIB);
      budget.holdRequest(Tenant.of(1), MIB);
    }
    assertThatThrownBy(() -> budget.checkRoom(Tenant.of(1), MIB, MIB))
        .hasMessageContaining("too many bytes");

    budget.checkRoom(Tenant.of(1), 100, 100);
    budget.checkRoom(Tenant.of(2), 16 * MIB, 16 * MIB);
  }

  @Test
  void unreadAnswersOfManyDatabasesLeaveAnotherAccountTheSameRoom() {
    fillFromManyDatabases(tenant -> {
      budget.checkRoomForAnswer(tenant, MIB);
      budget.holdAnswer(tenant, MIB);
    });

    budget.checkRoom(Tenant.of(2), 16 * MIB, 16 * MIB);
    assertThat(world.await(budget.encode(Tenant.of(2), 32 * MIB, () -> "large")))
        .isEqualTo("large");
  }

  @Test
  void soDoTheirWaitingRequests() {
    fillFromManyDatabases(tenant -> {
      budget.checkRoom(tenant, MIB, MIB);
      budget.holdRequest(tenant, MIB);
    });

    assertThat(world.await(budget.holding(Tenant.of(2), 16 * MIB, () -> completedFuture("large"))))
        .isEqualTo("large");
    budget.checkRoom(Tenant.of(1), 100, 100);
  }

  /** Has one database after another of account 1 take room, until one is refused. */
  private static void fillFromManyDatabases(Consumer<Tenant> take) {
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 1_000; i++) {
                take.accept(new Tenant(1, "db" + i));
              }
            })
        .isInstanceOf(Failure.class);
  }

  @Test
  void smallAnswersThatPileUpOnOneConnectionCountAgainstTheirAccount() {
    for (int i = 0; i < 3_000; i++) {
      budget.holdAnswer(Tenant.of(1), 60_000);
    }

    assertThatThrownBy(
            () -> budget.checkRoomForAnswer(Tenant.of(1), 60_000, /* besideBytes= */ MIB))
        .hasMessageContaining("too many large answers");
    budget.checkRoomForAnswer(Tenant.of(1), 60_000);
    budget.checkRoomForAnswer(Tenant.of(2), 32 * MIB);
  }
}
