package dev.flotilla.host.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.flotilla.pages.Page;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.protocol.SyncCalls;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.ReadPages;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.sync.PlanSync;
import dev.flotilla.wire.sync.SyncPlan;
import dev.flotilla.wire.sync.WalPlace;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A libSQL replica: it keeps pages, and says of itself only its generation and count of frames. */
public final class ModelReplica {
  /** Calls a shard's leader, and waits for the answer. */
  public interface Leaders {
    <Q extends MessageLite, A extends MessageLite> A call(
        int shard, Method<Q, A> method, Q request);
  }

  private final Leaders leaders;
  private final Grant grant;
  private final WalPlace.Builder place = WalPlace.newBuilder();
  private final TreeMap<Integer, ByteString> pages = new TreeMap<>();
  private boolean isReadOnly;

  public ModelReplica(Leaders leaders, Database database, int generation) {
    this.leaders = leaders;
    this.grant = Grant.newBuilder().setAccount(database.getAccount()).build();
    place.setGeneration(generation);
    apply(plan(database, PlanSync.newBuilder().setNewGeneration(generation)));
  }

  /** A copy of another's files. */
  ModelReplica(ModelReplica other) {
    this.leaders = other.leaders;
    this.grant = other.grant;
    place.mergeFrom(other.place.build());
    pages.putAll(other.pages);
    isReadOnly = other.isReadOnly;
  }

  /** Syncs, asserts that it then has the database's pages, and gives the number that it fetched. */
  public int sync(Database database) {
    int fetched = 0;
    SyncPlan plan;
    do {
      plan = plan(database, PlanSync.newBuilder().setPlace(place));
      if (plan.hasSnapshot()) {
        apply(plan);
        fetched += SyncCalls.pageCount(plan);
        place.setFrames(place.getFrames() + SyncCalls.frameCount(plan) - plan.getTrailingFrames());
      } else if (plan.getGenerationHasEnded()) {
        place.setGeneration(place.getGeneration() + 1).clearFrames();
      }
    } while (plan.hasSnapshot() || plan.getGenerationHasEnded());

    Route route = database.getRoute();
    TakeSnapshot take = TakeSnapshot.newBuilder().setRoute(route).setGrant(grant).build();
    assertThat(pages)
        .isEqualTo(read(leaders.call(route.getShard(), CopyCalls.SNAPSHOT, take), List.of()));
    return fetched;
  }

  /** Takes one step, and stays after any uncommitted frame. Says whether there was one. */
  boolean step(Database database) {
    SyncPlan plan = plan(database, PlanSync.newBuilder().setPlace(place));
    apply(plan);
    place.setFrames(place.getFrames() + SyncCalls.frameCount(plan));
    return plan.getTrailingFrames() > 0;
  }

  /** Asks for frames, and never gets the answer. */
  void loseAnswer(Database database) {
    plan(database, PlanSync.newBuilder().setPlace(place));
  }

  boolean isReadOnly() {
    return isReadOnly;
  }

  int generation() {
    return place.getGeneration();
  }

  private SyncPlan plan(Database database, PlanSync.Builder request) {
    Route route = database.getRoute();
    return leaders.call(
        route.getShard(), SyncCalls.PLAN, request.setRoute(route).setGrant(grant).build());
  }

  private void apply(SyncPlan plan) {
    isReadOnly = plan.getIsReadOnly();
    pages.putAll(read(plan.getSnapshot(), plan.getPagesList()));
    pages.tailMap(plan.getPageCount(), false).clear();
  }

  private Map<Integer, ByteString> read(Snapshot snapshot, List<Integer> some) {
    List<Integer> all =
        IntStream.rangeClosed(1, snapshot.getRevision().getPageCount()).boxed().toList();
    Map<Integer, ByteString> found = new TreeMap<>();
    for (List<Integer> numbers :
        Lists.partition(some.isEmpty() ? all : some, CopyCalls.MAX_PAGES)) {
      ReadPages request =
          ReadPages.newBuilder().setSnapshot(snapshot).addAllNumbers(numbers).build();
      ByteString bytes =
          leaders.call(snapshot.getRoute().getShard(), CopyCalls.READ, request).getBytes();
      for (int i = 0; i < numbers.size(); i++) {
        found.put(numbers.get(i), bytes.substring(i * Page.BYTES, (i + 1) * Page.BYTES));
      }
    }
    return found;
  }
}
