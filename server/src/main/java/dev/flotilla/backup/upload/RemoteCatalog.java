package dev.flotilla.backup.upload;

import dev.flotilla.backup.archive.LoopCalls;
import dev.flotilla.backup.archive.TermHistory;
import dev.flotilla.catalog.feed.FeedCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.wire.feed.EpochId;
import dev.flotilla.wire.feed.Read;
import dev.flotilla.wire.raft.Position;
import java.time.Duration;
import java.util.OptionalLong;

/** The catalog as a host sees it, through the routing replicas. Every call blocks. */
record RemoteCatalog(LoopCalls onLoop, RoutingClient routing) implements TermHistory {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** It is also empty if the replicas in reach are behind. */
  @Override
  public OptionalLong termIdAt(Position position) {
    EpochId answer =
        onLoop.await(() ->
            routing.callUntil(
                FeedCalls.EPOCH_ID, CatalogSource.inFeed(position), TIMEOUT, EpochId::hasId));
    return answer.hasId() ? OptionalLong.of(answer.getId()) : OptionalLong.empty();
  }

  /** The next page of entries. */
  dev.flotilla.wire.feed.Segment read(Position after) {
    Read read = Read.newBuilder().setCursor(CatalogSource.inFeed(after)).build();
    return onLoop.await(() -> routing.call(FeedCalls.READ, read, TIMEOUT));
  }
}
