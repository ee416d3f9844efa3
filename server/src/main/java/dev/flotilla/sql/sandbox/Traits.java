package dev.flotilla.sql.sandbox;

import com.google.common.base.Ascii;
import dev.flotilla.sql.schema.Schema;
import dev.flotilla.sqlite.action.Action;
import dev.flotilla.sqlite.vector.VectorFunctions;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a statement does, learned from the authorizer while SQLite compiles it. The first action
 * that says anything gives the kind; those of triggers and cascades come later. {@code
 * UnreportedReads} adds what the authorizer leaves out.
 */
public final class Traits {
  public enum Kind {
    /** A query, a VACUUM, or a statement that has nothing to do. */
    PLAIN,
    INSERT,
    UPDATE,
    DELETE,
    DROP,
    /** Any other change of the schema. */
    DEFINE,
    /** A PRAGMA with an argument. */
    PRAGMA,
    BEGIN,
    COMMIT,
    ROLLBACK,
    SAVEPOINT,
    RELEASE,
    ROLLBACK_TO;

    public boolean changesRows() {
      return this == INSERT || this == UPDATE || this == DELETE;
    }

    public boolean controlsTransaction() {
      return compareTo(BEGIN) >= 0;
    }

    public boolean rollsBack() {
      return this == ROLLBACK || this == ROLLBACK_TO;
    }
  }

  private static final Set<String> JSON_TABLES =
      Set.of("json_each", "json_tree", "jsonb_each", "jsonb_tree");

  private final BiPredicate<String, String> unindexes;
  private final WrittenTables writtenTables = new WrittenTables();
  private String trigger = "";
  private Kind kind = Kind.PLAIN;
  private String savepoint = "";
  private @Nullable Set<String> builtIndexes;
  private boolean hasPragma;
  private boolean inspects;
  private boolean checksIntegrity;
  private boolean hasDataVersionPragma;
  private boolean readsDataVersionTable;
  private boolean readsTable;
  private boolean callsCount;
  private boolean callsChanges;
  private boolean usesJson;
  private boolean readsJsonTable;
  private boolean callsLike;
  private boolean callsGlob;
  private boolean callsVectorMarker;
  private boolean makesLikeExact;
  private boolean writesMain;
  private boolean writesTemporary;
  private boolean analyzes;
  private boolean hasTriggeredWrites;
  private boolean mayInsert;
  private boolean mayUpdate;
  private boolean inTrigger;
  private boolean triggersMayInsert;
  private boolean triggersMayUpdate;
  private boolean createsTemporary;
  private boolean editsMainSchema;
  private boolean editsTemporarySchema;
  private boolean schemaIsUnknown;
  private boolean namesNewTable;
  private boolean createsTableOrIndex;
  private boolean mayIncludeRtreeSetup;
  private boolean hasDeferredSetting;
  private @Nullable String substitute;
  private boolean usesVirtualTable;

  /** {@code unindexes} says whether a trigger's inserts into a table are an {@code Unindexing}. */
  public Traits(BiPredicate<String, String> unindexes) {
    this.unindexes = unindexes;
  }

  public void readTable() {
    readsTable = true;
  }

  public void useVirtualTable() {
    usesVirtualTable = true;
  }

  /** The statement is compiled for a schema whose virtual tables nobody has listed. */
  public void onUnknownSchema() {
    schemaIsUnknown = true;
  }

  public boolean mayUseVirtualTable() {
    return usesVirtualTable || schemaIsUnknown;
  }

  public boolean callsVectorMarker() {
    return callsVectorMarker;
  }

  /** Whether it reads {@code json_each} or one of its kind. */
  public boolean readsJsonTable() {
    return readsJsonTable;
  }

  public boolean usesJson() {
    return usesJson;
  }

  public boolean hasPragma() {
    return hasPragma;
  }

  public boolean callsCount() {
    return callsCount;
  }

  /** Whether it may call {@code changes()} while its triggers or cascades change rows. */
  public boolean callsChangesWhileChanging() {
    return callsChanges && (kind.changesRows() || kind == Kind.DROP);
  }

  /** Whether it has a pattern whose fixed start an index of this schema might serve. */
  public boolean mayIndexPattern(Schema schema) {
    return callsGlob || (callsLike && schema.mayIgnoreCase());
  }

  /** Whether it is the PRAGMA after which any index may serve a LIKE. */
  boolean makesLikeExact() {
    return makesLikeExact;
  }

  public boolean editsMainSchema() {
    return editsMainSchema;
  }

  public boolean usesVirtualTable() {
    return usesVirtualTable;
  }

  /** Whether it has a PRAGMA that looks into the database, or reads any as a table. */
  public boolean inspects() {
    return inspects;
  }

  public boolean checksIntegrity() {
    return checksIntegrity;
  }

  public boolean hasDataVersionPragma() {
    return hasDataVersionPragma;
  }

  public boolean readsDataVersionTable() {
    return readsDataVersionTable;
  }

  public void observe(Action action, String subject, String detail, String schema) {
    switch (action) {
      case READ -> {
        readsTable = true;
        String table = Ascii.toLowerCase(subject);
        usesJson |= table.startsWith("json");
        readsJsonTable |= JSON_TABLES.contains(table);
        if (table.startsWith("pragma_")) {
          inspects = true;
          checksIntegrity |= Pragmas.checksIntegrity(table.substring("pragma_".length()));
          readsDataVersionTable |= table.equals("pragma_data_version");
        }
      }
      case INSERT -> observeWrite(Kind.INSERT, subject, schema);
      case UPDATE -> observeWrite(Kind.UPDATE, subject, schema);
      case DELETE -> observeWrite(Kind.DELETE, subject, schema);
      case DROP -> decide(Kind.DROP);
      case CREATE_TEMPORARY -> {
        decide(Kind.DEFINE);
        createsTemporary = true;
      }
      case MAINTAIN -> {
        decide(Kind.DEFINE);
        // Only REINDEX and CREATE VIEW come with no table, and no index has a new view's name.
        if (detail.isEmpty() && schema.equals("main")) {
          builtIndexes = builtIndexes == null ? new HashSet<>() : builtIndexes;
          builtIndexes.add(subject);
        }
      }
      case ANALYZE -> {
        decide(Kind.DEFINE);
        analyzes = true;
      }
      case CREATE_TABLE -> {
        decide(Kind.DEFINE);
        namesNewTable |= schema.equals("main");
      }
      case CREATE_INDEX -> {
        decide(Kind.DEFINE);
        createsTableOrIndex = true;
      }
      case PRAGMA -> {
        // Full-text tables read pragmas of their own while a statement on them compiles.
        hasPragma = true;
        inspects |= Pragmas.rule(Ascii.toLowerCase(subject)) == Pragmas.Rule.OPEN;
        checksIntegrity |= Pragmas.checksIntegrity(Ascii.toLowerCase(subject));
        hasDataVersionPragma |= Ascii.equalsIgnoreCase(subject, "data_version");
        makesLikeExact |= Ascii.equalsIgnoreCase(subject, "case_sensitive_like");
        if (!detail.isEmpty()) {
          decide(Kind.PRAGMA);
        }
      }
      case TRANSACTION -> decide(Kind.valueOf(subject));
      case SAVEPOINT -> {
        savepoint = Ascii.toLowerCase(detail);
        decide(
            switch (subject) {
              case "BEGIN" -> Kind.SAVEPOINT;
              case "RELEASE" -> Kind.RELEASE;
              default -> Kind.ROLLBACK_TO;
            });
      }
      case TRIGGERED_WRITE -> {
        hasTriggeredWrites = true;
        inTrigger = true;
        trigger = subject;
      }
      case FUNCTION -> {
        callsCount |= detail.equals("count");
        callsChanges |= detail.equals("changes");
        usesJson |= detail.startsWith("json") || detail.equals("->") || detail.equals("subtype");
        callsLike |= detail.equals("like");
        callsGlob |= detail.equals("glob");
        callsVectorMarker |= detail.equals(VectorFunctions.INDEX_MARKER);
      }
      case ATTACH, OTHER -> {}
    }
  }

  private void observeWrite(Kind write, String table, String schema) {
    boolean byTrigger = inTrigger && schema.equals("main");
    inTrigger = false;
    if (table.equals("sqlite_master") || table.equals("sqlite_temp_master")) {
      editsMainSchema |= table.equals("sqlite_master");
      editsTemporarySchema |= table.equals("sqlite_temp_master");
      // CREATE TABLE IF NOT EXISTS goes on to fill in the schema's row only if the table is new.
      createsTableOrIndex |= namesNewTable && write == Kind.UPDATE;
      return;
    }
    decide(write);
    mayUpdate |= write == Kind.UPDATE;
    // An update of a virtual table, or of a view, can insert too.
    mayInsert |= write == Kind.INSERT || kind == Kind.UPDATE;
    triggersMayInsert |= byTrigger && write == Kind.INSERT && !unindexes.test(trigger, table);
    triggersMayUpdate |= byTrigger && write == Kind.UPDATE;
    writesMain |= schema.equals("main");
    writesTemporary |= schema.equals("temp");
    mayIncludeRtreeSetup |= write == Kind.INSERT && table.endsWith("_node");
  }

  private void decide(Kind first) {
    if (kind == Kind.PLAIN) {
      kind = first;
    }
  }

  /** Notes a PRAGMA that was compiled as nothing, because compiling it is what applies it. */
  void deferSetting() {
    hasDeferredSetting = true;
  }

  void substitute(@Nullable String sql) {
    substitute = sql;
  }

  /** SQL to run in place of the statement, if any. */
  public @Nullable String substitute() {
    return substitute;
  }

  public WrittenTables writtenTables() {
    return writtenTables;
  }

  public Kind kind() {
    return kind;
  }

  /** The savepoint that the statement names, in lower case. */
  String savepoint() {
    return savepoint;
  }

  public boolean analyzes() {
    return analyzes;
  }

  public boolean readsTable() {
    return readsTable;
  }

  /** Whether it has triggers that write, and can change more than temporary tables. */
  public boolean writesThroughTriggers() {
    return writesMain && hasTriggeredWrites;
  }

  /** Whether it, or a trigger that it can fire, may add rows. */
  public boolean mayInsert() {
    return mayInsert && kind != Kind.DEFINE;
  }

  public boolean mayAddOrUpdate() {
    return mayInsert() || triggersMayUpdate;
  }

  /** In the main database. What a foreign key does is no trigger's work. */
  public boolean triggersMayInsert() {
    return triggersMayInsert;
  }

  public boolean triggersMayUpdate() {
    return triggersMayUpdate;
  }

  public boolean writesOnlyTemporaryTables() {
    boolean temporary =
        kind.changesRows()
            ? writesTemporary
            : createsTemporary || (editsTemporarySchema && !editsMainSchema);
    return temporary && !writesMain;
  }

  public boolean createsTableOrIndex() {
    return createsTableOrIndex;
  }

  /** The indexes of the main database that it fills from scratch, as REINDEX does. */
  public Set<String> builtIndexes() {
    return builtIndexes == null ? Set.of() : builtIndexes;
  }

  /** Whether it, or a trigger or a foreign key's action that it can set off, may update rows. */
  public boolean mayUpdate() {
    return mayUpdate;
  }

  /** SQLite has compiled an UPDATE while the statement ran. */
  public void onLateUpdate() {
    mayUpdate = true;
  }

  public boolean hasDeferredSetting() {
    return hasDeferredSetting;
  }

  /**
   * On a connection's first use of an R-tree, the R-tree compiles writes to its own tables, which
   * look like the statement's. Compiling a second time shows the statement alone.
   */
  public boolean mayIncludeRtreeSetup() {
    return mayIncludeRtreeSetup;
  }

  /** Whether these traits stay true when SQLite compiles the statement for a later schema. */
  public boolean areLasting() {
    return !hasPragma
        && !checksIntegrity
        && !writesTemporary
        && kind != Kind.DEFINE
        && kind != Kind.DROP;
  }
}
