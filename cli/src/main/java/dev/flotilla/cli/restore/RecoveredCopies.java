package dev.flotilla.cli.restore;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.backup.restore.LateDeletes.Deleted;
import dev.flotilla.cli.remote.DatabaseStreams;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.client.Reply;
import dev.flotilla.transfer.QuotedLineEnds;
import dev.flotilla.wire.catalog.Database;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Imports deleted databases under new names, blocked and set to expire. Each returns to its own
 * organization and group if those still exist and will take it, and else goes to an organization
 * that only the operator has. Threads may share it.
 */
final class RecoveredCopies {
  static final String LIFETIME = "7d";

  private static final int KEPT_OF_NAME = 45;
  private static final int KEPT_OF_ID = 8;
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final int CONFLICT = 409;

  /** The statuses of a refusal that a repeat would get too. */
  private static final Set<Integer> LASTING = Set.of(400, 401, 403, 404, CONFLICT, 413);

  private interface Call<T> {
    T make() throws IOException;
  }

  private final ManagementClient admin;
  private final String operatorsSlug;
  private final boolean mayReturn;

  /** By slug, the bytes that an organization can still take. Its usage lags behind the uploads. */
  private final Map<String, Long> room = new HashMap<>();

  /** A fleet that stays down must not cost a minute for each database. */
  private volatile boolean isOutOfPatience;

  /** Without {@code mayReturn}, all go to the operator's organization. */
  RecoveredCopies(ManagementClient admin, String operatorsSlug, boolean mayReturn) {
    this.mayReturn = mayReturn;
    this.admin = admin;
    this.operatorsSlug = operatorsSlug;
  }

  /** Gives a report of where it is now. A repeat makes no second copy. */
  ObjectNode make(Deleted deleted, Path file) throws IOException {
    Database old = deleted.database();
    String slug =
        mayReturn && returnsToOwner(deleted, file)
            ? deleted.slug()
            : keepForOperator(deleted, file);
    JsonNode copy = patiently(database(slug, deleted)::get).path("database");
    ObjectNode report =
        ManagementClient.object()
            .put("organization", slug)
            .put("name", nameFor(deleted))
            .put("id", copy.path("DbId").asText())
            .put("expires_at", copy.path("expires_at").asText());
    report
        .putObject("deleted")
        .put("organization", deleted.slug())
        .put("organization_id", old.getAccount())
        .put("name", old.getName())
        .put("id", deleted.id());
    return report;
  }

  private boolean returnsToOwner(Deleted deleted, Path file) throws IOException {
    String slug = deleted.slug();
    Optional<JsonNode> owner = owner(deleted);
    if (owner.isEmpty() || !hasItsGroup(deleted) || !isHiddenFromOtherPrefixes(deleted)) {
      return false;
    }
    boolean mayFit = takeRoom(slug, owner.get(), Files.size(file));
    if (unlessRefused(() -> create(slug, deleted.database().getGroup(), deleted)).isEmpty()) {
      return false;
    }
    // An id never returns, so this shows that the slug was the owner's during the create.
    if (owner(deleted).isPresent()
        && (isBlocked(slug, deleted)
            || (mayFit && unlessRefused(() -> upload(slug, deleted, file)).isPresent()))) {
      block(slug, deleted);
      return true;
    }
    var _ = unlessRefused(() -> database(slug, deleted).delete());
    return false;
  }

  /** Empty if it is gone or suspended, or if its slug has passed to another. */
  private Optional<JsonNode> owner(Deleted deleted) throws IOException {
    return unlessRefused(admin.at("organizations", deleted.slug())::get)
        .filter(it -> it.path("id").asLong() == deleted.database().getAccount())
        .filter(it -> !it.path("suspended").asBoolean());
  }

  /** The tokens of any other group never opened the database, and it may be pinned elsewhere. */
  private boolean hasItsGroup(Deleted deleted) throws IOException {
    Database old = deleted.database();
    return unlessRefused(account(deleted.slug()).at("groups", old.getGroup())::get)
        .filter(it -> it.at("/group/uuid").asText().equals(old.getGroupId()))
        .isPresent();
  }

  /** The copy of {@code acme} has a name that an API token for the prefix {@code acme-} reaches. */
  private boolean isHiddenFromOtherPrefixes(Deleted deleted) throws IOException {
    ManagementClient tokens =
        new ManagementClient(admin.edge(), "/v1/auth/api-tokens", admin.token())
            .with(Map.of("organization", deleted.slug()));
    String oldName = deleted.database().getName();
    return unlessRefused(tokens::get)
        .filter(list ->
            list.path("tokens").findValuesAsText("prefix").stream()
                .filter(nameFor(deleted)::startsWith)
                .allMatch(oldName::startsWith))
        .isPresent();
  }

  /** A copy that took the organization over its limit would stop the writes of all the others. */
  private synchronized boolean takeRoom(String slug, JsonNode owner, long bytes)
      throws IOException {
    JsonNode limit = owner.path("storage_limit_bytes");
    if (!limit.isNumber()) {
      return true;
    }
    if (!room.containsKey(slug)) {
      JsonNode usage = patiently(account(slug).at("usage")::get);
      room.put(slug, limit.asLong() - usage.at("/organization/usage/storage_bytes").asLong());
    }
    long left = room.getOrDefault(slug, 0L) - bytes;
    if (left >= 0) {
      room.put(slug, left);
    }
    return left >= 0;
  }

  /** Nobody else writes there, so whatever is in the way is from an earlier try. */
  private String keepForOperator(Deleted deleted, Path file) throws IOException {
    ObjectNode organization = ManagementClient.object().put("slug", operatorsSlug);
    unlessDone(() -> admin.at("organizations").post(organization));
    String site = deleted.pinnedSite().isPresent() ? siteNow(deleted) : null;
    if (site != null) {
      ObjectNode group = ManagementClient.object().put("name", groupAt(site)).put("location", site);
      unlessDone(() -> account(operatorsSlug).at("groups").post(group));
    }
    unlessDone(() -> create(operatorsSlug, site == null ? "default" : groupAt(site), deleted));
    if (!isBlocked(operatorsSlug, deleted)) {
      unlessDone(() -> upload(operatorsSlug, deleted, file));
    }
    block(operatorsSlug, deleted);
    return operatorsSlug;
  }

  /** A region's restore gives a lost site's shards, and its pinned groups, to another site. */
  private String siteNow(Deleted deleted) throws IOException {
    String pinned = deleted.pinnedSite().orElseThrow();
    Map<Integer, String> homes = new HashMap<>();
    patiently(admin.at("status")::get)
        .path("shards")
        .forEach(it -> homes.put(it.path("shard").asInt(), it.path("home_site").asText()));
    return homes.containsValue(pinned)
        ? pinned
        : homes.getOrDefault(deleted.database().getRoute().getShard(), pinned);
  }

  private static String groupAt(String site) {
    return "at-" + site;
  }

  /** The key makes a repeat find its own database, and no other of that name. */
  private JsonNode create(String slug, String group, Deleted deleted) {
    ObjectNode body =
        ManagementClient.object()
            .put("name", nameFor(deleted))
            .put("group", group)
            .put("expiration", LIFETIME);
    body.putObject("seed").put("type", "database_upload");
    return account(slug)
        .at("databases")
        .idempotent(HttpMethod.POST, body, operatorsSlug + "-" + deleted.id());
  }

  private boolean upload(String slug, Deleted deleted, Path file) throws IOException {
    String token =
        database(slug, deleted)
            .at("auth", "tokens")
            .post(ManagementClient.object())
            .path("jwt")
            .asText();
    try (DatabaseStreams streams =
            new DatabaseStreams(admin.edge().url(), slug, nameFor(deleted), token);
        InputStream pages = Files.newInputStream(file)) {
      streams.upload(pages, Files.size(file), QuotedLineEnds.REFUSE);
    }
    return true;
  }

  /** Only a copy that is whole is ever blocked. */
  private boolean isBlocked(String slug, Deleted deleted) throws IOException {
    return unlessRefused(database(slug, deleted).at("configuration")::get)
        .filter(it -> it.path("block_reads").asBoolean())
        .isPresent();
  }

  private void block(String slug, Deleted deleted) throws IOException {
    ObjectNode blocked =
        ManagementClient.object().put("block_reads", true).put("block_writes", true);
    var _ = patiently(() -> database(slug, deleted).at("configuration").patch(blocked));
  }

  private static String nameFor(Deleted deleted) {
    return Ascii.truncate(deleted.database().getName(), KEPT_OF_NAME, "")
        + "-recovered-"
        + deleted.id().substring(0, KEPT_OF_ID);
  }

  private ManagementClient database(String slug, Deleted deleted) {
    return account(slug).at("databases", nameFor(deleted));
  }

  private ManagementClient account(String slug) {
    return new ManagementClient(admin.edge(), "/v1/organizations", admin.token()).at(slug);
  }

  private void unlessDone(Call<?> call) throws IOException {
    var _ = unless(Set.of(CONFLICT), call);
  }

  private <T> Optional<T> unlessRefused(Call<T> call) throws IOException {
    return unless(LASTING, call);
  }

  private <T> Optional<T> unless(Set<Integer> statuses, Call<T> call) throws IOException {
    try {
      return Optional.of(patiently(call));
    } catch (IOException | Reply.FailedException e) {
      if (statuses.contains(statusOf(e))) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** A fleet that has just been restored is busy, and refuses some calls for a while. */
  private <T> T patiently(Call<T> call) throws IOException {
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        return call.make();
      } catch (IOException | Reply.FailedException e) {
        if (System.nanoTime() - endNanos > 0) {
          isOutOfPatience = true;
        }
        if (isLasting(e) || isOutOfPatience) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(PAUSE);
      }
    }
  }

  /** Whether a repeat would be refused too. */
  static boolean isLasting(Exception failure) {
    return LASTING.contains(statusOf(failure));
  }

  private static int statusOf(Exception failure) {
    return switch (failure) {
      case Reply.FailedException it -> it.reply().status();
      case DatabaseStreams.RefusedException it -> it.status();
      default -> Reply.LOST;
    };
  }
}
