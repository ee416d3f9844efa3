package dev.flotilla.bench.hosts;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The caller's cores: the first ones for the hosts, and the rest for control and the generator. */
record Cores(List<List<Integer>> hosts, List<Integer> control, List<Integer> generator) {
  private static final int CONTROL = 2;

  /** With fewer cores than this left, control and the generator share them. */
  private static final int ENOUGH_TO_SPLIT = 8;

  /** Takes the number of cores of each host. */
  static Cores ofCaller(List<Integer> sizes) throws IOException {
    return parse(ProcFiles.status(Path.of("/proc/self"), "Cpus_allowed_list"), sizes);
  }

  /** Reads a list such as {@code 0-3,8}. */
  static Cores parse(String list, List<Integer> sizes) {
    List<Integer> rest =
        Splitter.on(',')
            .splitToStream(list)
            .map(range -> Splitter.on('-').splitToStream(range).map(Integer::valueOf).toList())
            .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
            .toList();
    int needed = sizes.stream().mapToInt(size -> size).sum() + 1;
    checkArgument(rest.size() >= needed, "it needs %s cores, and may use only %s", needed, list);
    List<List<Integer>> hosts = new ArrayList<>();
    for (int size : sizes) {
      hosts.add(rest.subList(0, size));
      rest = rest.subList(size, rest.size());
    }
    return rest.size() < ENOUGH_TO_SPLIT
        ? new Cores(hosts, rest, rest)
        : new Cores(hosts, rest.subList(0, CONTROL), rest.subList(CONTROL, rest.size()));
  }

  int ofLargestHost() {
    return hosts.stream().mapToInt(List::size).max().orElseThrow();
  }

  /** A core is left for the generator's collector, and more threads than the hosts' only idle. */
  int generatorThreads() {
    return Math.clamp(generator.size() - 1, 1, hosts.stream().mapToInt(List::size).sum() + 1);
  }

  static String asList(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(joining(","));
  }
}
