package dev.flotilla.backup;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.Segment;
import dev.flotilla.backup.archive.SnapshotParts;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import dev.flotilla.wire.catalog.Entry;
import java.util.List;
import java.util.stream.Stream;

/** Lays an archive out by hand. */
public final class ArchivedLog {
  public final Archive archive;
  public long term = 1;
  public long termId;
  public long index;
  Point end = new Point(Point.position(1, 0), 0);

  public ArchivedLog(Archive archive) {
    this.archive = archive;
  }

  public void snapshot(long timeMillis, Entry... entries) {
    List<ByteString> values = Stream.of(entries).map(Entry::toByteString).toList();
    snapshot(timeMillis, Part.newBuilder().addAllValues(values).build(), Manifest.newBuilder());
  }

  public void snapshot(long timeMillis, Part part, Manifest.Builder manifest) {
    end = new Point(Point.position(term, index), timeMillis);
    new SnapshotParts(archive).prepare(SnapshotParts.nameOf(end, 0), part).run();
    archive.put(end, manifest.setParts(1).setTermId(termId).build());
  }

  public void add(long timeMillis, ByteString... entries) {
    index += entries.length;
    Point next = new Point(Point.position(term, index), timeMillis);
    archive.put(new Segment(end.position(), next, 0), termId, List.of(entries));
    end = next;
  }

  public void mark(long timeMillis) {
    archive.mark(new Point(end.position(), timeMillis));
  }
}
