package dev.flotilla.backup;

import com.google.protobuf.ByteString;
import dev.flotilla.wire.raft.Position;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Compares the end of an archive with a log that has the same positions. A position names one entry
 * only while no disk goes back: a fleet that is set back elects its leaders in the same terms
 * again.
 *
 * @param log gives some of the entries after a position, or nothing if it has been cut past that
 */
record Overlap(Archive archive, Function<Position, Optional<Source.Stretch>> log) {
  /** One may hold only the start of a term, which is the same in both histories. */
  private static final int SEGMENTS = 3;

  boolean differs(Chain chain) {
    List<Segment> segments =
        chain.segments().isEmpty()
            ? archive.before(chain.snapshot()).map(Chain::segments).orElse(List.of())
            : chain.segments();
    return segments.reversed().stream().limit(SEGMENTS).anyMatch(this::differs);
  }

  private boolean differs(Segment segment) {
    Optional<Source.Stretch> next = log.apply(segment.previous());
    List<ByteString> rest = next.isEmpty() ? List.of() : archive.entriesIfSound(segment);
    while (next.isPresent() && !rest.isEmpty()) {
      List<ByteString> own = next.get().entries();
      int count = Math.min(own.size(), rest.size());
      if (!own.subList(0, count).equals(rest.subList(0, count))) {
        return true;
      }
      rest = rest.subList(count, rest.size());
      next = rest.isEmpty() ? Optional.empty() : log.apply(next.get().last());
    }
    return false;
  }
}
