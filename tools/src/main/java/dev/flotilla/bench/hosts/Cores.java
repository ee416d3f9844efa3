package dev.flotilla.bench.hosts;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** The caller's cores: the first ones for a host each, and the rest for control and the load. */
record Cores(List<Integer> hosts, List<Integer> rest) {
  static Cores ofCaller(int hosts) throws IOException {
    return parse(ProcFiles.status(Path.of("/proc/self"), "Cpus_allowed_list"), hosts);
  }

  /** Reads a list such as {@code 0-3,8}. */
  static Cores parse(String list, int hosts) {
    List<Integer> all =
        Splitter.on(',')
            .splitToStream(list)
            .map(range -> Splitter.on('-').splitToStream(range).map(Integer::valueOf).toList())
            .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
            .toList();
    checkArgument(all.size() > hosts, "it needs %s cores, and may use only %s", hosts + 1, list);
    return new Cores(all.subList(0, hosts), all.subList(hosts, all.size()));
  }

  String restAsList() {
    return rest.stream().map(String::valueOf).collect(joining(","));
  }
}
