package dev.flotilla.object.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.pages.Page;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PageCacheTest {
  private final PageCache cache = new PageCache(64 * Page.BYTES);
  private final Random random = new Random(1);

  @Test
  void givesTheLastVersionOfAPageOrNothing() {
    List<Long> owners = List.of(cache.newName(), cache.newName(), cache.newName());
    Map<List<Long>, Page> last = new HashMap<>();
    int hits = 0;
    for (int version = 0; version < 5_000; version++) {
      long owner = owners.get(random.nextInt(owners.size()));
      int number = random.nextInt(1, 50);
      List<Long> name = List.of(owner, (long) number);
      Page found = cache.get(owner, number, version, new byte[Page.BYTES]);
      if (found != null) {
        assertThat(fields(found)).isEqualTo(fields(last.get(name)));
        hits++;
      }
      last.put(name, page(version));
      cache.put(owner, number, last.get(name));
    }
    assertThat(hits).isBetween(1_500, 3_000);
  }

  @Test
  void knowsTheRoomThatItsPresentPagesTake() {
    byte[] full = new byte[Page.BYTES];
    random.nextBytes(full);
    for (byte[] bytes : List.of(new byte[Page.BYTES], full)) {
      for (int number = 1; number <= 200; number++) {
        cache.put(1, number, new Page(1, bytes, 0, false));
      }
      cache.remove(1, 200);
      assertThat(cache.bytesPerPage()).isEqualTo(PageSlab.Gap.of(bytes).recordBytes());
    }
  }

  @Test
  void copiesAPageOnlyForASnapshotThatSeesIt() {
    long owner = cache.newName();
    Page page = page(7);
    cache.put(owner, 2, page);
    byte[] copy = new byte[Page.BYTES];

    assertThat(cache.copy(owner, 2, 6, 1, MemorySegment.ofArray(copy), 0)).isFalse();
    assertThat(cache.copy(owner, 3, 7, 1, MemorySegment.ofArray(copy), 0)).isFalse();
    assertThat(cache.copy(owner, 2, 7, 1, MemorySegment.ofArray(copy), 0)).isTrue();
    assertThat(copy).isEqualTo(page.bytes());
  }

  @Test
  void holdsMorePagesForAsLongAsItBorrows() {
    PageCache large = new PageCache(4 << 20);
    List<Page> pages = Stream.generate(() -> page(1)).limit(8 * large.capacity()).toList();
    int own = fillAndCount(large, pages);

    for (int round = 0; round < 2; round++) {
      large.borrow(4 << 20);
      assertThat(fillAndCount(large, pages)).isGreaterThan(own * 3 / 2);

      large.borrow(0);
      assertThat(countIntact(large, pages)).isBetween(own / 2, own * 5 / 4);
    }
  }

  private static int fillAndCount(PageCache cache, List<Page> pages) {
    for (int index = 0; index < pages.size(); index++) {
      cache.put(1, 1 + index, pages.get(index));
    }
    return countIntact(cache, pages);
  }

  private static int countIntact(PageCache cache, List<Page> pages) {
    int count = 0;
    for (int index = 0; index < pages.size(); index++) {
      Page found = cache.get(1, 1 + index, 1, new byte[Page.BYTES]);
      if (found != null) {
        assertThat(found.bytes()).isEqualTo(pages.get(index).bytes());
        count++;
      }
    }
    return count;
  }

  @Test
  void pagesInUseOutlastAScan() {
    long busy = cache.newName();
    long scanned = cache.newName();
    for (int number = 1; number <= 3; number++) {
      cache.put(busy, number, page(1));
    }
    MemorySegment copy = MemorySegment.ofArray(new byte[Page.BYTES]);
    for (int number = 1; number < 1_000; number++) {
      assertThat(cache.copy(busy, 1, 1, /* used= */ 2, copy, 0)).isTrue();
      cache.put(scanned, number, page(1));
    }
    assertThat(cache.get(busy, 2, 1, new byte[Page.BYTES])).isNotNull();
    assertThat(cache.get(busy, 3, 1, new byte[Page.BYTES])).isNull();
  }

  @Test
  void holdsManyTimesMorePagesThatAreMostlyEmpty() {
    byte[] sparse = new byte[Page.BYTES];
    Arrays.fill(sparse, 0, 20, (byte) 1);
    Arrays.fill(sparse, Page.BYTES - 200, Page.BYTES, (byte) 2);
    int owners = 2 * cache.capacity();
    for (int page = 0; page < 7 * owners; page++) {
      cache.put(page / 7, 1 + page % 7, new Page(1, sparse, 0, false));
    }
    for (int page = 0; page < 7 * owners; page++) {
      Page found = cache.get(page / 7, 1 + page % 7, 1, new byte[Page.BYTES]);
      assertThat(found).isNotNull().extracting(Page::bytes).isEqualTo(sparse);
    }
  }

  @Test
  void pagesOfTheSameHashAreNeverTakenForEachOther() {
    Map<Integer, Long> owners = new HashMap<>();
    long second = 0;
    Long first = null;
    while (first == null) {
      second = random.nextLong();
      first = owners.put(PageIndex.hash(second, 1), second);
    }
    Page page = page(1);
    cache.put(first, 1, page(1));
    assertThat(cache.get(second, 1, 1, new byte[Page.BYTES])).isNull();
    cache.put(second, 1, page);
    assertThat(cache.get(first, 1, 1, new byte[Page.BYTES])).isNull();
    assertThat(fields(cache.get(second, 1, 1, new byte[Page.BYTES]))).isEqualTo(fields(page));
  }

  private static List<Object> fields(Page page) {
    return List.of(
        page.version(), ByteBuffer.wrap(page.bytes()), page.chainCost(), page.inherited());
  }

  private Page page(long version) {
    byte[] bytes = new byte[Page.BYTES];
    random.nextBytes(bytes);
    int gap = random.nextInt(Page.BYTES);
    Arrays.fill(bytes, gap, Math.min(Page.BYTES, gap + random.nextInt(Page.BYTES)), (byte) 0);
    return new Page(version, bytes, random.nextInt(Page.BYTES), random.nextBoolean());
  }
}
