package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Holds the build of SQLite to the options that have been compared with stock SQLite's and
 * libSQL's. Judge a new one as journal/patterns-on-blobs.md does before adding it here.
 */
class CompileOptionsTest extends SessionFixture {
  private static final String JUDGED =
      """
      ATOMIC_INTRINSICS=1 DEFAULT_AUTOVACUUM DEFAULT_CACHE_SIZE=-2000 DEFAULT_FILE_FORMAT=4
      DEFAULT_JOURNAL_SIZE_LIMIT=-1 DEFAULT_MMAP_SIZE=0 DEFAULT_PAGE_SIZE=4096
      DEFAULT_PCACHE_INITSZ=20 DEFAULT_RECURSIVE_TRIGGERS DEFAULT_SECTOR_SIZE=4096
      DEFAULT_SYNCHRONOUS=2 DEFAULT_WAL_AUTOCHECKPOINT=1000 DEFAULT_WAL_SYNCHRONOUS=2
      DEFAULT_WORKER_THREADS=0 DIRECT_OVERFLOW_READ ENABLE_COLUMN_METADATA ENABLE_DBSTAT_VTAB
      ENABLE_EXPLAIN_COMMENTS ENABLE_FTS3 ENABLE_FTS3_PARENTHESIS ENABLE_FTS3_TOKENIZER ENABLE_FTS4
      ENABLE_FTS5 ENABLE_GEOPOLY ENABLE_MATH_FUNCTIONS ENABLE_PERCENTILE ENABLE_PREUPDATE_HOOK
      ENABLE_RTREE ENABLE_SESSION ENABLE_STAT4 ENABLE_STMTVTAB ENABLE_UNLOCK_NOTIFY
      ENABLE_UPDATE_DELETE_LIMIT LIKE_DOESNT_MATCH_BLOBS MALLOC_SOFT_LIMIT=1024 MAX_ATTACHED=10
      MAX_COLUMN=2000 MAX_COMPOUND_SELECT=500 MAX_DEFAULT_PAGE_SIZE=8192 MAX_EXPR_DEPTH=10000
      MAX_FUNCTION_ARG=1000 MAX_LENGTH=1000000000 MAX_LIKE_PATTERN_LENGTH=50000
      MAX_MMAP_SIZE=0x7fff0000 MAX_PAGE_COUNT=0xfffffffe MAX_PAGE_SIZE=65536
      MAX_SQL_LENGTH=1000000000 MAX_TRIGGER_DEPTH=1000 MAX_VARIABLE_NUMBER=250000
      MAX_VDBE_OP=250000000 MAX_WORKER_THREADS=8 MUTEX_PTHREADS SOUNDEX SYSTEM_MALLOC TEMP_STORE=1
      THREADSAFE=1 USE_URI HAVE_ISNAN
      """;

  /** The builds for x86 and for Arm differ in these, and none changes an answer. */
  private static final String MAY_DIFFER = "COMPILER=.*|DQS=3|MAX_SCHEMA=10000000|STRICT_SUBTYPE";

  @Test
  void everyOptionHasBeenJudged() {
    List<String> options =
        connect().execute("PRAGMA compile_options").getRowsList().stream()
            .map(row -> row.getValues(0).getText().toStringUtf8())
            .filter(option -> !option.matches(MAY_DIFFER))
            .toList();

    assertThat(options).containsExactlyInAnyOrder(JUDGED.split("\\s"));
  }
}
