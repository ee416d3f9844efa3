package dev.flotilla.cli.restore;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Joiner;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.terminal.ProgressBar;
import dev.flotilla.cli.terminal.Sizes;
import dev.flotilla.client.Reply;
import dev.flotilla.fleet.Shards;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Restores shards from the backup, all at once, by repeating the call until each is done. */
public final class ShardRestores {
  private static final Duration POLL = Duration.ofMillis(250);

  /** How long it bears refusals and lost answers in a row. Hosts that load backups are busy. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final ManagementClient admin;
  private final boolean acceptOlder;
  private final DeleteRecovery recovery;
  private final Map<Integer, JsonNode> restored = new TreeMap<>();
  private final Map<Integer, JsonNode> answers = new TreeMap<>();
  private final Set<String> obstacles = new HashSet<>();
  private final Set<Integer> refused = new HashSet<>();
  private final Map<Integer, Reply.FailedException> failed = new TreeMap<>();
  private long progressNanos = System.nanoTime();

  public ShardRestores(ManagementClient admin, Path dir, boolean acceptOlder) {
    this.recovery = new DeleteRecovery(dir, admin, acceptOlder);
    this.acceptOlder = acceptOlder;
    this.admin = admin;
  }

  /** Gives the last answer for each shard. One that fails is reported once the others are done. */
  public Collection<JsonNode> restore(List<Integer> shards)
      throws IOException, InterruptedException {
    try (ProgressBar progress = new ProgressBar("Restoring")) {
      while (shards.stream().anyMatch(this::isOpen)) {
        shards.stream().filter(this::isOpen).forEach(shard -> step(shard, progress));
        progress.describe(
            "Restored %s of %s shards, and loaded %s of %s"
                .formatted(
                    shards.stream().filter(restored::containsKey).count(),
                    shards.size(),
                    loaded("bytes"),
                    loaded("total_bytes")));
        Thread.sleep(POLL);
      }
      if (!failed.isEmpty()) {
        progress.say("These shards were not restored: " + Joiner.on(", ").join(failed.keySet()));
        throw failed.values().iterator().next();
      }
    }
    return restored.values();
  }

  /** The last step, which fails unless it has done all that is owed. See {@link DeleteRecovery}. */
  public List<JsonNode> recoverDeleted() throws IOException, InterruptedException {
    return recovery.finish(
        restored.keySet().stream().anyMatch(it -> !Shards.isLedger(it)),
        lostShards().stream().filter(it -> !restored.containsKey(it)).toList());
  }

  /** For a shard that an override has restored. */
  public void onRestored(int shard, JsonNode answer) {
    restored.put(shard, answer);
  }

  private boolean isOpen(int shard) {
    return !restored.containsKey(shard) && !failed.containsKey(shard);
  }

  private String loaded(String field) {
    return Sizes.format(answers.values().stream().mapToLong(it -> it.path(field).asLong()).sum());
  }

  /** The same, for every shard of which no member that answers has a copy. */
  public Collection<JsonNode> restoreAll() throws IOException, InterruptedException {
    List<Integer> lost = lostShards();
    while (!restored.keySet().containsAll(lost)) {
      restore(lost);
      lost = lostShards();
    }
    return restored.values();
  }

  private void step(int shard, ProgressBar progress) {
    try {
      JsonNode answer =
          admin
              .at("shards", Integer.toString(shard), "restore")
              .post(
                  ManagementClient.object()
                      .put("accept_data_loss", true)
                      .put("accept_older", acceptOlder));
      progressNanos = System.nanoTime();
      answers.put(shard, answer);
      if (answer.path("done").asBoolean()) {
        restored.put(shard, answer);
        progress.say(
            "Restored shard %s, whose last change was backed up at %s."
                .formatted(shard, answer.path("as_of").asText()));
        answer
            .path("missing")
            .forEach(it -> progress.say("Shard %s lacks data: %s.".formatted(shard, it.asText())));
      }
    } catch (Reply.FailedException e) {
      // A host keeps a failure until it is asked, so the first may be that of an earlier run.
      boolean mayPass =
          e.reply().unknown()
              || e.reply().status() == 503
              || (e.reply().status() == 409 && refused.add(shard));
      if (!mayPass || isOutOfPatience()) {
        failed.put(shard, e);
      } else if (e.reply().status() == 503 && obstacles.add(e.getMessage())) {
        progress.say("Trying again for up to a minute: " + e.getMessage());
      }
    }
  }

  /** New nodes must first copy the catalog, which names the shards. */
  private List<Integer> lostShards() throws IOException, InterruptedException {
    JsonNode status = admin.at("status").get();
    while (!status.hasNonNull("sequencer") || status.path("shards").isEmpty()) {
      if (isOutOfPatience()) {
        throw new IOException(
            "the fleet has no sequencer or no catalog yet; see `flotilla status`");
      }
      Thread.sleep(POLL);
      status = admin.at("status").get();
    }
    return withoutCopy(status);
  }

  private static List<Integer> withoutCopy(JsonNode status) {
    return status
        .path("shards")
        .valueStream()
        .filter(shard ->
            shard
                .path("replicas")
                .valueStream()
                .allMatch(it -> it.path("applied_index").asLong() == 0))
        .map(shard -> shard.path("shard").asInt())
        .toList();
  }

  private boolean isOutOfPatience() {
    return System.nanoTime() - progressNanos > PATIENCE.toNanos();
  }
}
