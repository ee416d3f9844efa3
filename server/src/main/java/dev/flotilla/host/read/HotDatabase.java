package dev.flotilla.host.read;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.object.DatabaseView;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.runtime.Loop;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.read.News;
import dev.flotilla.wire.read.Question;
import dev.flotilla.wire.usage.Excess;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A leader's notes on one database that is hot, or may be. */
final class HotDatabase {
  /** The notes outlast a pause in the load, and a stray copy's next question. */
  private static final int COOL_WINDOWS = 15;

  /**
   * All the copies together ask no more often than this. They would otherwise use up whatever time
   * the leader has left, and its writes and its other databases would wait.
   */
  private static final int MICROS_PER_QUESTION = 200;

  /** Reads that had queued up come all at once, and would seem a huge rate in a shorter window. */
  private static final long LEAST_WINDOW_NANOS = Duration.ofMillis(15).toNanos();

  final Heat heat = new Heat();
  final Planner planner;

  private final Loop loop;
  private final ShardLeader leader;
  private final Runnable onCooled;
  private long windowStartNanos;
  private Loop.Timer windowEnd;

  /** Null until a copy has asked, so that a database which is only written keeps none. */
  private @Nullable RecentCommits commits;

  /** Set once it has moved, and its record has left this shard. */
  @Nullable Route movedTo;

  private @Nullable SchemaMemo schema;
  private long schemaNumber;
  private int coolWindows;

  /** {@code onCooled} hears that the notes can go. */
  HotDatabase(
      NodeContext context, ShardLeader leader, String id, double hotPerSecond, Runnable onCooled) {
    this.loop = context.loop();
    this.leader = leader;
    this.onCooled = onCooled;
    this.windowStartNanos = loop.nanoTime();
    this.windowEnd = loop.schedule(Heat.WINDOW, this::endWindow);
    this.planner = new Planner(context, id, heat, hotPerSecond);
  }

  void onCommit(CommitEntry commit) {
    if (commits != null) {
      commits.add(commit);
    }
  }

  /** A surge can be more than the leader can serve, so each moment without a plan is a backlog. */
  void onReads(String edge, int reads) {
    heat.byEdge.add(edge, reads);
    if (heat.isSurging() && loop.nanoTime() - windowStartNanos >= LEAST_WINDOW_NANOS) {
      windowEnd.cancel();
      coolWindows = 0;
      endWindow();
    }
  }

  /** The edges keep their plans when the term ends, so that the next leader is not flooded. */
  private void endWindow() {
    if (leader.hasEnded()) {
      return;
    }
    long now = loop.nanoTime();
    heat.endWindow((now - windowStartNanos) / 1e9);
    windowStartNanos = now;
    planner.plan();
    coolWindows = planner.isHot() ? 0 : coolWindows + 1;
    if (coolWindows < COOL_WINDOWS) {
      windowEnd = loop.schedule(Heat.WINDOW, this::endWindow);
    } else {
      onCooled.run();
    }
  }

  /** What has become of the database since a question's version. */
  @SuppressWarnings("ReferenceEquality") // A memo is its identity.
  News newsFor(Question question, DatabaseView view, long lineage) {
    coolWindows = 0;
    if (commits == null) {
      commits = new RecentCommits();
    }
    if (view.schema() != schema) {
      schema = view.schema();
      // No other content has this id, so neither can notes that are begun afresh have the number.
      schemaNumber = view.contentId();
    }
    List<ByteString> missed =
        question.getLineage() == lineage
            ? commits.between(question.getVersion(), view.version())
            : null;
    return News.newBuilder()
        .setExcess(requireNonNullElse(view.activity().excess(), Excess.getDefaultInstance()))
        .setDatabase(view.record())
        .setLineage(lineage)
        .setVersion(view.version())
        .setPageCount(view.pageCount())
        .setSchema(schemaNumber)
        .setPauseMicros(MICROS_PER_QUESTION * planner.copies())
        .setStartsOver(missed == null)
        .addAllCommits(missed == null ? List.of() : missed)
        .build();
  }
}
