package dev.flotilla.cli.local;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.collect.ObjectArrays;
import dev.flotilla.bench.BenchCommand;
import dev.flotilla.check.CheckCommand;
import dev.flotilla.cli.fleet.ClusterFiles;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.Http;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.Node;
import dev.flotilla.node.NodeEntry;
import dev.flotilla.node.PrivateFleet;
import dev.flotilla.runtime.Libc;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;

/**
 * Runs a {@link PrivateFleet} for a few seconds, for {@link AotCache} to record. The checker's load
 * reaches most features, and the benchmark's then shows what is hot.
 */
final class Rehearsal {
  private static final String BREADTH = "--seconds 4 --rate 100 --databases 8 --names 2";
  private static final String DEPTH =
      "--databases 200 --rate 1000 --lifecycles 20 --missing 50 --warm-up 0 --seconds 8 --threads 1"
          + " --keep";

  private static final int PR_SET_PDEATHSIG = 1;
  private static final long SIGKILL = 9;

  private Rehearsal() {}

  /** The argument is an empty folder. */
  public static void main(String[] arguments) throws Exception {
    dieWithParent();
    Path dir = Path.of(arguments[0]);
    FleetFile fleet = PrivateFleet.plan().with("node_tls", true);
    Path fleetFile = PrivateFleet.install(fleet, dir);
    List<ClusterFile.Node> nodes = new ArrayList<>();
    for (NodeEntry node : fleet.nodes()) {
      Node.start(
          fleetFile,
          node.name(),
          dir.resolve(node.name()),
          /* sharedMemory= */ dir,
          /* markDir= */ dir);
      nodes.add(ClusterFiles.node(node, /* pid= */ 0, "", List.of()));
    }
    ClusterFile cluster = ClusterFiles.write(dir, fleet, nodes);
    try (Http http = new Http()) {
      new LocalCluster(ClusterFolder.at(dir), fleet).awaitReady(http, cluster);
    }

    run(new CheckCommand(), BREADTH, "--dir=" + dir, "--history=" + dir.resolve("history.jsonl"));
    run(new BenchCommand(), DEPTH, "--dir=" + dir);
    Runtime.getRuntime().halt(0);
  }

  /** An orphan would share its folder and its output with the next rehearsal. */
  private static void dieWithParent() {
    MethodHandle prctl =
        Libc.function(
            "prctl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    Libc.call(prctl, PR_SET_PDEATHSIG, SIGKILL);
  }

  /** Its verdict is ignored: a slow machine may miss a deadline, and the recording is as good. */
  private static void run(Callable<Integer> command, String options, String... paths)
      throws Exception {
    String[] arguments = ObjectArrays.concat(options.split(" ", -1), paths, String.class);
    CommandLine.populateCommand(command, arguments).call();
  }
}
