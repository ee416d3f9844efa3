package dev.flotilla.host.leader;

import com.google.protobuf.ByteString;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.limits.Served;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.IdleStream;
import dev.flotilla.wire.raft.Testimony;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What its helpers need of a data shard's leader, for one term. A database is named by the sequence
 * number of its create.
 */
public interface ShardLeader {
  int shard();

  List<String> replicas();

  ShardState state();

  /** The time by the clocks that date commits. */
  CommitTime commitTime();

  /** The time to log in place of one that may be provisional. */
  CompletableFuture<CommitTime> settled(CommitTime time);

  DateLog dates();

  CompletableFuture<Void> propose(DataCommand.Builder command);

  /** For a command that no query waits for. It keeps its place among the others. */
  CompletableFuture<Void> proposeUnhurried(DataCommand.Builder command);

  /** Logs an entry that is already encoded. */
  CompletableFuture<Void> replicate(ByteString entry);

  /** Completes once no read region serves the database. None begins to while it is leaving. */
  CompletableFuture<Void> withdrawOutposts(long sequence);

  boolean hasEnded();

  /** Throws if this term is over, even though the node may lead again. */
  void checkLeading();

  CompletableFuture<Void> confirmLeadership();

  /** See {@link dev.flotilla.raft.driver.Replica#isConfirmedBy}. */
  boolean isConfirmedBy(String node, Testimony testimony);

  /** See {@link dev.flotilla.raft.driver.Replica#neededFrom}. */
  Optional<Testimony> neededFrom(String node);

  /** Fails, but only as the true leader: one that was deposed unawares judges from old records. */
  <T> CompletableFuture<T> refuse(Throwable refusal);

  /** Runs {@code read}, and answers once it is sure to have seen every commit. */
  <T> CompletableFuture<T> readLatest(Supplier<T> read);

  /**
   * Reads committed pages off the loop. They can vanish under the read, so a miss is damage only if
   * they should still be there: {@code checkKept} runs afterward, and throws if they need not be.
   */
  <T> CompletableFuture<T> readPages(Supplier<T> read, Runnable checkKept);

  Optional<DatabaseObject> awake(long sequence);

  DatabaseObject objectAt(Route route);

  /** See {@link dev.flotilla.raft.driver.Replica#wholeSinceEra}. */
  long wholeSinceEra();

  /** Counts a request that no object serves, or throws if a rate limit or a quota refuses it. */
  void admit(ObjectRecord record);

  void countEgress(Database database, long bytes);

  /** Completes once a hand-over that is under way would keep these streams too. It never fails. */
  CompletableFuture<Void> addToHandOver(Route route, List<IdleStream> streams);

  /** Stops the database's object, if it is awake. False while it still has commits in the log. */
  boolean putToSleep(long sequence);

  /** The oldest version of a database that a stream, a branch or an export may still need. */
  long oldestSnapshot(long sequence);

  /** The oldest that a stream, an export or a copy is known to be reading. */
  long oldestBeingRead(long sequence);

  /** Stops keeping the versions of a database that were handed out, and are not being used. */
  void dropIdlePins(long sequence);

  /** The bytes of history that the shard's disks have room for. */
  long historyAllowance();

  /** Refuses the writes of these accounts, whose history is far too large and cannot be cut yet. */
  void setHoldingHistory(Set<Long> accounts);

  /** The rows that this leader has read of a database, and not logged. */
  Served unlogged(long sequence);

  /** Whether a file, or a restore, is being written to the database. */
  boolean isBeingCopiedTo(long sequence);

  /** Throws if the account's databases may not take a commit that writes whole pages. */
  void checkWrite(long account, boolean grows);

  /** Whether a replica is too short of room for what could as well go to another shard. */
  boolean isShortOfDisk();

  boolean isOutOfDisk();

  /** Whether this leader has yet to find that the shard's backup is of its own history. */
  boolean awaitsBackup();
}
