package dev.flotilla.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** What every store promises. Keys and values are written here in hexadecimal. */
public abstract class StoreContract {
  private static final HexFormat HEX = HexFormat.of();

  protected abstract Store store();

  /** Runs {@code work} on the store's loop, and waits for its future. */
  protected abstract void onLoop(Supplier<CompletableFuture<Void>> work);

  /** Ends the process once all is synced, and starts another on the same disk. */
  protected abstract void restart() throws Exception;

  @Test
  void changesApplyInOrderAndSpacesAreSeparate() {
    write(
        new Batch()
            .put(Space.LOG, hex("01"), hex("aa"))
            .put(Space.STATE, hex("01"), hex("bb"))
            .put(Space.STATE, hex("02"), hex("cc"))
            .delete(Space.STATE, hex("02"))
            .put(Space.STATE, hex("03"), hex("")));

    assertThat(store().get(Space.LOG, hex("01"))).isEqualTo(hex("aa"));
    assertThat(store().get(Space.ROUTING, hex("01"))).isNull();
    assertThat(all(store(), "00", "ff")).containsExactly("01=bb", "03=");
  }

  @Test
  void scanIsUnsignedHalfOpenAndSeeksBothWays() {
    put("01", "7f", "80", "8000", "fe");

    assertThat(all(store(), "7f", "fe")).containsExactly("7f=7f", "80=80", "8000=8000");
    try (View.Scan scan = store().scan(Space.STATE, hex("01"), hex("fe"))) {
      assertThat(scan.seek(hex("7f01"))).isTrue();
      assertThat(scan.key()).isEqualTo(hex("80"));
      assertThat(scan.seek(hex("81"))).isFalse();
      assertThat(scan.seek(hex("01"))).isTrue();
      assertThat(scan.next()).isTrue();
      assertThat(scan.key()).isEqualTo(hex("7f"));
    }
  }

  @Test
  void snapshotsAndScansIgnoreLaterWrites() {
    put("01", "02");
    Store.Snapshot snapshot = store().snapshot();
    try (snapshot;
        View.Scan scan = store().scanPrefix(Space.STATE, hex("02"))) {
      write(new Batch().deleteRange(Space.STATE, hex("00"), hex("03")));
      put("03");

      assertThat(snapshot.get(Space.STATE, hex("01"))).isEqualTo(hex("01"));
      assertThat(all(snapshot, "00", "ff")).containsExactly("01=01", "02=02");
      assertThat(scan.next()).isTrue();
      assertThat(all(store(), "00", "ff")).containsExactly("03=03");
    }
    assertThatIllegalStateException().isThrownBy(() -> snapshot.get(Space.STATE, hex("01")));
  }

  @Test
  void syncsCompleteInCallOrderWithOrWithoutWrites() {
    List<Integer> completed = new ArrayList<>();
    onLoop(() -> {
      store().write(new Batch().put(Space.LOG, hex("01"), hex("01")));
      CompletableFuture<Void> nested =
          store()
              .sync()
              .thenRun(() -> completed.add(1))
              .thenCompose(_ -> store().sync())
              .thenRun(() -> completed.add(3));
      store().sync().thenRun(() -> completed.add(2));
      return nested;
    });

    assertThat(completed).containsExactly(1, 2, 3);
  }

  @Test
  void restartKeepsSyncedWritesAndTheIncarnation() throws Exception {
    long incarnation = store().incarnation();
    put("01");

    restart();

    assertThat(all(store(), "00", "ff")).containsExactly("01=01");
    assertThat(store().incarnation()).isEqualTo(incarnation).isNotZero();
  }

  /** Keys and bounds fall on both sides of the 13 bytes that prefix filters look at. */
  @Test
  void randomScansAgreeWithSortedMapAcrossRestarts() throws Exception {
    Random random = new Random(1);
    NavigableMap<String, String> model = new TreeMap<>();
    for (int round = 0; round < 6; round++) {
      Batch batch = new Batch();
      for (int change = 0; change < 40; change++) {
        String key = randomKey(random);
        if (random.nextInt(20) == 0) {
          batch.deleteRange(Space.STATE, hex(key), Key.after(hex(key)));
          model.subMap(key, after(key)).clear();
        } else {
          batch.put(Space.STATE, hex(key), hex("0" + round));
          model.put(key, "0" + round);
        }
      }
      write(batch);
      for (int scan = 0; scan < 300; scan++) {
        String[] bounds = {randomKey(random), randomKey(random)};
        bounds[1] = random.nextBoolean() ? after(bounds[0]) : bounds[1];
        Arrays.sort(bounds);
        assertThat(all(store(), bounds[0], bounds[1]))
            .as("from %s until %s", bounds[0], bounds[1])
            .isEqualTo(
                model.subMap(bounds[0], bounds[1]).entrySet().stream()
                    .map(Object::toString)
                    .toList());
      }
      restart();
    }
  }

  private static String randomKey(Random random) {
    StringBuilder key = new StringBuilder("01".repeat(11));
    for (int more = random.nextInt(1, 5); more > 0; more--) {
      key.append(List.of("00", "01", "02", "ff").get(random.nextInt(4)));
    }
    return key.toString();
  }

  private static String after(String key) {
    return HEX.formatHex(Key.after(hex(key)));
  }

  private void put(String... keys) {
    Batch batch = new Batch();
    for (String key : keys) {
      batch.put(Space.STATE, hex(key), hex(key));
    }
    write(batch);
  }

  private void write(Batch batch) {
    onLoop(() -> {
      store().write(batch);
      return store().sync();
    });
  }

  private static List<String> all(View view, String from, String until) {
    List<String> found = new ArrayList<>();
    try (View.Scan scan = view.scan(Space.STATE, hex(from), hex(until))) {
      while (scan.next()) {
        found.add(HEX.formatHex(scan.key()) + "=" + HEX.formatHex(scan.value()));
      }
    }
    return found;
  }

  private static byte[] hex(String text) {
    return HEX.parseHex(text);
  }
}
