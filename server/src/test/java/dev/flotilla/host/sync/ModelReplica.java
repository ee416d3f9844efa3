package dev.flotilla.host.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.flotilla.edge.sync.FirstFile;
import dev.flotilla.edge.sync.WalFrames;
import dev.flotilla.pages.Header;
import dev.flotilla.pages.Page;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.protocol.SyncCalls;
import dev.flotilla.runtime.Pieces;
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
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A connection to a libSQL replica. It says of itself only its generation and count of frames. */
public final class ModelReplica {
  private static final int WRITE_VERSION = 18;
  private static final int WAL_VERSION = 2;
  private static final int MAX_REQUESTS = 500;

  /** Calls a shard's leader, and waits for the answer. */
  public interface Leaders {
    <Q extends MessageLite, A extends MessageLite> A call(
        int shard, Method<Q, A> method, Q request);
  }

  private final Leaders leaders;
  private final Grant grant;
  private final ModelFile file;
  private final WalPlace.Builder place = WalPlace.newBuilder();
  private int uncommittedFrames;
  private int fetched;

  public ModelReplica(Leaders leaders, Database database, int generation) {
    this.leaders = leaders;
    this.grant = Grant.newBuilder().setAccount(database.getAccount()).build();
    this.file = new ModelFile();
    place.setGeneration(generation);
    SyncPlan plan = plan(database, PlanSync.newBuilder().setNewGeneration(generation));
    file.pages.putAll(pagesIn(join(new FirstFile(plan, read(plan)))));
  }

  private ModelReplica(ModelReplica other, ModelFile file) {
    this.leaders = other.leaders;
    this.grant = other.grant;
    this.file = file;
    place.mergeFrom(other.place.build());
  }

  /** One with a copy of the files. */
  ModelReplica copy() {
    return new ModelReplica(this, file.copy());
  }

  /** Another connection to the same file. */
  ModelReplica share() {
    return new ModelReplica(this, file);
  }

  /** Syncs, asserts that it then has the database's pages, and gives the number that it fetched. */
  public int sync(Database database) {
    fetched = 0;
    for (int requests = 0; ask(database); requests++) {
      assertThat(requests).as("a sync ends").isLessThan(MAX_REQUESTS);
    }
    assertThat(hasLatest(database)).as("it has the database's pages").isTrue();
    return fetched;
  }

  /** Makes one request of a sync, and says whether the sync goes on. */
  boolean ask(Database database) {
    int from = place.getFrames() + uncommittedFrames;
    SyncPlan plan = plan(database, PlanSync.newBuilder().setPlace(place.clone().setFrames(from)));
    if (plan.hasSnapshot() || plan.getTrailingFrames() > 0) {
      ByteString frames =
          plan.hasSnapshot()
              ? join(new WalFrames(plan, this::read))
              : ByteString.copyFrom(WalFrames.nudge());
      file.readers.remove(this);
      uncommittedFrames = 0;
      place.setFrames(file.insert(from, frames));
      uncommittedFrames = from + frames.size() / ModelFile.FRAME_BYTES - place.getFrames();
    } else if (plan.getGenerationHasEnded()) {
      assertThat(uncommittedFrames).as("the client would crash").isZero();
      file.emptyLog();
      place.setGeneration(place.getGeneration() + 1).clearFrames();
    } else {
      hangUp();
    }
    return plan.hasSnapshot() || plan.getGenerationHasEnded();
  }

  /** Gives its sync up. */
  void hangUp() {
    uncommittedFrames = 0;
  }

  /** As the client does when it finds the file locked, until it next stores a frame. */
  void keepReadersLock() {
    file.readers.add(this);
  }

  boolean isInTransaction() {
    return uncommittedFrames > 0;
  }

  /** Asks for frames, and never gets the answer. */
  void loseAnswer(Database database) {
    plan(database, PlanSync.newBuilder().setPlace(place));
  }

  boolean hasLatest(Database database) {
    Route route = database.getRoute();
    TakeSnapshot take = TakeSnapshot.newBuilder().setRoute(route).setGrant(grant).build();
    Snapshot snapshot = leaders.call(route.getShard(), CopyCalls.SNAPSHOT, take);
    return content()
        .equals(
            withoutHeader(
                pagesIn(join(read(SyncPlan.newBuilder().setSnapshot(snapshot).build())))));
  }

  /** What its readers see, but for the header that the edge adapts. */
  Map<Integer, ByteString> content() {
    return withoutHeader(file.pages);
  }

  boolean isReadOnly() {
    return file.pages.firstEntry().getValue().byteAt(WRITE_VERSION) > WAL_VERSION;
  }

  int generation() {
    return place.getGeneration();
  }

  private SyncPlan plan(Database database, PlanSync.Builder request) {
    Route route = database.getRoute();
    return leaders.call(
        route.getShard(), SyncCalls.PLAN, request.setRoute(route).setGrant(grant).build());
  }

  private Pieces read(SyncPlan plan) {
    Snapshot snapshot = plan.getSnapshot();
    List<Integer> numbers =
        plan.getPagesCount() > 0
            ? plan.getPagesList()
            : IntStream.rangeClosed(1, snapshot.getRevision().getPageCount()).boxed().toList();
    fetched += plan.hasContent() ? numbers.size() : 0;
    Iterator<List<Integer>> runs = Lists.partition(numbers, CopyCalls.MAX_PAGES).iterator();
    return new Pieces() {
      @Override
      public boolean hasNext() {
        return runs.hasNext();
      }

      @Override
      public CompletableFuture<byte[]> next() {
        ReadPages request =
            ReadPages.newBuilder().setSnapshot(snapshot).addAllNumbers(runs.next()).build();
        int shard = snapshot.getRoute().getShard();
        return completedFuture(
            leaders.call(shard, CopyCalls.READ, request).getBytes().toByteArray());
      }
    };
  }

  private static ByteString join(Pieces pieces) {
    ByteString.Output all = ByteString.newOutput();
    while (pieces.hasNext()) {
      byte[] piece = pieces.next().join();
      all.write(piece, 0, piece.length);
    }
    return ByteString.copyFrom(all.toByteString().toByteArray());
  }

  private static Map<Integer, ByteString> pagesIn(ByteString file) {
    Map<Integer, ByteString> pages = new TreeMap<>();
    for (int at = 0; at < file.size(); at += Page.BYTES) {
      pages.put(pages.size() + 1, file.substring(at, at + Page.BYTES));
    }
    return pages;
  }

  private static Map<Integer, ByteString> withoutHeader(Map<Integer, ByteString> pages) {
    return Map.copyOf(
        Maps.transformEntries(
            pages, (number, page) -> number == 1 ? page.substring(Header.END) : page));
  }
}
