package dev.flotilla.edge.api.rest;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import dev.flotilla.catalog.AccountMap;
import dev.flotilla.edge.api.route.Urls;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.catalog.Configuration;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.shard.Usage;
import java.time.Instant;
import java.util.List;

/** The JSON of the catalog's records, with the field names of Turso's Platform API. */
final class Views {
  private Views() {}

  static ObjectNode account(Account account) {
    return ApiJson.object()
        .put("id", account.getId())
        .put("slug", account.getSlug())
        .put("name", account.getSlug())
        .put(
            "storage_limit_bytes",
            account.hasStorageLimitBytes() ? Long.valueOf(account.getStorageLimitBytes()) : null)
        .put(
            "history_seconds",
            account.hasHistorySeconds() ? Long.valueOf(account.getHistorySeconds()) : null)
        .put("accept_pushes", account.getAcceptPushes())
        .put("suspended", account.getState() != AccountState.OPEN)
        .put("deleting", AccountMap.isGoing(account))
        .setAll(LimitFields.view(account.getLimits()));
  }

  static ObjectNode group(Group group) {
    String location = group.getLocation();
    return ApiJson.object()
        .put("name", group.getName())
        .put("uuid", group.getId())
        .put("primary", location)
        .putPOJO("locations", location.isEmpty() ? List.of() : List.of(location));
  }

  static ObjectNode database(Database database, String url) {
    return ApiJson.object()
        .put("DbId", database.getRoute().getId())
        .put("Name", database.getName())
        .put("Hostname", Urls.withoutScheme(url))
        .put("Url", url)
        .put("group", database.getGroup())
        .put("created_at", time(database.getCreatedAtMillis()))
        .putPOJO("parent", database.hasSeed() ? parent(database.getSeed()) : null)
        .setAll(
            database.getConfiguration().hasLimits() ? configuration(database) : settings(database));
  }

  static ObjectNode forOperator(Database database) {
    return ApiJson.object()
        .put("id", database.getRoute().getId())
        .put("name", database.getName())
        .put("group", database.getGroup())
        .put("shard", database.getRoute().getShard())
        .put("created_at", time(database.getCreatedAtMillis()))
        .putPOJO("parent", database.hasSeed() ? parent(database.getSeed()) : null);
  }

  static ObjectNode configuration(Database database) {
    return settings(database)
        .<ObjectNode>set(
            "read_regions", ReadRegionsField.view(database.getConfiguration().getReadRegions()))
        .setAll(LimitFields.view(database.getConfiguration().getLimits()));
  }

  private static ObjectNode settings(Database database) {
    Configuration configuration = database.getConfiguration();
    ObjectNode view =
        ApiJson.object()
            .put("size_limit", Long.toString(configuration.getSizeLimitBytes()))
            .put("block_reads", configuration.getBlockReads())
            .put("block_writes", configuration.getBlockWrites())
            .put("accept_pushes", configuration.getAcceptPushes())
            .put("delete_protection", configuration.getDeleteProtection());
    long expiresAtMillis = database.getExpiry().getAtMillis();
    return expiresAtMillis == 0 ? view : view.put("expires_at", time(expiresAtMillis));
  }

  static ObjectNode usage(Usage usage) {
    return ApiJson.object()
        .put("writes", usage.getWrites())
        .put("rows_written", usage.getRowsWritten())
        .put("rows_read", usage.getRowsRead())
        .put("requests", usage.getRequests())
        .put("cpu_ms", MICROSECONDS.toMillis(usage.getCpuMicros()))
        .put("egress_bytes", usage.getEgressBytes())
        .put("storage_bytes", usage.getStorageBytes())
        .put("history_bytes", usage.getHistoryBytes())
        .put("databases", usage.getDatabases());
  }

  static String time(long millis) {
    return Instant.ofEpochMilli(millis).toString();
  }

  /** A branch starts from a commit, so it is dated by that. */
  private static ObjectNode parent(Seed seed) {
    return ApiJson.object()
        .put("id", Strings.emptyToNull(seed.getParentId()))
        .put("name", seed.getParent())
        .put("branched_at", time(seed.getRevision().getTimeMillis()));
  }
}
