package dev.flotilla.edge.manage;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps the list of what is stuck short: one lost node troubles dozens of shards in one way. */
final class Reasons {
  private static final Pattern SHARD = Pattern.compile("(?<=shard )\\d+");

  private Reasons() {}

  /** Joins the sentences that differ only in the number of a shard. */
  static List<String> fold(List<String> reasons) {
    Map<String, List<String>> alike = new LinkedHashMap<>();
    for (String reason : reasons) {
      String form = SHARD.matcher(reason).replaceFirst("N");
      alike.computeIfAbsent(form, _ -> new ArrayList<>()).add(reason);
    }
    return alike.values().stream().map(Reasons::join).toList();
  }

  private static String join(List<String> alike) {
    List<String> others =
        alike.stream()
            .skip(1)
            .map(SHARD::matcher)
            .filter(Matcher::find)
            .map(Matcher::group)
            .toList();
    return others.isEmpty()
        ? alike.getFirst()
        : alike.getFirst() + " (likewise " + String.join(", ", others) + ")";
  }
}
