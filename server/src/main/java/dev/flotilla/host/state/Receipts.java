package dev.flotilla.host.state;

import static dev.flotilla.storage.Space.STATE;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.Holdings;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.host.LateAnswer;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Receipt;
import dev.flotilla.wire.shard.WriteKey;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * What a data shard remembers for at least a day, so that a request is not applied twice.
 *
 * <pre>
 * e                      the shard's age, in periods
 * r day a account        the bytes of the account's large receipts
 * r day b account        the bytes of all the account's receipts
 * r day f edge           the edge's attempts up to this number may no longer start
 * r day k sequence key   Receipt of the write that had this idempotency key, or a stream's last turn,
 *                        or the last try that left the key unused
 * r day s account        how many of the account's streams have their turns kept
 * r day w edge           the highest number of the edge's attempts that has written
 * </pre>
 *
 * <p>Days come from the shard's age, which its leaders count on their monotonic clocks, so a wall
 * clock that jumps forgets nothing early. Today and yesterday are kept.
 */
public final class Receipts {
  public static final Duration PERIOD = Duration.ofMinutes(10);
  private static final long PERIODS_A_DAY = Duration.ofDays(1).dividedBy(PERIOD);

  /** Answers count as no account's storage, so larger ones than this are bounded by the day. */
  private static final int SMALL_BYTES = 4 << 10;

  private static final long LARGE_BYTES_A_DAY = 128 << 20;

  /** Of one account. They take about a gigabyte. */
  private static final long STREAMS_A_DAY = 1 << 24;

  /** An account with fewer bytes of receipts today is far from its bound. */
  private static final long MODEST_BYTES = 16 << 20;

  /** More than a receipt's first field takes. */
  public static final int START_BYTES = 32;

  private static final int NOTED_TAG = Receipt.NOTED_FIELD_NUMBER << 3;

  private final View store;
  private final int shard;
  private final Buffer receiptStart = new Buffer();

  /** The stored fences, by edge. Every query is checked against them. */
  private final Map<Long, Long> fences = new HashMap<>();

  /** By edge, what today's records of the highest attempt lack until the next checkpoint. */
  private final Map<Long, Long> unstoredAttempts = new HashMap<>();

  /** By edge, what those records have. */
  private final Map<Long, Long> storedAttempts;

  /** By sequence number. It only steers a leader's refusals, so it need not be stored. */
  private final Map<Long, Long> bytesOfDatabases = new HashMap<>();

  /** By account, the sum of its databases' bytes above. */
  private final Map<Long, Long> attributedBytes = new HashMap<>();

  private long age;

  Receipts(View store, int shard) {
    this.store = store;
    this.shard = shard;
    this.age = ageIn(store, shard);
    this.storedAttempts = highestByEdge('w', today());
    loadFences();
  }

  /** By its sequence number, the prefixes of a database's receipts, which may hold its rows. */
  public static LongFunction<List<byte[]>> prefixesIn(View store, int shard) {
    long today = ageIn(store, shard) / PERIODS_A_DAY;
    return sequence ->
        List.of(
            ofDatabase(shard, today - 1, sequence).bytes(),
            ofDatabase(shard, today, sequence).bytes());
  }

  private static long ageIn(View store, int shard) {
    byte[] stored = store.get(STATE, Shard.key(shard, 'e').bytes());
    return stored == null ? PERIODS_A_DAY : Longs.fromByteArray(stored);
  }

  /** The command for the last part of a commit, with its request's receipt. */
  public static ByteString attach(Receipt receipt, CommitEntry commit) {
    return commit.commandWith(receipt.toByteArray(), !receipt.getKey().isEmpty());
  }

  public static Receipt of(CommitEntry commit) {
    return Records.parse(Receipt.parser(), commit.receipt());
  }

  public boolean isFenced(long edge, long attempt) {
    return !fences.isEmpty() && attempt <= fences.getOrDefault(edge, -1L);
  }

  public Optional<Receipt> find(long sequence, String key) {
    return find(today(), sequence, key).or(() -> find(today() - 1, sequence, key));
  }

  /** Whether a write under that key has been committed. */
  public boolean isUsed(long sequence, String key) {
    return find(sequence, key).filter(it -> !it.hasUnused()).isPresent();
  }

  /** What {@link #find} may read. */
  Stream<byte[]> keysOf(long sequence, String key) {
    return Stream.of(key(today(), sequence, key), key(today() - 1, sequence, key));
  }

  /** Gives a database's first receipt at or after a key. The function is for any thread. */
  public Function<String, Optional<Receipt>> inOrderOfKey(long sequence) {
    long today = today();
    return key ->
        Stream.of(today, today - 1)
            .flatMap(day -> firstFrom(day, sequence, key).stream())
            .min(Comparator.comparing(Receipt::getKey));
  }

  private Optional<Receipt> firstFrom(long day, long sequence, String key) {
    try (View.Scan scan = store.scan(STATE, key(day, sequence, key), key(day, sequence + 1, ""))) {
      return scan.next()
          ? Optional.of(Records.parse(Receipt.parser(), scan.value()))
          : Optional.empty();
    }
  }

  void fence(Attempt attempt, Batch batch) {
    long number = fences.merge(attempt.getEdge(), attempt.getNumber(), Math::max);
    batch.put(
        STATE, day(today()).tag('f').int64(attempt.getEdge()).bytes(), Longs.toByteArray(number));
  }

  void keep(long sequence, Receipt receipt, Batch batch) {
    batch.put(STATE, key(today(), sequence, receipt.getKey()), receipt.toByteArray());
  }

  void keep(long account, CommitEntry commit, Batch batch) {
    Receipt receipt = of(commit);
    if (commit.isOfFormat1()) {
      keep(commit.layer(), receipt, batch);
      return;
    }
    List<Receipt> keyed = new ArrayList<>(1);
    if (!receipt.getKey().isEmpty()) {
      keyed.add(withinBound(account, receipt.toBuilder().clearEarlier().build(), batch));
    }
    for (WriteKey earlier : receipt.getEarlierList()) {
      keyed.add(
          Receipt.newBuilder()
              .setKey(earlier.getKey())
              .setContext(earlier.getContext())
              .setCommittedUnderKey(!receipt.getKey().isEmpty())
              .build());
    }
    if (!keyed.isEmpty()) {
      keepCounted(account, commit.layer(), keyed, batch);
    }
    if (!receipt.getStream().isEmpty()) {
      keepTurn(account, commit.layer(), receipt, batch);
    }
  }

  void keep(LateAnswer late, Batch batch) {
    // A transaction may have committed a write under that key meanwhile.
    if (late.getReceipt().hasUnused() && isUsed(late.getSequence(), late.getReceipt().getKey())) {
      return;
    }
    Receipt receipt = withinBound(late.getAccount(), late.getReceipt(), batch);
    keepCounted(late.getAccount(), late.getSequence(), List.of(receipt), batch);
  }

  private void keepTurn(long account, long sequence, Receipt receipt, Batch batch) {
    if (find(today(), sequence, receipt.getStream()).isEmpty()) {
      byte[] key = day(today()).tag('s').int64(account).bytes();
      long streams = count(key) + 1;
      if (streams > STREAMS_A_DAY) {
        return;
      }
      batch.put(STATE, key, Longs.toByteArray(streams));
    }
    keep(
        sequence,
        Receipt.newBuilder().setKey(receipt.getStream()).setTurn(receipt.getTurn()).build(),
        batch);
  }

  /** Past its account's bound it is kept without the answer, and still stops a repeat. */
  private Receipt withinBound(long account, Receipt receipt, Batch batch) {
    if (receipt.getAnswer().size() > SMALL_BYTES) {
      byte[] key = day(today()).tag('a').int64(account).bytes();
      long bytes = count(key) + receipt.getAnswer().size();
      if (bytes <= LARGE_BYTES_A_DAY) {
        batch.put(STATE, key, Longs.toByteArray(bytes));
      } else {
        return receipt.toBuilder().clearAnswer().build();
      }
    }
    return receipt;
  }

  private void keepCounted(long account, long sequence, List<Receipt> receipts, Batch batch) {
    long before = bytesToday(account);
    long bytes = before;
    for (Receipt receipt : receipts) {
      // The idempotency key is stored twice: in the record's key, and in its value.
      bytes += receipt.getKey().length() + receipt.getSerializedSize();
      keep(sequence, receipt, batch);
    }
    batch.put(STATE, allBytes(account), Longs.toByteArray(bytes));
    if (bytes > MODEST_BYTES) {
      bytesOfDatabases.merge(sequence, bytes - before, Long::sum);
      attributedBytes.merge(account, bytes - before, Long::sum);
    }
  }

  /**
   * Whether one more key fits a database's share of its account's room, which one alone may fill.
   */
  public boolean hasRoomFor(long account, long sequence, long bytesADay) {
    long ofAccount = bytesToday(account);
    // Bytes from before a restart may be any database's, so they count as the asker's.
    long unattributed = ofAccount - attributedBytes.getOrDefault(account, 0L);
    return ofAccount < bytesADay
        || FairShare.TWO_THIRDS.allows(
            Holdings.counted(unattributed + bytesOfDatabases.getOrDefault(sequence, 0L), ofAccount),
            FairPool.sizeFor(bytesADay) - ofAccount - START_BYTES);
  }

  /** The bytes of the receipts that the account's commits here have left today. */
  public long bytesToday(long account) {
    return count(allBytes(account));
  }

  private byte[] allBytes(long account) {
    return day(today()).tag('b').int64(account).bytes();
  }

  private long count(byte[] key) {
    byte[] stored = store.get(STATE, key);
    return stored == null ? 0 : Longs.fromByteArray(stored);
  }

  /** Takes a {@link Receipt} as it was logged. */
  void noteAttempt(ByteString receipt) {
    WireReader at =
        new WireReader()
            .open(
                receiptStart
                    .clear()
                    .put(receipt.substring(0, Math.min(receipt.size(), START_BYTES))));
    if (!at.next() || at.field() != Receipt.ATTEMPT_FIELD_NUMBER) {
      return;
    }
    WireReader attempt = new WireReader().enter(at);
    // The flag comes second, where an older receipt may have a long answer.
    if (at.until() < receipt.size() && receipt.byteAt(at.until()) == NOTED_TAG) {
      unstoredAttempts.merge(
          attempt.number(Attempt.EDGE_FIELD_NUMBER),
          attempt.number(Attempt.NUMBER_FIELD_NUMBER),
          Math::max);
    }
  }

  /** By edge, the highest number of its attempts that had written by the last checkpoint. */
  public Map<Long, Long> highestAttempts() {
    return highestByEdge('w', today() - 1);
  }

  void checkpoint(Batch batch) {
    unstoredAttempts.forEach((edge, number) -> {
      byte[] key = day(today()).tag('w').int64(edge).bytes();
      batch.put(STATE, key, Longs.toByteArray(storedAttempts.merge(edge, number, Math::max)));
    });
    unstoredAttempts.clear();
  }

  void growOlder(Batch batch) {
    checkpoint(batch);
    age++;
    batch.put(STATE, Shard.key(shard, 'e').bytes(), Longs.toByteArray(age));
    if (age % PERIODS_A_DAY == 0) {
      batch.deleteRange(STATE, day(today() - 2).bytes(), day(today() - 1).bytes());
      storedAttempts.clear();
      bytesOfDatabases.clear();
      attributedBytes.clear();
      loadFences();
    }
  }

  private void loadFences() {
    fences.clear();
    fences.putAll(highestByEdge('f', today() - 1));
  }

  private Map<Long, Long> highestByEdge(char kind, long firstDay) {
    Map<Long, Long> highest = new HashMap<>();
    for (long day = firstDay; day <= today(); day++) {
      byte[] prefix = day(day).tag(kind).bytes();
      try (View.Scan scan = store.scanPrefix(STATE, prefix)) {
        while (scan.next()) {
          long edge = ByteBuffer.wrap(scan.key()).getLong(prefix.length);
          highest.merge(edge, Longs.fromByteArray(scan.value()), Math::max);
        }
      }
    }
    return highest;
  }

  private Optional<Receipt> find(long day, long sequence, String key) {
    return Optional.ofNullable(
        Records.get(store, STATE, key(day, sequence, key), Receipt.parser()));
  }

  private byte[] key(long day, long sequence, String key) {
    return ofDatabase(shard, day, sequence).text(key).bytes();
  }

  private static Key ofDatabase(int shard, long day, long sequence) {
    return day(shard, day).tag('k').int64(sequence);
  }

  private Key day(long day) {
    return day(shard, day);
  }

  private static Key day(int shard, long day) {
    return Shard.key(shard, 'r').int64(day);
  }

  private long today() {
    return age / PERIODS_A_DAY;
  }
}
