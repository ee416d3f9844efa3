package dev.flotilla.backup;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Compares the end of an archive with the state of a log that has been cut past it. The latest
 * entry that the state can speak for decides, since two histories never meet again.
 */
record LastCommits(Archive archive, Source.Witness witness) {
  /** The backup waits meanwhile, so only so much is read. */
  private static final long MAX_BYTES = 128 << 20;

  /** What a request to the store is worth. */
  private static final long OBJECT_BYTES = 128 << 10;

  boolean differ(Chain chain) {
    long bytes = 0;
    for (Segment segment : segmentsUpTo(chain).reversed()) {
      if (bytes >= MAX_BYTES || segment.end().era() != chain.end().era()) {
        break;
      }
      bytes += segment.bytes() + OBJECT_BYTES;
      for (ByteString entry : archive.entriesIfSound(segment).reversed()) {
        Optional<Boolean> isApplied = witness.hasApplied(entry);
        if (isApplied.isPresent()) {
          return !isApplied.get();
        }
      }
    }
    return false;
  }

  /** The newest snapshot may have come after the last commit. */
  private List<Segment> segmentsUpTo(Chain chain) {
    List<Segment> segments = new ArrayList<>();
    archive.before(chain.snapshot()).stream()
        .flatMap(earlier -> earlier.segments().stream())
        .takeWhile(it -> !it.end().isAfter(chain.snapshot().position()))
        .forEach(segments::add);
    segments.addAll(chain.segments());
    return segments;
  }
}
