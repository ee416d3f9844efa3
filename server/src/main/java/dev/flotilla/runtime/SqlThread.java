package dev.flotilla.runtime;

import com.google.common.collect.MapMaker;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Notes whose SQL a thread is running, so that a native crash can be blamed on one database, and
 * stops every such thread once there has been one. Entering and leaving allocate nothing.
 */
public final class SqlThread {
  /** A database. It is asked only after a crash, from another thread, and must take no lock. */
  public interface Subject {
    String id();

    String name();

    long account();

    /** The hosts that may be sent its SQL next. */
    Collection<String> replicas();
  }

  /**
   * The stack to give a thread that runs untrusted SQL. It is address space: only the part that a
   * statement reaches becomes memory.
   */
  public static final long STACK_BYTES = 256L << 20;

  private static final ThreadLocal<SqlThread> CURRENT = ThreadLocal.withInitial(SqlThread::new);
  private static final Map<Integer, SqlThread> BY_ID = new MapMaker().weakValues().makeMap();
  private static volatile boolean stopped;

  /** Not volatile: it is read only once its thread has told of its crash through the kernel. */
  private @Nullable Subject subject;

  private SqlThread() {
    BY_ID.put(Libc.threadId(), this);
  }

  /** The calling thread's. A loop may keep it in a field. */
  public static SqlThread current() {
    return CURRENT.get();
  }

  /** Call it before SQLite runs anything of the database's. */
  public void enter(Subject database) {
    subject = database;
  }

  /** Call it before the result is proposed or answered. After a crash it never returns. */
  public void leave() {
    subject = null;
    while (stopped) {
      LockSupport.park();
    }
  }

  /** From now on, no statement's result leaves its thread. */
  public static void stopAll() {
    stopped = true;
  }

  /** The database that was running on a crashed thread, given by the kernel's id for it. */
  public static @Nullable Subject subjectOf(int threadId) {
    SqlThread thread = BY_ID.get(threadId);
    return thread == null ? null : thread.subject;
  }
}
