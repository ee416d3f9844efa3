package dev.flotilla.object.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.object.cache.PageCache;
import dev.flotilla.pages.Page;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What a version can still read from memory, once later commits have been stored. */
class RecentPagesTest {
  private static final int PAGES = 400;

  private final WorkingCopy pages =
      new WorkingCopy(/* reader= */ null, Volume.getDefaultInstance(), new PageCache(8 << 20));
  private final Deque<Version> unstored = new ArrayDeque<>();

  @Test
  void aReaderKeepsThePagesThatOverlappingCommitsRewrite() {
    commit(2);
    commit(2);
    Version read = commit(3);
    commit(2, 3);
    commit(2, 3);
    store(4);

    assertThat(writerOf(read, 2)).hasValue(2);
    assertThat(writerOf(read, 3)).hasValue(3);
  }

  @Test
  void aDatabaseThatHasFallenQuietHoldsNone() {
    commit(2);
    Version last = commit(2);
    store(2);

    assertThat(last.onHeap(2)).isNull();
    assertThat(commit(3).recent).isSameAs(RecentPages.NONE);
    assertThat(writerOf(last, 2)).hasValue(2);
  }

  @Test
  void noVersionReadsAnothersPage() {
    Random random = new Random(1);
    List<Version> versions = new ArrayList<>();
    List<long[]> writers = new ArrayList<>();
    long[] writer = new long[PAGES + 1];
    int found = 0;
    for (int step = 0; step < 5_000; step++) {
      int count = random.nextInt(50) == 0 ? 200 : 3;
      int[] numbers = random.ints(count, 1, PAGES + 1).distinct().sorted().toArray();
      versions.add(commit(numbers));
      Arrays.stream(numbers).forEach(number -> writer[number] = pages.head().number);
      writers.add(writer.clone());
      store(Math.min(unstored.size(), random.nextInt(3)));
      for (int read = 0; read < 20; read++) {
        int at = Math.max(0, step - random.nextInt(200));
        int number = 1 + random.nextInt(PAGES);
        OptionalLong seen = writerOf(versions.get(at), number);
        if (seen.isPresent()) {
          assertThat(seen).hasValue(writers.get(at)[number]);
          found++;
        }
      }
    }
    assertThat(found).isGreaterThan(20_000);
  }

  /** Each page that it writes starts with its version. */
  private Version commit(int... numbers) {
    Version head = pages.head();
    long version = head.number + 1;
    Page[] written = new Page[numbers.length];
    Arrays.fill(
        written,
        new Page(version, ByteBuffer.allocate(Page.BYTES).putLong(version).array(), 0, false));
    Version next =
        new Version(
            Revision.newBuilder().setVersion(version).setPageCount(PAGES).build(),
            /* deleteCeiling= */ 0,
            pages.newContentId(),
            head.schema,
            new Version.Changes(head, numbers, written, numbers.length, /* spill= */ null));
    pages.publish(next);
    unstored.add(next);
    return next;
  }

  private void store(int commits) {
    for (int i = 0; i < commits; i++) {
      pages.markStored(unstored.remove());
    }
  }

  private OptionalLong writerOf(Version version, int number) {
    byte[] page = new byte[Page.BYTES];
    return pages.copy(version, version.number, number, MemorySegment.ofArray(page), 0)
        ? OptionalLong.of(ByteBuffer.wrap(page).getLong())
        : OptionalLong.empty();
  }
}
