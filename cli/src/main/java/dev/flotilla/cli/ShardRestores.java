package dev.flotilla.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Restores shards from the backup, all at once, by repeating the call until each is done. */
record ShardRestores(Api admin) {
  private static final Duration POLL = Duration.ofMillis(250);

  /** How long a fleet may go without a sequencer, as a new one does while it reads its catalog. */
  private static final Duration PATIENCE = Duration.ofMinutes(30);

  /** The shards that have no leader, once the fleet has a sequencer and every edge's map. */
  List<Integer> awaitLeaderless() throws IOException, InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (System.nanoTime() - deadline < 0) {
      JsonNode status = admin.at("status").get();
      if (status.hasNonNull("sequencer")
          && !status.path("shards").isEmpty()
          && status.path("feed_lag").asLong() == 0) {
        return leaderless(status);
      }
      Thread.sleep(POLL);
    }
    throw new IOException("the fleet has no sequencer; `flotilla status` says why");
  }

  /** Gives the last answer for each shard. */
  List<JsonNode> run(List<Integer> shards) throws InterruptedException {
    Map<Integer, JsonNode> answers = new TreeMap<>();
    Set<Integer> open = new TreeSet<>(shards);
    while (!open.isEmpty()) {
      for (int shard : List.copyOf(open)) {
        JsonNode answer = ask(shard);
        answers.put(shard, answer);
        if (answer.path("done").asBoolean()) {
          open.remove(shard);
          System.err.printf(
              "Restored shard %d, whose last change was backed up at %s.%n",
              shard, answer.path("as_of").asText());
        }
      }
      Thread.sleep(POLL);
    }
    return List.copyOf(answers.values());
  }

  private JsonNode ask(int shard) {
    return admin
        .at("shards", Integer.toString(shard), "restore")
        .post(Api.object().put("accept_data_loss", true));
  }

  private static List<Integer> leaderless(JsonNode status) {
    return status
        .path("shards")
        .valueStream()
        .filter(shard -> !shard.hasNonNull("leader"))
        .map(shard -> shard.path("shard").asInt())
        .toList();
  }
}
