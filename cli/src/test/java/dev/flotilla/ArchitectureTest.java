package dev.flotilla;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import dev.flotilla.raft.core.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The shape of the program. */
class ArchitectureTest {
  /** Lowest first. A package may use those of its own layer and below, but never in a cycle. */
  private static final List<List<String>> LAYERS =
      List.of(
          List.of("wire", "runtime"),
          List.of("limits", "storage", "transport"),
          List.of("change", "fleet", "protocol"),
          List.of("raft", "sqlite", "sql", "pages", "catalog"),
          List.of("shard"),
          List.of("job", "routing", "usage"),
          List.of("control", "object", "host"),
          List.of("hrana", "auth", "transfer", "edge", "backup"),
          List.of("node"),
          List.of("client", "bench", "check"),
          List.of("cli"));

  /** The code that the simulator runs, and that must therefore replay from a seed. */
  private static final List<String> PROTOCOL =
      List.of(
          "change",
          "fleet",
          "protocol",
          "raft",
          "pages",
          "catalog",
          "shard",
          "routing",
          "job",
          "usage",
          "control",
          "object",
          "host",
          "hrana",
          "auth",
          "edge");

  private static final Pattern OUTSIDE_WORLD =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)",
              "java\\.time\\.\\w+\\.(now|system\\w*)",
              "java\\.lang\\.Thread\\.(<init>|of\\w+|start\\w*|sleep)",
              "java\\.util\\.concurrent\\.(Executors|ForkJoinPool|ThreadLocalRandom)\\.\\w+",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Timeout|delayedExecutor)",
              "java\\.(lang\\.Math\\.random|util\\.UUID\\.randomUUID)",
              "java\\.(util\\.(Splittable)?Random|security\\.SecureRandom)\\.<init>(?=\\(\\))"));

  /** These give false, null or 0 on an error, just as they do for a file that is absent. */
  private static final Pattern SILENT_FILE_CALLS =
      Pattern.compile(
          String.join(
              "|",
              "java\\.nio\\.file\\.Files\\.(exists|notExists|isDirectory|isRegularFile)",
              "java\\.nio\\.file\\.Files\\.(isSymbolicLink|isReadable|isWritable|isExecutable)",
              "java\\.io\\.File\\.(exists|isFile|isDirectory|can\\w+|list\\w*|length)",
              "java\\.io\\.File\\.(lastModified|mkdirs?|renameTo|delete\\()",
              "com\\.google\\.common\\.io\\.(More)?Files\\.(fileTraverser|is\\w+)"));

  private static final JavaClasses PROGRAM =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.flotilla");

  @Test
  void everyPackageHasLayer() {
    assertThat(PROGRAM.getPackage("dev.flotilla").getSubpackages())
        .extracting(each -> each.getRelativeName())
        .isSubsetOf(LAYERS.stream().flatMap(List::stream).toList());
  }

  @Test
  void importsRunDownward() {
    checkLayers(LAYERS);
    slices().matching("dev.flotilla.(*)..").should().beFreeOfCycles().check(PROGRAM);
  }

  @Test
  void subpackagesFormNoCycle() {
    slices().matching("dev.flotilla.(**)").should().beFreeOfCycles().check(PROGRAM);
  }

  @Test
  void controlIsLayered() {
    checkLayers(
        List.of(
            List.of("control.store"),
            List.of("control.sequencer"),
            List.of("control.placement"),
            List.of("control.commands")));
  }

  @Test
  void hostIsLayered() {
    checkLayers(
        List.of(
            List.of("host.state"),
            List.of("host.disk"),
            List.of("host.leader"),
            List.of("host.copy", "host.dedup", "host.read"),
            List.of("host.history"),
            List.of("host.services", "host.region"),
            List.of("host.usage"),
            List.of("host.move", "host.live", "host.sync"),
            List.of("host.query"),
            List.of("host.job")));
  }

  @Test
  void objectIsLayered() {
    checkOrder("object", "cache", "port", "version", "session");
  }

  @Test
  void storageIsLayered() {
    checkOrder("storage", "log", "rocks");
  }

  @Test
  void sqlIsLayered() {
    checkOrder("sql", "text", "schema", "resource", "sandbox", "connection", "alter", "pipeline");
  }

  @Test
  void raftIsLayered() {
    checkOrder("raft", "log", "core", "driver", "snapshot", "recovery");
  }

  @Test
  void backupIsLayered() {
    checkOrder("backup", "blob", "archive", "upload", "restore");
  }

  @Test
  void apiIsLayered() {
    checkOrder("edge.api", "route", "hrana", "live", "rest");
  }

  /** The roles of Raft are public only for its own packages. */
  @Test
  void othersLeaveRaftsCoreAlone() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.flotilla.raft..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(packages(List.of("raft.core", "raft.snapshot")))
                .and(DescribedPredicate.not(equivalentTo(Tuning.class))))
        .check(PROGRAM);
  }

  /** Addresses are public only for the packages of {@code sqlite}. */
  @Test
  void othersLeaveNativeMemoryAlone() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.flotilla.sqlite..")
        .should()
        .dependOnClassesThat(resideInAnyPackage(packages(List.of("sqlite.ffi"))))
        .check(PROGRAM);
  }

  /** One of the files is the package's {@code package-info}. */
  @Test
  void noPackageHasOverThirtyFiles() {
    Map<String, Long> sizes =
        PROGRAM.that(JavaClass.Predicates.TOP_LEVEL_CLASSES).stream()
            .filter(type -> !type.getPackageName().startsWith("dev.flotilla.wire"))
            .filter(type -> !type.getSimpleName().equals("package-info"))
            .collect(groupingBy(JavaClass::getPackageName, counting()));

    assertThat(Maps.filterValues(sizes, classes -> classes + 1 > 30)).isEmpty();
  }

  @Test
  void eachClassNameHasOneMeaning() {
    assertThat(PROGRAM.that(JavaClass.Predicates.TOP_LEVEL_CLASSES))
        .filteredOn(type -> !type.getPackageName().startsWith("dev.flotilla.wire"))
        .map(JavaClass::getSimpleName)
        .filteredOn(name -> !name.equals("package-info"))
        .doesNotHaveDuplicates();
  }

  /**
   * A leader's features see it as a {@code ShardLeader}, and an object sees a {@code ShardPort}.
   */
  @Test
  void classesOfHostObjectAndConnectionFormNoCycle() {
    Pattern topLevel =
        Pattern.compile("dev\\.flotilla\\.(object|host(?!\\.state)|sql\\.connection)\\.[^$]+");
    SliceAssignment byFile =
        new SliceAssignment() {
          @Override
          public SliceIdentifier getIdentifierOf(JavaClass type) {
            Matcher name = topLevel.matcher(type.getName());
            return name.lookingAt() ? SliceIdentifier.of(name.group()) : SliceIdentifier.ignore();
          }

          @Override
          public String getDescription() {
            return "the files of host, object and sql.connection";
          }
        };
    slices().assignedFrom(byFile).should().beFreeOfCycles().check(PROGRAM);
  }

  /** Every replica applies the log, and must come to the same state with no help from others. */
  @Test
  void replicatedStateUsesNoNetworkAndNoObject() {
    noClasses()
        .that(resideInAnyPackage(packages(List.of("host.state"))))
        .should()
        .dependOnClassesThat(resideInAnyPackage(packages(List.of("transport", "object"))))
        .check(PROGRAM);
  }

  @Test
  void toolsUseThePublicApiAlone() {
    var tools = resideInAnyPackage(packages(List.of("client", "bench", "check")));
    noClasses()
        .that(tools)
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("dev.flotilla..").and(DescribedPredicate.not(tools)))
        .check(PROGRAM);
  }

  /** The JDBC store is the catalog's disk, which the simulator replaces. */
  @Test
  void protocolCodeHasNoClockThreadOrRandomnessOfItsOwn() {
    noClasses()
        .that(resideInAnyPackage(packages(PROTOCOL)))
        .and()
        .haveNameNotMatching(".*\\.JdbcCatalogStore.*")
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "the system's clock, threads or randomness",
                access -> OUTSIDE_WORLD.matcher(access.getTarget().getFullName()).lookingAt()))
        .check(PROGRAM);
  }

  /**
   * To {@code CertificateWatch} an error looks like a new file, which it then reads. {@code Churn}
   * is a benchmark that adds up the sizes of files while nodes delete them.
   */
  @Test
  void noErrorPassesForAnAbsentFile() {
    noClasses()
        .that()
        .haveNameNotMatching(".*\\.(FileChecks|CertificateWatch\\$\\w+|Churn)")
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "a call that hides errors, in place of FileChecks",
                access -> SILENT_FILE_CALLS.matcher(access.getTarget().getFullName()).lookingAt()))
        .check(PROGRAM);
  }

  private static void checkOrder(String parent, String... lowestFirst) {
    checkLayers(Stream.of(lowestFirst).map(name -> List.of(parent + "." + name)).toList());
  }

  private static void checkLayers(List<List<String>> layers) {
    List<String> below = new ArrayList<>(layers.getFirst());
    for (List<String> layer : layers.subList(1, layers.size())) {
      noClasses()
          .that(resideInAnyPackage(packages(below)))
          .should()
          .dependOnClassesThat(resideInAnyPackage(packages(layer)))
          .check(PROGRAM);
      below.addAll(layer);
    }
  }

  private static String[] packages(List<String> names) {
    return names.stream().map(name -> "dev.flotilla." + name + "..").toArray(String[]::new);
  }
}
