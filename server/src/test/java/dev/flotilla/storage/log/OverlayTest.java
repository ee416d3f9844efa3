package dev.flotilla.storage.log;

import static dev.flotilla.storage.Space.STATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.Tables;
import dev.flotilla.storage.View;
import dev.flotilla.storage.rocks.StoreFolder;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverlayTest {
  private static final byte[] KEY = {1};
  private static final byte[] VALUE = {2};

  private final FakeTables tables = new FakeTables();
  private final Overlay overlay = new Overlay(tables);

  @Test
  void aLayerIsEmptiedOnlyOnceItsLastReaderHasGone() {
    overlay.write(new Batch().put(STATE, KEY, VALUE));
    assertThat(overlay.get(STATE, KEY)).isEqualTo(VALUE);
    overlay.scanPrefix(STATE, VALUE).close();
    View.Scan early = overlay.scanPrefix(STATE, KEY);
    Store.Snapshot snapshot = overlay.snapshot();
    Layer layer = overlay.freeze();
    overlay.drop(layer);

    early.close();
    early.close();
    assertThat(snapshot.get(STATE, KEY)).isEqualTo(VALUE);
    try (View.Scan late = snapshot.scanPrefix(STATE, KEY)) {
      snapshot.close();
      snapshot.close();
      assertThat(late.next()).isTrue();
      assertThat(late.value()).isEqualTo(VALUE);
    }
    assertThat(layer.tryHold()).isFalse();
  }

  @Test
  void valuesOfEverySizeComeBackWhole() {
    for (int bytes = 0; bytes < 4 << 20; bytes = 2 * bytes + 1) {
      byte[] value = new byte[bytes];
      new Random(bytes).nextBytes(value);
      overlay.write(new Batch().put(STATE, Ints.toByteArray(bytes), value).put(STATE, KEY, VALUE));

      assertThat(overlay.get(STATE, Ints.toByteArray(bytes))).isEqualTo(value);
      assertThat(overlay.get(STATE, KEY)).isEqualTo(VALUE);
    }
  }

  @Test
  void theTablesNeverHearOfANewKeyThatIsDeletedBeforeTheCheckpoint() {
    overlay.write(new Batch().putNew(STATE, KEY, VALUE).delete(STATE, KEY));

    assertThat(overlay.freeze().netChanges()).isEmpty();
  }

  @Test
  void aKeyThatAnEarlierCheckpointHasIsDeletedEvenIfItWasNewSince() {
    overlay.write(new Batch().putNew(STATE, KEY, VALUE));
    assertThat(overlay.freeze().netChanges()).singleElement().isInstanceOf(Batch.Put.class);

    overlay.write(new Batch().delete(STATE, KEY).putNew(STATE, KEY, VALUE).delete(STATE, KEY));

    assertThat(overlay.freeze().netChanges()).singleElement().isInstanceOf(Batch.Delete.class);
  }

  @Test
  void aBitThatFlipsInAValueReachesNoReaderAndNoCheckpoint() throws Exception {
    overlay.write(new Batch().put(STATE, KEY, VALUE));
    Layer layer = overlay.freeze();
    ((byte[][]) field(field(layer, "changes"), "chunks"))[0][0] ^= 1;

    assertFindsDamage(() -> overlay.get(STATE, KEY));
    assertFindsDamage(() -> overlay.snapshot().get(STATE, KEY));
    assertFindsDamage(() -> overlay.snapshot().scanPrefix(STATE, KEY).next());
    assertFindsDamage(() -> layer.netChanges().iterator().next());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBitThatFlipsInAKeyReachesNoScanAndNoCheckpoint(boolean isDelete) throws Exception {
    overlay.write(isDelete ? new Batch().delete(STATE, KEY) : new Batch().put(STATE, KEY, VALUE));
    Layer layer = overlay.freeze();
    SortedKeys keys = layer.keys(STATE);
    ((long[]) field(keys, "words"))[keys.ceiling(KEY) + 1] ^= 1L << 60;

    assertFindsDamage(() -> overlay.snapshot().scan(STATE, KEY, new byte[] {100}).next());
    assertFindsDamage(() -> layer.netChanges().iterator().next());
  }

  @Test
  void aFetchedValueIsNotReadFromTheTablesAgain() {
    tables.value = VALUE;
    assertThat(overlay.fetch(STATE, KEY, Runnable::run)).isCompleted();
    overlay.write(new Batch().put(STATE, VALUE, VALUE));
    overlay.drop(overlay.freeze());

    assertThat(overlay.fetch(STATE, KEY, _ -> {})).isCompleted();
    assertThat(overlay.get(STATE, KEY)).isEqualTo(VALUE);
    assertThat(tables.reads).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFetchedValueNeverOutlivesAChange(boolean isRange) {
    tables.value = VALUE;
    var _ = overlay.fetch(STATE, KEY, Runnable::run);

    overlay.write(
        isRange ? new Batch().deleteRange(STATE, KEY, VALUE) : new Batch().delete(STATE, KEY));
    assertThat(overlay.get(STATE, KEY)).isNull();
    tables.value = null;
    overlay.drop(overlay.freeze());

    assertThat(overlay.get(STATE, KEY)).isNull();
  }

  @Test
  void aFetchThatEndsAfterItsKeyHasChangedIsNotUsed() {
    Queue<Runnable> reads = new ArrayDeque<>();
    var _ = overlay.fetch(STATE, KEY, reads::add);
    overlay.write(new Batch().put(STATE, KEY, VALUE));
    overlay.drop(overlay.freeze());

    reads.remove().run(); // It saw the tables as they were before the checkpoint.
    tables.value = VALUE;

    assertThat(overlay.get(STATE, KEY)).isEqualTo(VALUE);
  }

  @Test
  void onlyTheLatestFetchesAreKept() {
    for (int i = 0; i <= FetchedValues.MAX_KEYS; i++) {
      var _ = overlay.fetch(STATE, Ints.toByteArray(i), Runnable::run);
    }
    tables.reads = 0;

    assertThat(overlay.get(STATE, Ints.toByteArray(1))).isNull();
    assertThat(tables.reads).isZero();
    assertThat(overlay.get(STATE, Ints.toByteArray(0))).isNull();
    assertThat(tables.reads).isOne();
  }

  private static void assertFindsDamage(ThrowingCallable use) {
    assertThatThrownBy(use)
        .isInstanceOfSatisfying(
            Exception.class, e -> assertThat(StoreFolder.isCorruption(e)).isTrue());
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  /** Every key has one value, at first none. Scans find nothing. */
  private static final class FakeTables implements Tables, Store.Snapshot, View.Scan {
    byte @Nullable [] value;
    int reads;

    @Override
    public void write(Iterable<Batch.Change> changes) {}

    @Override
    public void flush() {}

    @Override
    public Store.Snapshot snapshot() {
      return this;
    }

    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
      reads++;
      return value;
    }

    @Override
    public Scan scan(Space space, byte[] from, byte[] until) {
      return this;
    }

    @Override
    public boolean next() {
      return false;
    }

    @Override
    public boolean seek(byte[] key) {
      return false;
    }

    @Override
    public byte[] key() {
      throw new IllegalStateException();
    }

    @Override
    public byte[] value() {
      throw new IllegalStateException();
    }

    @Override
    public void close() {}
  }
}
