package dev.flotilla.sim;

import com.google.common.primitives.Longs;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.Tables;
import dev.flotilla.storage.log.SegmentFiles;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The bytes of a simulated disk, under the real store: its log's files and its tables. */
final class Platter implements SegmentFiles, Tables {
  /** Far smaller than a real one, so that a small frame tears too. */
  private static final int SECTOR_BYTES = 32;

  /** The files and the tables at one moment. */
  record Contents(Tree files, Image tables) {
    static final Contents EMPTY = new Contents(null, Image.EMPTY);
  }

  /** Ends a thread of the store at the step where its process dies. */
  static final class Killed extends RuntimeException {}

  private final RandomGenerator random;

  /** What a crash may leave: the flushed tables, and then the tables after each later batch. */
  private final List<Image> tables = new ArrayList<>(List.of(Image.EMPTY));

  private Tree files;
  private long stepsLeft = Long.MAX_VALUE;

  Platter(RandomGenerator random) {
    this.random = random;
  }

  Contents contents() {
    return new Contents(files, tables.getLast());
  }

  void restore(Contents contents) {
    files = contents.files;
    tables.clear();
    tables.add(contents.tables);
  }

  void tamper(Batch batch) {
    tables.replaceAll(image -> image.with(batch));
  }

  /** Lets a task that a crash interrupts get some of the way. */
  void runUntilKilled(Runnable task) {
    stepsLeft = random.nextInt(4);
    try {
      task.run();
    } catch (Killed expected) {
      // What it had done stays done.
    }
    stepsLeft = Long.MAX_VALUE;
  }

  /** The tables may have flushed by themselves, at any batch. */
  void dropUnflushed() {
    restore(
        new Contents(files, tables.get(random.nextBoolean() ? 0 : random.nextInt(tables.size()))));
  }

  /** Call it before each step that changes something. */
  void step() {
    if (stepsLeft-- == 0) {
      throw new Killed();
    }
  }

  @Override
  public List<Long> list() {
    List<Long> segments = new ArrayList<>();
    for (Tree file = Tree.ceiling(files, new byte[0]);
        file != null;
        file = Tree.ceiling(files, Tree.successor(file.key()))) {
      segments.add(Longs.fromByteArray(file.key()));
    }
    return segments;
  }

  @Override
  public void read(long segment, byte[] into) {
    System.arraycopy(Arrays.copyOf(file(segment), into.length), 0, into, 0, into.length);
  }

  /** A write that is killed leaves any of its sectors. */
  @Override
  public void write(long segment, int offset, ByteBuffer blocks) {
    byte[] before = file(segment);
    byte[] after = Arrays.copyOf(before, Math.max(before.length, offset + blocks.remaining()));
    if (stepsLeft > 0) {
      blocks.get(0, after, offset, blocks.remaining());
    } else {
      for (int at = 0; at < blocks.remaining(); at += SECTOR_BYTES) {
        if (random.nextInt(4) > 0) {
          blocks.get(at, after, offset + at, SECTOR_BYTES);
        }
      }
    }
    put(segment, after);
    step();
  }

  @Override
  public boolean tryAllocate(long segment, int bytes) {
    step();
    put(segment, new byte[bytes]);
    return true;
  }

  @Override
  public void rename(long segment, long to) {
    byte[] bytes = file(segment);
    delete(segment);
    put(to, bytes);
  }

  @Override
  public void delete(long segment) {
    step();
    byte[] name = Longs.toByteArray(segment);
    files = Tree.remove(files, name, Tree.successor(name));
  }

  @Override
  public void write(Iterable<Batch.Change> changes) {
    Batch batch = new Batch();
    changes.forEach(batch.changes()::add);
    step();
    tables.add(tables.getLast().with(batch));
  }

  @Override
  public void flush() {
    step();
    restore(contents());
  }

  @Override
  public byte[] get(Space space, byte[] key) {
    return tables.getLast().get(space, key);
  }

  @Override
  public Scan scan(Space space, byte[] from, byte[] until) {
    return tables.getLast().scan(space, from, until);
  }

  @Override
  public Store.Snapshot snapshot() {
    return tables.getLast().snapshot();
  }

  private byte[] file(long segment) {
    byte[] name = Longs.toByteArray(segment);
    Tree found = Tree.ceiling(files, name);
    return found != null && Arrays.equals(found.key(), name) ? found.value() : new byte[0];
  }

  private void put(long segment, byte[] bytes) {
    files = Tree.put(files, Longs.toByteArray(segment), bytes);
  }
}
