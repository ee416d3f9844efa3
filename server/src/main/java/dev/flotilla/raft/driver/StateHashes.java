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

/** Hashes this node's copies of shards at their scrub entries, slowly and one at a time. */
public final class StateHashes {
  /** The pause between two chunks. With chunks of 512 KiB, a node reads at most 10 MiB a second. */
  private static final Duration PAUSE = Duration.ofMillis(50);

  private static final class Job {
    final Member member;
    final long index;
    final StateReader reader;
    final Hasher hasher = Hashing.murmur3_128().newHasher();
    final Set<ByteString> damaged = new HashSet<>();
    ByteString hash = ByteString.EMPTY;
    boolean isAwaited;

    Job(Member member, long index) {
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

  public StateHashes(NodeContext context, Tuning tuning) {
    this.context = context;
    this.chunkBytes = tuning.chunkBytes();
  }

  /** The store must hold the shard's state as it is at {@code index}. */
  void start(Member member, long index) {
    Job job = new Job(member, index);
    latest.put(member.shard(), job);
    queue.add(job);
    if (queue.size() == 1) {
      step();
    }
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
    return Optional.ofNullable(latest.get(shard))
        .filter(job -> job.index == index)
        .map(job -> job.hash);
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
    Job job = queue.stream().filter(it -> it.isAwaited).findFirst().orElse(queue.getFirst());
    Futures.on(
        context.loop(),
        job.reader.step(chunkBytes, job::add),
        step -> {
          if (latest.get(job.member.shard()) != job || isEndedBy(job, step)) {
            queue.remove(job);
            job.reader.close();
          }
          if (!queue.isEmpty()) {
            context.loop().schedule(PAUSE, this::step);
          }
        });
  }
}
