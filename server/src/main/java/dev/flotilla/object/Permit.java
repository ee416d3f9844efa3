package dev.flotilla.object;

import com.google.common.collect.Iterables;
import dev.flotilla.object.session.OpenDatabase;
import dev.flotilla.object.version.Commit;
import dev.flotilla.object.version.Version;
import dev.flotilla.pages.Page;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.sql.resource.Restriction;
import dev.flotilla.wire.catalog.Configuration;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether a request's commits may still go to the log. Its session judged each when it was made,
 * but one can then wait for the rest of a long turn, or behind many parts, while the rules change.
 * It belongs to the loop.
 */
final class Permit {
  /** Growth must end within 5 s of going over a limit, and the news takes some of that to come. */
  private static final long LATE_GROWTH_NANOS = Duration.ofSeconds(3).toNanos();

  private final OpenDatabase database;
  private final Loop clock;

  /** Whether a change is enforced, so that it no longer helps a commit to be older than that. */
  private boolean enforced;

  private @Nullable Failure lostAccess;
  private boolean wasFreeToGrow;
  private long freeToGrowNanos;

  Permit(OpenDatabase database, Loop clock) {
    this.database = database;
    this.clock = clock;
  }

  /** Takes effect with {@link #enforce}. */
  void withdraw(Failure cause) {
    lostAccess = cause;
  }

  void enforce() {
    enforced = true;
  }

  /** Notes whether the account may grow. Call it often while the request lasts. */
  void watchRestriction() {
    if (database.shard.banOnGrowth(database.account) == null) {
      wasFreeToGrow = true;
      freeToGrowNanos = clock.nanoTime();
    }
  }

  /** Why one of these commits, none of which is published, must be thrown away, or null. */
  @Nullable Failure refusal(List<Commit> commits) {
    boolean isLate = wasFreeToGrow && clock.nanoTime() - freeToGrowNanos >= LATE_GROWTH_NANOS;
    Restriction ban = isLate ? database.shard.banOnGrowth(database.account) : null;
    if (!enforced && ban == null) {
      return null;
    }
    for (Commit commit : Iterables.filter(commits, Commit::isTenants)) {
      Failure byChange = enforced ? refusalByChange(commit.version()) : null;
      if (byChange != null) {
        return byChange;
      }
      if (ban != null && commit.grows()) {
        return Code.BLOCKED.because(ban.reason());
      }
    }
    return null;
  }

  private @Nullable Failure refusalByChange(Version version) {
    if (lostAccess != null) {
      return lostAccess;
    }
    Configuration configuration = database.record.getConfiguration();
    if (configuration.getBlockWrites()) {
      return Code.BLOCKED.because("block_writes was set before a write had been stored");
    }
    long limitBytes = configuration.getSizeLimitBytes();
    long bytes = (long) version.revision.getPagesInUse() * Page.BYTES;
    return limitBytes > 0 && bytes > limitBytes && grows(version)
        ? Code.BLOCKED.because("size_limit was lowered before a write had been stored")
        : null;
  }

  private static boolean grows(Version version) {
    Version.Changes changes = version.changes;
    return changes != null
        && version.revision.getPagesInUse() > changes.previous().revision.getPagesInUse();
  }
}
