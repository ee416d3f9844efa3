package dev.flotilla.sql.sandbox;

import com.google.common.base.Splitter;
import dev.flotilla.auth.Permission;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.wire.shard.Grant;
import java.util.Arrays;
import java.util.List;

/** Streams of tokens for tables. */
abstract class TableTokenFixture extends SessionFixture {
  static final String ALL_DATA = "data_read,data_add,data_update,data_delete";

  /** Each rule is written as on the command line. */
  Client token(String... rules) {
    Client client = connect();
    List<Permission> permissions = Arrays.stream(rules).map(TableTokenFixture::parse).toList();
    client.grant = Grant.newBuilder().setTableRules(Permission.sum(permissions)).build();
    return client;
  }

  private static Permission parse(String rule) {
    List<String> parts = Splitter.on(':').splitToList(rule);
    Splitter commas = Splitter.on(',');
    return new Permission(
        parts.getFirst().equals("all") ? null : commas.splitToList(parts.getFirst()),
        commas.splitToList(parts.getLast()));
  }
}
