package dev.flotilla.host.read;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.DatabaseView;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.wire.read.CopyUpdate;
import dev.flotilla.wire.usage.Excess;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the updates for the copies of one database, on its leader. */
public final class CopyUpdates {
  private final long lineage;
  private final RecentCommits commits;
  private boolean isClosed;
  private @Nullable SchemaMemo schema;
  private long schemaNumber;

  public CopyUpdates(long lineage, HeapPool heap, Tenant tenant) {
    this.commits = new RecentCommits(heap, tenant);
    this.lineage = lineage;
  }

  public void onCommit(CommitEntry commit) {
    if (!isClosed) {
      commits.add(commit);
    }
  }

  /** Gives its memory back. A copy that asks later starts over. */
  public void close() {
    isClosed = true;
    commits.clear();
  }

  /** What has become of the database since the version of some earlier update. */
  @SuppressWarnings("ReferenceEquality") // A memo is its identity.
  public CopyUpdate.Builder since(long itsLineage, long version, DatabaseView view) {
    if (view.schema() != schema) {
      schema = view.schema();
      // No other content has this id, so neither can a later desk give the number to another
      // schema.
      schemaNumber = view.contentId();
    }
    List<ByteString> missed =
        itsLineage == lineage ? commits.between(version, view.version()) : null;
    return CopyUpdate.newBuilder()
        .setDatabase(view.record())
        .setLineage(lineage)
        .setVersion(view.version())
        .setPageCount(view.pageCount())
        .setSchema(schemaNumber)
        .setExcess(requireNonNullElse(view.activity().excess(), Excess.getDefaultInstance()))
        .setStartsOver(missed == null)
        .addAllCommits(missed == null ? List.of() : missed);
  }
}
