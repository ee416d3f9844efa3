package dev.flotilla.backup.upload;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.SnapshotParts;
import dev.flotilla.backup.archive.SnapshotParts.Reserved;
import dev.flotilla.wire.backup.IndexedPart;
import dev.flotilla.wire.backup.Manifest;
import dev.flotilla.wire.backup.Part;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Uploads one snapshot. A shard's leaves out the parts that the archive's last one has. If such a
 * part is lost or damaged, it goes under its old name, which mends the earlier snapshots too.
 */
final class SnapshotWriter {
  private static final int READ_BYTES = 4 << 20;

  /** They are a snapshot's own, so that it takes none from the logs. */
  private static final int SPARE_PUTS = 15;

  private final UploadServices services;
  private final Archive archive;
  private final SnapshotParts parts;
  private final Point point;
  private final BackedUpLog.Copy copy;
  private final Manifest.Builder manifest;
  private final OverlappingPuts puts;

  SnapshotWriter(
      UploadServices services, Archive archive, Point point, long termId, BackedUpLog.Copy copy) {
    this.services = services;
    this.archive = archive;
    this.parts = new SnapshotParts(archive);
    this.point = point;
    this.copy = copy;
    this.manifest = copy.manifest().toBuilder().setTermId(termId);
    this.puts =
        new OverlappingPuts(
            services.onLoop().threads(), new Semaphore(isIndexed() ? SPARE_PUTS : 1));
  }

  /** {@code damaged} has names of parts. */
  void write(Set<String> damaged) {
    if (isIndexed()) {
      Map<ByteString, Reserved> earlier = parts.reserveFor(point);
      PartCutter cutter = new PartCutter(services.sizes(), part -> add(part, earlier, damaged));
      readAll(read -> {
        for (int i = 0; i < read.getKeysCount(); i++) {
          cutter.add(read.getKeys(i), read.getValues(i));
        }
      });
      cutter.cut();
    } else {
      readAll(part -> upload(SnapshotParts.nameOf(point, count(part)), part));
    }
    puts.finish();
    archive.put(point, manifest.build());
  }

  private boolean isIndexed() {
    return copy.hasKeys() && archive.isShared();
  }

  private <T> T compute(Supplier<T> work) {
    return services.onLoop().threads().await(supplyAsync(work, services.spareCores()));
  }

  private void readAll(Consumer<Part> sink) {
    for (Optional<Part> read = next(); read.isPresent(); read = next()) {
      sink.accept(read.get());
    }
  }

  private Optional<Part> next() {
    return services.onLoop().await(() -> copy.next(READ_BYTES));
  }

  private void add(Part part, Map<ByteString, Reserved> earlier, Set<String> damaged) {
    int number = count(part);
    IndexedPart own = compute(() -> SnapshotParts.describe(point, number, part));
    Reserved named = earlier.getOrDefault(own.getSha256(), new Reserved(own, false));
    manifest.addIndex(named.part());
    if (!named.isStored() || damaged.contains(named.part().getName())) {
      upload(named.part().getName(), part);
    }
  }

  /** Gives the part's number. */
  private int count(Part part) {
    manifest.setBytes(manifest.getBytes() + part.getSerializedSize());
    return manifest.setParts(manifest.getParts() + 1).getParts() - 1;
  }

  private void upload(String name, Part part) {
    puts.start(() -> compute(() -> parts.prepare(name, part)).run(), () -> {});
  }
}
