package dev.flotilla.raft.driver;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.runtime.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Hashes this node's copies of shards at their scrub entries, usually one at a time. A hash holds a
 * snapshot of the whole store, and with it the space of all that is deleted meanwhile. So one that
 * would have to wait, or that nobody asks for, is given up, and its leader tries again later.
 */
public final class StateHashes {
  /** Between two chunks, unless a move waits. A node then reads at most 50 MiB a second. */
  private static final Duration PAUSE = Duration.ofMillis(10);

  /** One thread hashes no faster than a host receives copies, and so would hold up a drain. */
  private static final int AWAITED_AT_ONCE = 2;

  private static final Duration MAX_WAIT = Duration.ofSeconds(2);

  /** A leader asks once a second. */
  private static final Duration MAX_UNASKED = Duration.ofSeconds(5);

  private static final Duration LOOK = Duration.ofSeconds(1);

  private static final class Job {
    final Member member;
    final long index;
    final StateReader reader;
    final Hasher hasher = Hashing.murmur3_128().newHasher();
    final Set<ByteString> damaged = new HashSet<>();
    ByteString hash = ByteString.EMPTY;
    boolean isAwaited;
    long steppedNanos;
    long askedNanos;

    Job(Member member, long index, long nowNanos) {
      this.steppedNanos = nowNanos;
      this.askedNanos = nowNanos;
      this.member = member;
      this.index = index;
      this.reader = member.reader();
    }

    void add(byte[] key, byte[] value) {
      StateReader.hash(hasher, key, value);
    }
  }

  private final NodeContext context;
  private final int chunkBytes;
  private final Map<Integer, Job> latest = new HashMap<>();
  private final Deque<Job> queue = new ArrayDeque<>();

  /** The jobs of which a chunk is being read. */
  private final Set<Job> reading = new HashSet<>();

  private boolean isPausing;

  public StateHashes(NodeContext context, Tuning tuning) {
    this.context = context;
    this.chunkBytes = tuning.chunkBytes();
  }

  /** The store must hold the shard's state as it is at {@code index}. */
  void start(Member member, long index) {
    Job job = new Job(member, index, context.loop().nanoTime());
    latest.put(member.shard(), job);
    queue.add(job);
    watch(job);
    step();
  }

  private void watch(Job job) {
    context
        .loop()
        .schedule(
            LOOK,
            () -> {
              long now = context.loop().nanoTime();
              boolean isUnwanted =
                  now - job.askedNanos > MAX_UNASKED.toNanos()
                      || (!job.isAwaited && now - job.steppedNanos > MAX_WAIT.toNanos());
              if (!reading.contains(job) && isUnwanted && queue.contains(job)) {
                latest.remove(job.member.shard(), job);
                end(job);
              } else if (queue.contains(job)) {
                watch(job);
              }
            });
  }

  private void end(Job job) {
    queue.remove(job);
    job.reader.close();
  }

  void forget(int shard) {
    latest.remove(shard);
  }

  /** Lets a shard whose move waits for its hash go before the routine ones. */
  public void hurry(int shard) {
    Job job = latest.get(shard);
    if (job != null) {
      job.isAwaited = true;
    }
  }

  /** The hash, which has no bytes until it is done; or nothing, if none was started there. */
  public Optional<ByteString> at(int shard, long index) {
    Job job = latest.get(shard);
    if (job == null || job.index != index) {
      return Optional.empty();
    }
    job.askedNanos = context.loop().nanoTime();
    return Optional.of(job.hash);
  }

  private boolean isEndedBy(Job job, StateReader.Step step) {
    job.damaged.addAll(step.damaged());
    if (!job.member.beyondRepair.containsAll(step.damaged())) {
      // A copy that is known to be damaged has no say in which of the others is right.
      forget(job.member.shard());
      job.member.markDamaged();
      return true;
    }
    if (step.isLast()) {
      job.hash = ByteString.copyFrom(job.hasher.hash().asBytes());
      job.member.beyondRepair.retainAll(job.damaged);
    }
    return step.isLast();
  }

  private void step() {
    queue.stream()
        .filter(it -> it.isAwaited && !reading.contains(it))
        .limit(AWAITED_AT_ONCE - reading.size())
        .toList()
        .forEach(this::read);
    if (reading.isEmpty() && !isPausing && !queue.isEmpty()) {
      read(queue.getFirst());
    }
  }

  private void read(Job job) {
    reading.add(job);
    Futures.on(
        context.loop(),
        job.reader.step(chunkBytes, job::add),
        step -> {
          reading.remove(job);
          job.steppedNanos = context.loop().nanoTime();
          if (latest.get(job.member.shard()) != job || isEndedBy(job, step)) {
            end(job);
          }
          if (queue.stream().anyMatch(it -> it.isAwaited)) {
            step();
          } else if (!isPausing) {
            isPausing = true;
            context.loop().schedule(PAUSE, this::endPause);
          }
        });
  }

  private void endPause() {
    isPausing = false;
    step();
  }
}
