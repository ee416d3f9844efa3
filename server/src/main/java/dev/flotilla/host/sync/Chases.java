package dev.flotilla.host.sync;

import com.github.benmanes.caffeine.cache.Cache;
import dev.flotilla.runtime.Caches;
import dev.flotilla.wire.sync.WalPlace;
import java.util.Optional;

/**
 * Follows the syncs of libSQL replicas that are under way. A replica tells of no failure, so we
 * learn of one only when it asks from the same place again.
 */
final class Chases {
  /** One answer may just have been lost, or two connections may have asked at once. */
  private static final int MAX_UNANSWERED = 2;

  /** For how many requests a generation goes on after its end has failed. */
  private static final int REPRIEVE_REQUESTS = 500;

  private static final int MAX_PLACES = 4_096;

  enum Sent {
    FRAMES,
    /** The last of them is uncommitted, and ends the sync. */
    LAST_FRAMES,
    END_OF_GENERATION,
    /** One uncommitted frame, only so that the client opens a transaction and closes it. */
    NUDGE
  }

  /**
   * @param from where the replica was before its last answer
   * @param answers how many with frames it has had in this sync
   */
  record Chase(WalPlace from, Sent sent, int answers) {}

  private record Place(long sequence, WalPlace place) {}

  /** The last answers from a place, after which nobody has come to where they lead. */
  private record Unanswered(Sent sent, int times) {}

  private final Cache<Place, Chase> expected = Caches.bounded(MAX_PLACES).build();
  private final Cache<Place, Unanswered> unanswered = Caches.bounded(MAX_PLACES).build();

  /** By the start of their generations. */
  private final Cache<Place, Integer> reprieves = Caches.bounded(MAX_PLACES).build();

  /** The sync that a request from this place goes on with. */
  Optional<Chase> onRequest(long sequence, WalPlace place) {
    Optional<Chase> chase =
        Optional.ofNullable(expected.asMap().remove(new Place(sequence, place)));
    chase.ifPresent(it -> unanswered.invalidate(new Place(sequence, it.from())));
    Place start = new Place(sequence, WalLog.startOf(place.getGeneration()));
    if (failedToEnd(sequence, place)) {
      reprieves.put(start, REPRIEVE_REQUESTS);
    } else {
      reprieves.asMap().computeIfPresent(start, (_, left) -> left > 1 ? left - 1 : null);
    }
    return chase;
  }

  void onSent(long sequence, Chase chase, WalPlace next) {
    expected.put(new Place(sequence, next), chase);
    unanswered
        .asMap()
        .merge(
            new Place(sequence, chase.from()),
            new Unanswered(chase.sent(), 1),
            (old, now) ->
                isFrames(old) && isFrames(now) ? new Unanswered(now.sent(), old.times() + 1) : now);
  }

  /** Whether the frames for this place conflict with the replica's log, as far as we can tell. */
  boolean failedToStore(long sequence, WalPlace place) {
    Unanswered last = unanswered.getIfPresent(new Place(sequence, place));
    return last != null && last.times() >= MAX_UNANSWERED;
  }

  /** A replica cannot empty its log while any connection reads its file. */
  boolean failedToEnd(long sequence, WalPlace place) {
    Unanswered last = unanswered.getIfPresent(new Place(sequence, place));
    return last != null && last.sent() == Sent.END_OF_GENERATION;
  }

  boolean hasReprieve(long sequence, int generation) {
    return reprieves.getIfPresent(new Place(sequence, WalLog.startOf(generation))) != null;
  }

  private static boolean isFrames(Unanswered answers) {
    return answers.sent() == Sent.FRAMES || answers.sent() == Sent.LAST_FRAMES;
  }
}
