package dev.flotilla.object.port;

import com.google.protobuf.ByteString;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Completion;
import dev.flotilla.runtime.Failure;
import dev.flotilla.sql.resource.OlderSqliteException;
import dev.flotilla.sql.resource.Restriction;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.catalog.Database;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What an object needs of the shard that holds it. It is called on the loop. */
public interface ShardPort {
  /** A commit that is on its way. See {@link dev.flotilla.object.version.Commit#grows}. */
  record LargeCommit(long bytes, long sentBytes, boolean grows) {}

  /** Completes, in order, once the commit is on a majority's disks and in this node's store. */
  CompletableFuture<Void> replicate(ByteString entry);

  /** See {@link dev.flotilla.raft.driver.Replica#turnForLarge}. */
  CompletableFuture<Void> turnForLarge(int bytes, BooleanSupplier hasTime);

  /** Whether a stored commit of the database has this idempotency key. */
  boolean hasReceipt(long sequence, String key);

  /** Whether an edge listens to the database's commits. For any thread. */
  boolean hasListeners(long sequence);

  /** Whether {@link #confirmLeadership} would complete at once. For any thread. */
  boolean leadsAlone();

  /** Completes once no other leader can have committed anything before this call. */
  void confirmLeadership(Completion outcome);

  /** Whether the call itself shows that no other leader had committed anything when it was sent. */
  boolean isConfirmedBy(QueryCall call);

  /** What keeps the account's databases here from taking every commit, or null. For any thread. */
  @Nullable Restriction restriction(long account);

  /** What keeps them from growing, whether or not something stricter holds too; or null. */
  @Nullable Restriction banOnGrowth(long account);

  /** The time to give a commit. For any thread. */
  CommitTime commitTime();

  /** The time to log in place of one that may be provisional. */
  CompletableFuture<CommitTime> settled(CommitTime time);

  /** The room on this node's disk. For any thread. */
  Store.Room diskRoom();

  /**
   * Asks for room on each replica's disk for the rest of a large commit, in place of what {@code
   * sender} has asked for before. False, and nothing is held, if the commit must be given up.
   */
  boolean claimDisk(Object sender, LargeCommit commit);

  void releaseDisk(Object sender);

  /** For any thread. */
  UsageGate usageGate();

  /** The counts are no longer zero, and are to be fetched in a while. For any thread. */
  void onActive(Activity activity);

  /** See {@link dev.flotilla.sql.connection.Backing#onSlow}. For any thread. */
  void onSlow(Database database, String sql, long nanos, long rowsRead);

  /** Gives the failure for the requests that the damage keeps from being answered here. */
  Failure reportDamage(DamagedPageException damage);

  /** Gives the failure for the requests to a database that needs a newer SQLite than is here. */
  Failure reportOutdated(OlderSqliteException cause);

  /** The shard's members. Another thread calls it, once, after a crash. */
  List<String> replicas();
}
