package dev.flotilla.backup.upload;

import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.ArchiveExpiry;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.runtime.Failure;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has an archive expired whenever one more of its snapshots is older than the retention. */
final class ExpiryTimes {
  private static final Logger LOG = LoggerFactory.getLogger(ExpiryTimes.class);

  /** It goes on trying, since the store's clock may not agree yet. */
  private static final int TRIES_PER_RETENTION = 60;

  private final Archive archive;
  private final BackedUpLog source;
  private final UploadServices services;
  private final Duration retention;

  private List<Point> snapshots = List.of();

  /** A snapshot that nothing needless comes before. */
  private @Nullable Point kept;

  private long nextTryMillis;
  private boolean isUnderWay;

  ExpiryTimes(Archive archive, BackedUpLog source, UploadServices services) {
    this.archive = archive;
    this.source = source;
    this.services = services;
    this.retention = services.backup().retention();
  }

  synchronized void onListed(List<Point> listed) {
    snapshots = listed;
  }

  synchronized void startIfDue() {
    long now = source.nowMillis();
    if (!isUnderWay
        && now >= nextTryMillis
        && snapshots.stream()
            .anyMatch(it -> !it.equals(kept) && now - it.timeMillis() >= retention.toMillis())) {
      isUnderWay = true;
      nextTryMillis = now + retention.dividedBy(TRIES_PER_RETENTION).toMillis();
      start(() -> {
        try {
          new ArchiveExpiry(archive).expire(source.nowMillis(), retention).ifPresent(this::onKept);
        } finally {
          onEnded();
        }
      });
    }
  }

  /** For any thread. */
  void startInOtherPlaces() {
    start(() -> source.expireOtherPlaces(services.backup()));
  }

  private synchronized void onKept(Point oldest) {
    kept = oldest;
    snapshots = snapshots.stream().filter(it -> it.timeMillis() >= oldest.timeMillis()).toList();
  }

  private synchronized void onEnded() {
    isUnderWay = false;
  }

  private void start(Runnable deletion) {
    services
        .expiryThread()
        .execute(() -> {
          try {
            deletion.run();
          } catch (Failure failure) {
            LOG.warn("Old backups of {} stay for now: {}", archive.title(), failure.getMessage());
          }
        });
  }
}
