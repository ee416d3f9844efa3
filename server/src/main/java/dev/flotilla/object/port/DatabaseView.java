package dev.flotilla.object.port;

import dev.flotilla.runtime.SqlThread;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.wire.catalog.Database;
import java.lang.foreign.MemorySegment;

/** One committed version of a database, as far as it is in this node's memory. For any thread. */
public interface DatabaseView extends SqlThread.Subject {
  Database record();

  long version();

  int pageCount();

  /** See {@link Backing#contentId}. */
  long contentId();

  SchemaMemo schema();

  /** Copies a page as the store keeps it. False if it is not in memory. */
  boolean copyPage(int number, MemorySegment memory, long offset);

  /** See {@link Backing#header}. It is kept, so {@code reader} seldom reads page 1. */
  byte[] header(Backing reader);

  /**
   * Whether the file's length and its count of free pages may be out of date, so that no answer may
   * show them.
   */
  default boolean hidesSizes() {
    return false;
  }

  /** Whether its pages stay in memory for as long as it is held, so that a long read can use it. */
  boolean keepsPages();

  /** False after a delete or a change of leader here, or at a shut gate. Ask it after the read. */
  boolean isServing();

  /** Where its reads are billed. */
  Activity activity();

  /** A read has been answered from it. */
  default void onUsed() {}

  /** See {@link Backing#onSlow}. */
  void onSlow(String sql, long nanos, long rowsRead);

  @Override
  default String id() {
    return record().getRoute().getId();
  }

  @Override
  default String name() {
    return record().getName();
  }

  @Override
  default long account() {
    return record().getAccount();
  }
}
