package dev.flotilla.host.read;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.object.DatabaseView;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.read.News;
import dev.flotilla.wire.read.Question;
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

  final Heat heat = new Heat();
  final Planner planner;

  /** Null until a copy has asked, so that a database which is only written keeps none. */
  private @Nullable RecentCommits commits;

  /** Set once it has moved, and its record has left this shard. */
  @Nullable Route movedTo;

  private @Nullable SchemaMemo schema;
  private long schemaNumber;
  private int coolWindows;

  HotDatabase(NodeContext context, String id, double hotPerSecond) {
    this.planner = new Planner(context, id, heat, hotPerSecond);
  }

  void onCommit(CommitEntry commit) {
    if (commits != null) {
      commits.add(commit);
    }
  }

  /** False once the notes can go. */
  boolean endWindow(double seconds) {
    heat.endWindow(seconds);
    planner.plan();
    coolWindows = planner.isHot() ? 0 : coolWindows + 1;
    return coolWindows < COOL_WINDOWS;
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
