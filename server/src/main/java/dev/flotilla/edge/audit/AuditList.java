package dev.flotilla.edge.audit;

import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.AuditPage;
import java.util.List;
import java.util.Map;

/**
 * The edges' pages as one, newest first.
 *
 * @param more there are older entries
 * @param unreachable the edges whose entries are missing
 */
public record AuditList(List<AuditEntry> entries, boolean more, List<String> unreachable) {
  /** What to ask of each edge, so that their answers together stay small in a large fleet. */
  public static int shareOf(int limit, int edges) {
    return Math.min(limit, Math.max(5, 8 * limit / edges));
  }

  /**
   * The list ends where the first edge's page gives out, since that edge's next entry could come
   * before any later one. Entries of one time stay on one page, so that a time can be the cursor.
   */
  public static AuditList merge(List<String> edges, Map<String, AuditPage> pages, int limit) {
    List<AuditEntry> all =
        pages.values().stream()
            .flatMap(page -> page.getEntriesList().stream())
            .distinct()
            .sorted(AuditLog.NEWEST_FIRST)
            .toList();
    long knownMicros =
        pages.values().stream()
            .filter(AuditPage::getMore)
            .mapToLong(page -> page.getEntriesList().getLast().getTimeMicros())
            .max()
            .orElse(0);
    long oldestMicros =
        Math.max(knownMicros, all.size() > limit ? all.get(limit - 1).getTimeMicros() : 0);
    List<AuditEntry> entries =
        all.stream().filter(it -> it.getTimeMicros() >= oldestMicros).toList();
    return new AuditList(
        entries,
        knownMicros > 0 || entries.size() < all.size(),
        edges.stream().filter(edge -> !pages.containsKey(edge)).toList());
  }
}
