package dev.flotilla.usage.ledger;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import dev.flotilla.storage.Records;
import dev.flotilla.wire.audit.AuditBlock;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.AuditPage;
import dev.flotilla.wire.audit.AuditQuery;
import dev.flotilla.wire.audit.Caller;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the newest entries in a ledger shard that match one query. Entries of one time stay on one
 * page, even past its limit, so that a time can be the cursor. Run it off the loop.
 */
final class AuditSearch {
  private static final Pattern ABOUT_DATABASE =
      Pattern.compile("(?:/admin)?/v1/organizations/[^/]+/databases(?:/([^/]+))?");

  private final AuditQuery query;

  /** By time. A block whose answer was lost may have been stored twice. */
  private final NavigableMap<Long, Set<AuditEntry>> found = new TreeMap<>();

  private int count;
  private boolean hasMore;

  private AuditSearch(AuditQuery query) {
    this.query = query;
  }

  static AuditPage run(AuditBlocks blocks, AuditQuery query) {
    AuditSearch search = new AuditSearch(query);
    for (Caller caller : EnumSet.complementOf(EnumSet.of(Caller.UNRECOGNIZED))) {
      if (query.getCallersCount() == 0 || query.getCallersList().contains(caller)) {
        blocks.visit(caller, search::read);
      }
    }
    AuditPage.Builder page = AuditPage.newBuilder().setMore(search.hasMore);
    search.found.descendingMap().values().forEach(page::addAllEntries);
    return page.build();
  }

  /** Returns false once no earlier block can change the page. */
  private boolean read(AuditBlock block) {
    if (hasMore && block.getNewestMicros() < found.firstKey()) {
      return false;
    }
    if (block.getOldestMicros() < query.getBeforeMicros() && mayMatch(block)) {
      Records.parse(AuditPage.parser(), block.getEntries()).getEntriesList().stream()
          .filter(this::matches)
          .forEach(this::add);
    }
    return true;
  }

  /** Names are ASCII, and looking for one is far cheaper than parsing the block. */
  private boolean mayMatch(AuditBlock block) {
    String bytes = block.getEntries().toString(ISO_8859_1);
    return Stream.of(query.getDatabase(), query.getOrganization(), query.getMethod())
        .allMatch(bytes::contains);
  }

  private void add(AuditEntry entry) {
    if (found.computeIfAbsent(entry.getTimeMicros(), _ -> new LinkedHashSet<>()).add(entry)) {
      count++;
    }
    if (count - found.firstEntry().getValue().size() >= query.getLimit()) {
      count -= found.pollFirstEntry().getValue().size();
      hasMore = true;
    }
  }

  private boolean matches(AuditEntry entry) {
    return entry.getTimeMicros() < query.getBeforeMicros()
        && isAnyOr(query.getOrganization(), entry.getOrganization())
        && isAnyOr(query.getMethod(), entry.getMethod())
        && (query.getDatabase().isEmpty() || query.getDatabase().equals(databaseOf(entry)));
  }

  private static boolean isAnyOr(String wanted, String actual) {
    return wanted.isEmpty() || wanted.equals(actual);
  }

  /** A create has the name in its body, and the other calls in their path. */
  private static String databaseOf(AuditEntry entry) {
    Matcher path = ABOUT_DATABASE.matcher(entry.getPath());
    return path.lookingAt()
        ? requireNonNullElse(path.group(1), entry.getDetailsOrDefault("name", ""))
        : "";
  }
}
