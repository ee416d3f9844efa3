package dev.flotilla.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import dev.flotilla.catalog.CatalogMap.Call;
import dev.flotilla.catalog.CatalogMap.Precedents;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Release;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Checkpoint;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.feed.Sample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A log on a disk, beside what its entries mean. */
class CatalogLogTest {
  private static final long ACCOUNT = 7;
  private static final int SHARDS = 3;
  private static final int NAMES = 400;

  private final World world = new World(1, Topologies.of("a")).fromLevelFive();
  private final NodeContext context = world.context("a");
  private final SplittableRandom random = new SplittableRandom(1);
  private final TreeMap<Long, Entry> kept = new TreeMap<>();
  private final Map<String, Entry> latest = new HashMap<>();
  private final long[] lastInShard = new long[1 + SHARDS];
  private CatalogLog log = new CatalogLog(context, Space.ROUTING);
  private long sequence;
  private long delivered;

  @Test
  void itShowsTheSameThroughARiseOfTheLevelRestartsAndTrimming() {
    for (int round = 0; round < 24; round++) {
      if (round == 2) {
        raiseLevel();
      }
      churn(5_000);
      deliver(sequence - random.nextInt(600));
      trim(sequence - 40_000);
      check();
      if (round % 3 == 0) {
        log = new CatalogLog(context, Space.ROUTING);
        check();
      }
    }
  }

  @Test
  void whatIsTrimmedLeavesNoKeyBehind() {
    churn(1_000);
    raiseLevel();
    churn(70_000);
    List.copyOf(latest.keySet()).stream().filter(this::isLive).forEach(it -> feed(toggle(it)));
    deliver(sequence);
    trim(sequence - 1);
    world.runFor(Duration.ofSeconds(3));
    log.tidy();

    for (char tag : "nms".toCharArray()) {
      try (View.Scan scan = context.store().scanPrefix(Space.ROUTING, new byte[] {(byte) tag})) {
        assertThat(scan.next()).as("a key of " + tag).isFalse();
      }
    }
  }

  @Test
  void aDeleteStaysInTheMapForHoweverLongItIsNotDelivered() {
    raiseLevel();
    feed(toggle("doomed"), toggle("doomed"));
    Entry delete = latest.get("doomed");
    churn(135_000);

    for (int start = 0; start < 2; start++) {
      assertThat(log.map().database(ACCOUNT, "doomed")).isEqualTo(delete);
      check();
      log = new CatalogLog(context, Space.ROUTING);
    }
    deliver(sequence);
    trim(delete.getSequence());
    assertThat(log.map().database(ACCOUNT, "doomed")).isNull();
  }

  @Test
  void anAccountHasANameUntilItsDeleteIsDelivered() {
    raiseLevel();
    feed(toggle("only"), toggle("only"));

    assertThat(log.map().hasName(ACCOUNT, Entry::hasDatabaseDeleted)).isTrue();
    assertThat(log.map().hasName(ACCOUNT + 1, _ -> true)).isFalse();
    assertThat(log.map().hasDatabases(ACCOUNT)).isFalse();
  }

  @Test
  void aLateSampleOfTheScrubBringsNoDeletedDatabaseBack() {
    raiseLevel();
    Entry create = toggle("gone");
    feed(create);
    Sample sample =
        Sample.newBuilder().setThrough(1).setAsOf(1).addCurrent(create).addPresent(1).build();
    feed(toggle("gone"));

    for (int step = 0; step < 2; step++) {
      new CatalogRepairer(context, Space.ROUTING, log).compare(sample);
      world.runFor(Duration.ofSeconds(1));
      for (byte[] subject : CatalogKeys.subjects(create)) {
        assertThat(context.store().get(Space.ROUTING, subject)).isNull();
      }
      deliver(sequence);
    }
  }

  @Test
  void aReadAheadGivesWhatTheMapShowsWhenItIsUsed() {
    raiseLevel();
    feed(toggle("stored"), toggle("deleted"), toggle("deleted"), toggle("deleted-later"));
    ByteString key = ByteString.copyFromUtf8("key");
    log.append(toggle("unpublished").toBuilder().setRequestKey(key).build());
    List<Call> calls =
        Stream.concat(
                Stream.of("stored", "deleted", "deleted-later", "unpublished", "later", "never")
                    .map(name -> new Call(ACCOUNT, name, ByteString.EMPTY)),
                Stream.of(new Call(ACCOUNT, "never", key)))
            .toList();
    List<Supplier<Precedents>> results = world.await(log.map().readAhead(calls));

    for (Runnable step :
        List.<Runnable>of(
            () -> {},
            () -> log.publishOwn(sequence),
            () -> Stream.of("later", "deleted-later").map(this::toggle).forEach(log::append),
            () -> log.publishOwn(sequence))) {
      step.run();
      assertThat(results.stream().map(Supplier::get))
          .containsExactlyElementsOf(calls.stream().map(log.map()::precedents).toList());
    }
  }

  @Test
  void anEntryThatTheDiskHasLostIsNotPassedOver() {
    raiseLevel();
    churn(100);
    context.store().write(new Batch().delete(Space.ROUTING, CatalogKeys.entry(50)));

    assertThatIllegalStateException()
        .isThrownBy(() -> log.entriesOf(kept.get(50L).getShard(), 0, 100));
  }

  private void raiseLevel() {
    context.level().raise(Release.THIS.newestLevel());
  }

  private void churn(int entries) {
    for (int left = entries; left > 0; left -= 100) {
      feed(
          Stream.generate(() -> toggle("db-" + random.nextInt(NAMES)))
              .limit(100)
              .toArray(Entry[]::new));
    }
  }

  private boolean isLive(String name) {
    return latest.containsKey(name) && latest.get(name).hasDatabaseCreated();
  }

  /** The next entry, which deletes the database or else creates it. */
  private Entry toggle(String name) {
    Entry.Builder change = Entry.newBuilder();
    if (isLive(name)) {
      Entry create = latest.get(name);
      change.setShard(create.getShard()).addReplaces(create.getSequence());
      change.setDatabaseDeleted(create.getDatabaseCreated());
    } else {
      change.setShard(1 + random.nextInt(SHARDS));
      change.setDatabaseCreated(
          Database.newBuilder()
              .setAccount(ACCOUNT)
              .setName(name)
              .setGroupId("group-" + random.nextInt(2))
              .setRoute(Route.newBuilder().setSequence(sequence + 1).setShard(change.getShard())));
    }
    Entry entry = number(change.setPreviousInShard(lastInShard[change.getShard()]));
    lastInShard[entry.getShard()] = sequence;
    latest.put(name, entry);
    return entry;
  }

  private Entry number(Entry.Builder change) {
    Entry entry = change.setSequence(++sequence).setEpoch(1).build();
    kept.put(sequence, entry);
    return entry;
  }

  private void feed(Entry... entries) {
    assertThat(log.accept(log.last(), List.of(entries), sequence)).isTrue();
    world.await(context.store().sync());
  }

  private void deliver(long through) {
    delivered = through;
    feed(number(Entry.newBuilder().setCheckpoint(Checkpoint.newBuilder().setDelivered(through))));
  }

  private void trim(long through) {
    for (long at = log.horizon().getTrimmed(); at < through; at = log.horizon().getTrimmed()) {
      long next = Math.min(through, at + 1_000);
      List<Entry> entries = log.entries(at, next, 1_000);
      log.sweep(Sweep.TRIM, entries, next);
      entries.forEach(entry -> Sweep.TRIM.obsolete(entry).forEach(kept::remove));
      world.runFor(Duration.ofMillis(700));
    }
  }

  private void check() {
    latest.forEach((name, entry) -> {
      Entry shown = log.map().database(ACCOUNT, name);
      if (shown != null || isLive(name) || entry.getSequence() > delivered) {
        assertThat(shown).isEqualTo(entry);
      }
    });
    int shard = 1 + random.nextInt(SHARDS);
    List<Long> own = new ArrayList<>();
    kept.values().stream()
        .filter(it -> it.getShard() == shard)
        .forEach(it -> own.add(it.getSequence()));
    try (CatalogSnapshot snapshot = log.snapshot()) {
      assertThat(snapshot.entriesOf(shard).stream().map(Entry::getSequence).toList())
          .isEqualTo(own);
    }
    for (long after :
        List.of(0L, random.nextLong(sequence), sequence - 500, (sequence & -32_768) - 50)) {
      assertThat(
              log.entriesOf(shard, Math.max(0, after), 200).stream()
                  .map(Entry::getSequence)
                  .toList())
          .isEqualTo(own.stream().filter(it -> it > after).limit(200).toList());
    }
  }
}
