package dev.flotilla.check.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** One thing that a client did. A repeat is an operation of its own. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Operation {
  /** In the order in which they were sent. */
  List<RecordedCall> exchanges();

  /** An operation of one request. */
  sealed interface Call extends Operation {
    RecordedCall exchange();

    @Override
    default List<RecordedCall> exchanges() {
      return List.of(exchange());
    }
  }

  /** A database's name, which can belong to one object after another. */
  record Name(String account, String database) {
    @Override
    public String toString() {
      return account + "/" + database;
    }
  }

  /**
   * An attempt to create a database.
   *
   * @param generation counts the uses of the name. Its client sends a generation's deletes only
   *     after a create has succeeded, and starts the next only after a delete has.
   * @param id empty unless it succeeded
   */
  record Create(RecordedCall exchange, Name name, int generation, String key, String id)
      implements Call {}

  /** An attempt to delete one generation of a name. */
  record Delete(RecordedCall exchange, Name name, int generation, String key) implements Call {}

  /**
   * A call that finds a database by its name alone.
   *
   * @param id empty if the answer has none
   */
  record Lookup(RecordedCall exchange, Name name, Way way, String id) implements Call {
    /** The call that was used. */
    public enum Way {
      QUERY,
      GET,
      MINT
    }
  }

  /**
   * An account's databases, or one page of them, as ids by name.
   *
   * @param after the last name on the pages before, or empty
   * @param more whether another page follows
   */
  record Listing(
      RecordedCall exchange, String account, Map<String, String> ids, String after, boolean more)
      implements Call {
    public Listing(RecordedCall exchange, String account, Map<String, String> ids) {
      this(exchange, account, ids, "", false);
    }

    /** The last name on this page and those before. */
    public String through() {
      return ids.keySet().stream().max(Comparator.naturalOrder()).orElse(after);
    }

    public boolean covers(String database) {
      return database.compareTo(after) > 0 && (!more || database.compareTo(through()) <= 0);
    }
  }

  /** What an account has a list of, besides databases. */
  enum Roster {
    GROUPS,
    API_TOKENS
  }

  /** An attempt to add an item, whose name is used only once, or to remove it. */
  record Edit(RecordedCall exchange, Roster roster, String item, boolean adds) implements Call {}

  /** The items that a roster was shown with. */
  record View(RecordedCall exchange, Roster roster, Set<String> items) implements Call {}

  /**
   * A transaction on a database's log, a table that only grows.
   *
   * @param id the object that it was meant for
   * @param appends the values that it tried to append, which no other transaction uses
   * @param rows how many rows it changes if it commits
   * @param steps what its statements returned, as far as they ran
   */
  record Transaction(
      List<RecordedCall> exchanges,
      Name name,
      String id,
      List<Long> appends,
      int rows,
      List<Step> steps,
      Outcome outcome)
      implements Operation {

    /** A value and its position in the log, counted from 1. A read gives the log's last. */
    public record Step(boolean appended, long position, long value) {}

    /** What the client was told. Of several attempts' outcomes, the first in this list holds. */
    public enum Outcome {
      COMMITTED,
      UNKNOWN,
      /** A statement failed, or the commit was never sent. */
      ABORTED,
      /** The request that held the commit was answered with 429 or 503. */
      TURNED_AWAY
    }

    /** Whether it is an upload, which writes pages and changes no row. */
    public boolean uploads() {
      return rows == 0 && !appends.isEmpty();
    }

    public long start() {
      return exchanges.getFirst().start();
    }

    public long end() {
      return exchanges.getLast().end();
    }
  }

  /**
   * A whole database, read after the last write was sent.
   *
   * @param damage what SQLite's integrity check and the workload's own found
   */
  record Audit(
      RecordedCall exchange, Name name, String id, List<Long> log, List<String> damage, long bytes)
      implements Call {}

  /**
   * What a downloaded copy of the object {@code id} held. A {@link Transaction} has it too.
   *
   * @param logHash the {@link List#hashCode} of its log
   */
  record Export(RecordedCall exchange, String id, int logLength, int logHash, List<String> damage)
      implements Call {}

  /**
   * An account's counters, or those of one of its databases.
   *
   * @param id empty for the account's
   */
  record UsageReading(
      RecordedCall exchange,
      String account,
      String id,
      long writes,
      long rowsWritten,
      long storageBytes,
      long databases)
      implements Call {}

  /**
   * The fleet's status.
   *
   * @param clean it was given, and nothing in it was stuck
   * @param shortShards those that it shows with fewer than three members taking part, or than the
   *     fleet has hosts
   * @param leaders by shard, and empty for one that has none
   */
  record StatusReading(
      RecordedCall exchange, boolean clean, List<Integer> shortShards, Map<Integer, String> leaders)
      implements Call {
    public StatusReading {
      leaders = Objects.requireNonNullElse(leaders, Map.of()); // Records of 0.2.0 have none.
    }

    /** Whether every shard had a leader and all of its members. */
    public boolean whole() {
      return !leaders.isEmpty() && !leaders.containsValue("") && shortShards.isEmpty();
    }
  }

  /** The shard that an operator was told a database is on. */
  record Location(RecordedCall exchange, Name name, int shard) implements Call {}

  /** A query in an account that has a storage limit. */
  record LimitProbe(RecordedCall exchange, Name name, Action action) implements Call {
    /** What the query does. */
    public enum Action {
      /** Takes the account over its limit. */
      FILL,
      /** Takes it back under, with a DELETE. */
      FREE,
      /** Adds a small row. */
      GROW,
      /** The same, from the trigger of a DELETE. */
      GROW_BY_DELETE,
      /** Deletes the small rows. */
      SHRINK,
      READ
    }
  }

  /**
   * An attempt to set the quota of rows written that a database has, by itself or as its account's
   * only one.
   */
  record QuotaChange(RecordedCall exchange, Name name, long rows) implements Call {}

  /** An attempt to insert one row under such a quota. */
  record QuotaWrite(RecordedCall exchange, Name name) implements Call {}

  /** A count of those rows. */
  record QuotaRead(RecordedCall exchange, Name name, long rows) implements Call {}

  /** Something that forbids a call while it is on. A run tries each on one database. */
  enum Setting {
    BLOCK_READS,
    BLOCK_WRITES,
    DELETE_PROTECTION,
    /** A limit of one byte on the database. */
    SIZE_LIMIT,
    /** A limit of one byte on the account. */
    STORAGE_LIMIT
  }

  /** An attempt to turn a setting on or off. */
  record Change(RecordedCall exchange, Name name, Setting setting, boolean on) implements Call {}

  /** A call that the setting forbids. */
  record SettingProbe(RecordedCall exchange, Name name, Setting setting) implements Call {
    public boolean deletes() {
      return setting == Setting.DELETE_PROTECTION;
    }
  }

  /**
   * The first read of a branch, before anything was written to it.
   *
   * @param restoredTo the time that it was asked to start from, or {@link Micros#NEVER} for now
   * @param requested when its create was first sent
   * @param acknowledged when that create succeeded
   * @param last the end of the log that it was born with
   */
  record Branch(
      RecordedCall exchange,
      Name name,
      String id,
      String sourceId,
      long restoredTo,
      long requested,
      long acknowledged,
      Transaction.Step last)
      implements Call {}

  /** The last answer to a restore that made no database. A {@link Create} has it too. */
  record RefusedRestore(RecordedCall exchange, String sourceId) implements Call {}

  /** An attempt to give the object {@code id} the whole content that {@code stamp} stands for. */
  record Overwrite(RecordedCall exchange, Name name, String id, Means means, long stamp)
      implements Call {
    /** A transaction, or a restore in place. */
    public enum Means {
      SQL,
      RESTORE_OF_PAST,
      RESTORE_OF_OTHER
    }
  }

  /**
   * A read of what an {@link Overwrite} left.
   *
   * @param whole all that it holds belongs to that stamp, and passes the integrity check
   */
  record Sight(RecordedCall exchange, String id, long stamp, boolean whole) implements Call {}

  /**
   * A read on a stream that was left open with no transaction.
   *
   * @param temporary the stream has a temporary table
   * @param same it has its row, its {@code last_insert_rowid()} and its {@code foreign_keys}
   */
  record Resumption(RecordedCall exchange, boolean temporary, boolean same) implements Call {}

  /** A call with a current token, or with one whose revocation must already hold on that edge. */
  record TokenUse(RecordedCall exchange, Name name, boolean revoked) implements Call {}

  /** A call with a group or API token, whose revocation was acknowledged at {@code rotated}. */
  record OldToken(RecordedCall exchange, Name name, long rotated) implements Call {}

  /**
   * An operator's order to move a database, or a later question about it.
   *
   * @param arrived a move that was under way has brought it to {@code shard}
   * @param calledOff the reason, if its last move was given up
   */
  record Move(RecordedCall exchange, Name name, int shard, boolean arrived, String calledOff)
      implements Call {}

  /** The closing of a stream of the object {@code id}, after a cursor or a failed statement. */
  record Close(RecordedCall exchange, String id) implements Call {}

  /** A COMMIT that succeeded, sent again with the same baton as if its answer had been lost. */
  record RepeatedCommit(RecordedCall exchange, String id) implements Call {}

  /** A call with a field, a parameter or a header that the fleet cannot honour. */
  record Unsupported(RecordedCall exchange, String call) implements Call {}

  /** Any call about an account's jobs. */
  record JobCall(RecordedCall exchange, String account, String call) implements Call {}

  /**
   * What a migration reported once it had ended. A {@link JobCall} has it too.
   *
   * @param job the number that its script inserts
   * @param status empty if the client gave up waiting
   * @param databases how many it should reach
   * @param results the status of each that it has reached, by name
   */
  record JobEnd(
      RecordedCall exchange,
      long job,
      String status,
      int databases,
      int done,
      Map<String, String> results)
      implements Call {}

  /**
   * A read of a database while a job has ended.
   *
   * @param times how often that job has been applied to it
   * @param repeats how often any job has been applied to it again
   */
  record JobRows(RecordedCall exchange, Name name, long job, long times, long repeats)
      implements Call {}

  /** A call that only prepares. */
  record Chore(RecordedCall exchange, String purpose) implements Call {}
}
