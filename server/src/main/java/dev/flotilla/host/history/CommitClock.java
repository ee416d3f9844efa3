package dev.flotilla.host.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.DateLog;
import dev.flotilla.pages.ClockDoubts;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.shard.AgreedClock;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The time that a host gives to commits, as the members of one of its shards agree on it. By its
 * own clock alone, a restore could take the wrong commits, and history could expire early.
 */
public final class CommitClock implements DateLog.Clock {
  private static final Duration SAVE_PERIOD = Duration.ofSeconds(5);

  /** A commit needs most members in any case, and a leader soon steps down without them. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final byte[] KEY = "commit_clock".getBytes(UTF_8);

  private final NodeContext context;
  private final AgreedClock agreed;
  private final OutsideClocks outside;

  /** The lead of the sequencer's wall clock over this host's monotonic one, at the last poll. */
  private @Nullable Long sequencersLeadMillis;

  public CommitClock(NodeContext context) {
    byte[] saved = context.store().get(Space.STORE, KEY);
    this.context = context;
    this.outside = new OutsideClocks(context);
    this.agreed = new AgreedClock(context, saved == null ? 0 : Longs.fromByteArray(saved));
  }

  public void start() {
    context.loop().repeat(SAVE_PERIOD, SAVE_PERIOD, this::save);
  }

  public AgreedClock agreed() {
    return agreed;
  }

  @Override
  public CommitTime now() {
    CommitTime now = agreed.now();
    long disputedMillis = outside.disputedMillis(now.latestMillis());
    return disputedMillis <= now.disputedMillis()
        ? now
        : new CommitTime(
            now.earliestMillis(), now.latestMillis(), disputedMillis, now.isProvisional());
  }

  /**
   * One best estimate, for callers that cannot store a range. Where the members leave one, the
   * sequencer's clock decides.
   */
  public CommitTime likeliest() {
    CommitTime span = agreed.now();
    return sequencersLeadMillis == null
        ? span
        : CommitTime.at(
            Math.clamp(
                monotonicMillis() + sequencersLeadMillis,
                span.earliestMillis(),
                span.latestMillis()));
  }

  @Override
  public ClockDoubts doubts() {
    return outside.doubts();
  }

  @Override
  public OptionalLong agreedMillisSince(long nanos) {
    return outside.agreedMillisSince(nanos);
  }

  private long monotonicMillis() {
    return context.loop().nanoTime() / 1_000_000;
  }

  public void onSequencersTime(long wallMillis) {
    sequencersLeadMillis = wallMillis - monotonicMillis();
    CommitTime now = agreed.now();
    boolean isAgreed =
        agreed.isChecked()
            && now.disputedMillis() == 0
            && AgreedClock.agree(now.earliestMillis(), now.latestMillis());
    outside.compare(wallMillis, now.latestMillis(), isAgreed);
  }

  /** See {@link AgreedClock#settled}. */
  public CompletableFuture<CommitTime> settled(CommitTime time, Supplier<List<String>> members) {
    return agreed.settled(time, members, PATIENCE);
  }

  /** Until it is, the host must date no commit. */
  public boolean isChecked() {
    return agreed.isChecked();
  }

  /** This method leaves the clock unchecked if too few of the members answer. */
  public CompletableFuture<Void> check(List<String> members) {
    return agreed.check(members);
  }

  /** Call it about once a second, with the members of one of the host's shards. */
  public void tick(List<String> members) {
    if (agreed.isDue()) {
      agreed.check(members);
    }
  }

  /**
   * The clock's state goes to the disk with the next sync. An older one only rules out fewer
   * clocks.
   */
  private void save() {
    byte[] millis = Longs.toByteArray(agreed.reachedMillis());
    context.store().write(new Batch().put(Space.STORE, KEY, millis));
  }
}
