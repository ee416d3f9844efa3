package dev.flotilla.object;

import dev.flotilla.pages.CommitEntry;
import java.util.List;

/**
 * A transaction that SQLite has committed: the version that it makes, and its log entries. Those of
 * its {@link Version#spill} come before {@code parts}.
 *
 * @param grows whether a database that may not grow would have refused it
 */
record Commit(Version version, List<CommitEntry> parts, boolean grows) {}
