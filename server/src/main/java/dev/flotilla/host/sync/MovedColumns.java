package dev.flotilla.host.sync;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * How a table's columns differ from those of a replica's last pull. The client keeps a change's
 * values by the positions of their columns.
 *
 * @param before the tag of each column then
 */
record MovedColumns(String before, String now) {
  static MovedColumns between(ByteString before, ByteString now) {
    return new MovedColumns(
        before.asReadOnlyByteBuffer().asCharBuffer().toString(),
        now.asReadOnlyByteBuffer().asCharBuffer().toString());
  }

  /**
   * Conditions in SQL, each of which means that the replica has a column in another place.
   *
   * @param isOwn gives the condition that the replica has itself added or dropped a column
   */
  List<String> signs(Function<Character, String> isOwn) {
    String kept =
        isOnlyRenamedOrGrown()
            ? now.substring(0, before.length())
            : CharMatcher.anyOf(now).retainFrom(before);
    if (!now.startsWith(kept)) {
      return List.of("1");
    }
    List<String> signs = new ArrayList<>();
    if (kept.length() < before.length()) {
      CharMatcher.anyOf(now)
          .removeFrom(before)
          .chars()
          .forEach(it -> signs.add("NOT " + isOwn.apply((char) it)));
    }
    for (int at = kept.length() + 1; at < now.length(); at++) {
      signs.add(isOwn.apply(now.charAt(at)) + " AND NOT " + isOwn.apply(now.charAt(at - 1)));
    }
    if (now.length() > kept.length()) {
      // The replay has added a column, whose place another may have.
      signs.add(
          "EXISTS (SELECT 1 FROM turso_cdc WHERE table_name = 'sqlite_schema' AND change_type ="
              + " 0) AND NOT "
              + isOwn.apply(now.charAt(now.length() - 1)));
    }
    return signs;
  }

  private boolean isOnlyRenamedOrGrown() {
    return now.length() >= before.length()
        && IntStream.range(0, before.length())
            .allMatch(
                at -> now.charAt(at) == before.charAt(at) || now.indexOf(before.charAt(at)) < 0);
  }
}
