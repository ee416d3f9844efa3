package dev.flotilla.node;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.MoreExecutors;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.blob.MountPoint;
import dev.flotilla.backup.blob.RealThreads;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.backup.restore.ShardLoads;
import dev.flotilla.backup.restore.StoredEnds;
import dev.flotilla.backup.upload.BackupFolders;
import dev.flotilla.backup.upload.UploadSizes;
import dev.flotilla.backup.upload.Uploaders;
import dev.flotilla.control.store.JdbcCatalogStore;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.EdgeSettings;
import dev.flotilla.edge.JwksOrigins;
import dev.flotilla.edge.TrustedProxies;
import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Roster;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Twins;
import dev.flotilla.host.read.HotDatabases;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.limits.Loan;
import dev.flotilla.limits.MemoryBudget;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.node.cpu.CpuShare;
import dev.flotilla.node.cpu.Niceness;
import dev.flotilla.node.cpu.SqlWorkers;
import dev.flotilla.node.memory.ProcessMemory;
import dev.flotilla.node.memory.WatchThread;
import dev.flotilla.object.port.ObjectMemory;
import dev.flotilla.raft.Replicas;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.runtime.Descriptors;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Release;
import dev.flotilla.runtime.SqlThread;
import dev.flotilla.runtime.netty.NettyLoop;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.sql.resource.Scratch;
import dev.flotilla.storage.FolderLevel;
import dev.flotilla.storage.PrivateFiles;
import dev.flotilla.storage.StoreFailure;
import dev.flotilla.storage.rocks.RocksStore;
import dev.flotilla.transfer.Transfers;
import dev.flotilla.transport.Identity;
import dev.flotilla.transport.NettyNetwork;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.status.NodeStatus;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node in production: its roles, with this process's threads, sockets and disk. */
public final class Node {
  interface Preparation {
    void accept(Roles roles) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final int BACKGROUND_THREADS = 8;

  /** They compress a backup's snapshots, and together weigh this share of an ordinary thread. */
  private static final int SNAPSHOT_THREADS = 2;

  private static final int SNAPSHOT_SHARE = 4;

  /** One database may hold a third of them. They are started as they are needed. */
  private static final int SQL_THREADS =
      Math.max(SqlWorkers.LEAST_THREADS, 6 * Runtime.getRuntime().availableProcessors());

  private static final Duration LAG_PROBE = Duration.ofMillis(100);
  private static final Duration LAG_WORTH_LOGGING = Duration.ofMillis(500);

  /** With fewer hosts than this, the others cannot rebuild one. */
  private static final int REPLICAS = 3;

  /** With none, a host never rehearses. See journal/rehearsal.md for what other counts gain. */
  private static final int REHEARSED_QUERIES = Integer.getInteger("flotilla.rehearsal", 6_000);

  private static final Duration CLOSING_TIME = Duration.ofSeconds(30);

  private final Path fleetPath;
  private final FleetFile fleet;
  private final NodeEntry self;
  private final Path dataDir;
  private final Path tempDir;
  private final FairPool sqlMemory;
  private final PrometheusMeterRegistry metrics =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final NettyLoop loop;
  private final SqlWorkers sqlWorkers;
  private final ExecutorService background =
      Executors.newFixedThreadPool(
          BACKGROUND_THREADS, Thread.ofPlatform().name("background-", 1).daemon().factory());
  private final CertificateWatch tlsContexts =
      new CertificateWatch(metrics, InstantSource.system());
  private final RocksStore store;
  private final NettyNetwork network;
  private final NodeContext context;
  private final SqliteChoice sqlite;

  /** What a clean stop starts on the loop, and waits for. */
  private final List<Supplier<CompletableFuture<Void>>> shutdownSteps = new ArrayList<>();

  /** What the roles have opened, and only a node that ends before its process closes. */
  private final Closer opened = Closer.create();

  private @Nullable ClientLoops clientLoops;

  /** Starts the node, which then runs until the process ends. SIGTERM stops it cleanly. */
  public static void start(
      Path fleetPath, String name, Path dataDir, Path sharedMemory, Path markDir)
      throws IOException {
    Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> Halt.because(thrown));
    try {
      Node node = new Node(fleetPath, name, dataDir, sharedMemory, markDir, Halt::because);
      System.setProperty("org.sqlite.tmpdir", node.tempDir.toString());
      node.attend(node.serve(node::takeProcess));
      Runtime.getRuntime().addShutdownHook(new Thread(node::stop, "stop"));
    } catch (StoreFailure failure) {
      Halt.because(failure);
    }
  }

  /** {@code halt} is given what the node cannot go on after. */
  Node(
      Path fleetPath,
      String name,
      Path dataDir,
      Path sharedMemory,
      Path markDir,
      Consumer<Throwable> halt)
      throws IOException {
    this.loop = new NettyLoop(halt);
    this.sqlWorkers = new SqlWorkers(loop, SQL_THREADS, SqlThread.STACK_BYTES);
    this.fleetPath = fleetPath;
    this.dataDir = dataDir;
    this.fleet = FleetFile.read(fleetPath);
    this.self = fleet.node(name);
    fleet.checkServes(self);
    LOG.info("Starting {} with the roles {} in {}", fleet.identity(name), self.roles(), dataDir);
    Topology topology = fleet.topology();
    Limits limits = fleet.effectiveLimits();
    this.sqlMemory = new FairPool(MemoryCeilings.of(MemoryBudget.STATEMENTS, fleet));

    Identity.Tls tls = fleet.nodesUseTls() ? tlsContexts.betweenNodes(certificates(), name) : null;
    Identity identity = new Identity(name, fleet.secrets().node(), tls);
    if (FolderLevel.wouldRise(dataDir, Release.THIS)) {
      SkippedUpgrade.check(identity, fleet);
    }

    boolean onlyCopy = self.has(Role.HOST) && topology.with(Role.HOST).size() < REPLICAS;
    var settings =
        new RocksStore.Settings(dataDir, fleet.identity(name), onlyCopy, sharedMemory, markDir);
    this.store = RocksStore.open(settings, loop, metrics, halt);

    // Only now, with the store's lock held, is it certain that no other process uses the folder.
    this.tempDir = PrivateFiles.createFolder(dataDir.resolve("tmp"));
    MoreFiles.deleteDirectoryContents(tempDir, RecursiveDeleteOption.ALLOW_INSECURE);

    int maxMessageBytes = 2 * Math.max(limits.requestBytes(), limits.answerBytes()) + (32 << 20);
    FleetLevel level = new FleetLevel(Release.THIS, store.levelAtStart(), store::markLevel);
    this.sqlite = new SqliteChoice(fleet.sqliteLibrary(), level);
    HeapPool heap = limits.newHeapPool();
    Gauge.builder("flotilla.memory.pool.bytes", heap::total).register(metrics);
    this.network = new NettyNetwork(loop, identity, level, maxMessageBytes, heap, metrics);
    this.context =
        new NodeContext(
            topology.node(name),
            new Roster(topology, store),
            level,
            limits,
            heap,
            loop,
            new SecureRandom(),
            network,
            store,
            background,
            metrics,
            new MemoryGuard(new ProcessMemory(area -> MemoryCeilings.of(area, fleet))));
  }

  /** Starts the roles, and listens for peers and clients once {@code prepare} has had them. */
  Roles serve(Preparation prepare) throws IOException {
    network.onIntroduced(context.roster()::adopt);
    loop.execute(() -> context.roster().watch(this::connect));
    if (self.has(Role.CONTROL)) {
      EmbeddedCatalog.adoptRestored(fleetPath.toAbsolutePath().resolveSibling(""));
    }
    List<MountPoint> folders = new ArrayList<>();
    Backup backup =
        fleet.backup() == null
            ? null
            : fleet
                .backup()
                .openForNode(fleet.id(), dataDir.resolve("backup-folder"), folders::add);
    Roles roles = onLoop(() -> startRoles(backup, folders));
    prepare.accept(roles);
    listen(self.port(), network::bind);
    shutdownSteps.add(roles::handOver);
    if (roles.edge().isPresent()) {
      serveClients(roles.edge().get());
    }
    return roles;
  }

  /** For the node whose process this is. */
  private void takeProcess(Roles roles) throws IOException {
    if (self.has(Role.HOST) || self.has(Role.EDGE)) {
      new CrashNotices(context, dataDir, datagrams(), fleet.secrets().node()).start();
    }
    if (REHEARSED_QUERIES > 0) {
      var rehearsal =
          new StartRehearsal(
              fleet, sqlite::name, tempDir.resolve("rehearsal"), sqlMemory, REHEARSED_QUERIES);
      loop.execute(() -> roles.rehearseWith(rehearsal));
    }
  }

  /** Watches the process, and tells operators of it. */
  private void attend(Roles roles) throws IOException {
    MemoryCeilings.publish(fleet, metrics);
    WatchThread.start(context.memoryGuard(), metrics);
    roles.replicas().ifPresent(this::measureCpuFor);
    probeLag(metrics.timer("flotilla.loop.lag"));
    NodeMonitor monitor =
        new NodeMonitor(context, roles::status, roles.edge().orElse(null), tempDir, tlsContexts);
    monitor.start();
    loop.execute(() -> roles.describeWith(monitor::describe));
    if (self.has(Role.EDGE)) {
      String url = fleet.edgeUrl(self).toString();
      loop.execute(() -> roles.describeWith(status -> status.setUrl(url)));
    }
    InetSocketAddress metricsAddress = self.listenAddress(self.metricsPort());
    try {
      MetricsServer.start(metrics, monitor, metricsAddress);
    } catch (IOException e) {
      throw cannotListen(metricsAddress, e);
    }
    if (self.has(Role.HOST) && sqlite.isCertain()) {
      Counter woken = metrics.counter("flotilla.objects.woken");
      SqlDrill.start(
          new Sessions(sqlite.get(), context.limits(), loop::nanoTime, tempDir),
          () -> woken.count() > 0);
    }
    LOG.info("Node {} is listening", self.name());
  }

  private void measureCpuFor(Replicas replicas) {
    CpuShare share = new CpuShare();
    Thread meter = share.start();
    shutdownSteps.add(() -> {
      meter.interrupt();
      return CompletableFuture.completedFuture(null);
    });
    loop.execute(() -> replicas.watchCpu(share::percent));
  }

  private Roles startRoles(@Nullable Backup backup, List<MountPoint> folders) {
    Roles roles = Roles.start(context, services());
    roles.describeWith(this::describeRefusedPeers);
    Twins twins = new Twins(loop::nanoTime);
    network.onDialled(twins::onDialled);
    roles.describeWith(twins::describe);
    roles.port().ifPresent(port -> network.onPeerLost(port::onPeerLost));
    roles.describeWith(sqlite::describe);
    Threads threads = new RealThreads();
    if (self.has(Role.HOST) || self.has(Role.CONTROL)) {
      BackupFolders backupFolders = new BackupFolders(context, threads, folders);
      backupFolders.start();
      roles.describeWith(backupFolders::describe);
    }
    roles
        .replicas()
        .ifPresent(it ->
            new ShardLoads(context, it, backup, fleet.restoredFrom(), threads, tempDir).start());
    if (backup != null) {
      ThreadFactory compressors = Thread.ofPlatform().name("snapshot-", 1).daemon().factory();
      Executor spareCores =
          Executors.newFixedThreadPool(
              SNAPSHOT_THREADS, Niceness.sharing(SNAPSHOT_SHARE * SNAPSHOT_THREADS, compressors));
      Uploaders uploaders =
          new Uploaders(
              context,
              backup.writtenAt(context.level()::get),
              threads,
              spareCores,
              UploadSizes.DEFAULT);
      roles.host().ifPresent(uploaders::addShards);
      roles.control().ifPresent(uploaders::addCatalog);
      uploaders.start();
      new StoredEnds(backup, threads).start(context);
      roles.describeWith(uploaders::describe);
      roles.describeWith(status -> status.setBackupPlace(fleet.requireBackup().place()));
    }
    return roles;
  }

  private void describeRefusedPeers(NodeStatus.Builder status) {
    Maps.filterKeys(network.levelRefusals(), context.topology()::isInService).values().stream()
        .distinct()
        .forEach(status::addStuck);
  }

  private void connect(NodeRecord node) {
    if (node.getState() == NodeRecord.State.REMOVED) {
      network.dismiss(node.getName());
    } else if (node.getName().equals(self.name()) && node.getSequence() != 0) {
      network.introduceAs(node);
    } else {
      network.addRoundTrip(
          node.getName(),
          fleet.effectiveDelays().roundTrip(self, node.getSite(), node.getRegion()));
      network.admit(
          node.getName(), InetSocketAddress.createUnresolved(node.getHost(), node.getPort()));
    }
  }

  private void serveClients(Edge edge) throws IOException {
    Descriptors.reserve();
    ClientLoops started = onLoop(() -> new ClientLoops(loop, edge, transfers(edge)));
    SslContext tls =
        fleet.servesHttps(self) ? tlsContexts.forClients(certificates(), fleet, self.name()) : null;
    Channel listener =
        listen(requireNonNull(self.httpPort()), address -> started.listen(address, tls));
    shutdownSteps.add(() -> started.finish(listener));
    clientLoops = started;
  }

  private Transfers transfers(Edge edge) {
    ThreadFactory factory =
        Thread.ofPlatform()
            .name("transfer-", 1)
            .stackSize(SqlThread.STACK_BYTES)
            .daemon()
            .factory();
    Executor threads =
        Executors.newCachedThreadPool(Niceness.sharing(Transfers.MAX_JOBS_OF_DATABASE, factory));
    return new Transfers(context, edge.shards(), sqlite.checked(), threads, tempDir, sqlMemory);
  }

  private Roles.Services services() {
    String catalogUrl = fleet.effectiveCatalogUrl(fleetPath.toAbsolutePath().resolveSibling(""));
    return new Roles.Services(
        this::openSessions,
        sqlWorkers.measuredBy(metrics),
        fleet.effectiveObjectMemoryBytes(),
        HotDatabases.HOT_PER_SECOND,
        Tuning.DEFAULT,
        () -> openCatalog(catalogUrl),
        fleet.catalogOperationsPerSecond(),
        fleet.policy(),
        new EdgeSettings(
            requireNonNullElse(fleet.secrets().adminToken(), ""),
            fleet.secrets().tokens(),
            fleet.secrets().node(),
            publicUrl(),
            requireNonNullElse(fleet.domain(), ""),
            new TrustedProxies(requireNonNullElse(fleet.trustedProxies(), List.of())),
            new JwksOrigins(requireNonNullElse(fleet.jwksOrigins(), List.of()))));
  }

  private Sessions openSessions() {
    Scratch scratch = Scratch.in(tempDir);
    Gauge.builder("flotilla.objects.scratch.bytes", scratch::heldBytes).register(metrics);
    Loan.Lender spareMemory =
        fleet.objectMemoryBytes() == null ? Loan.from(sqlMemory, loop) : Loan.Lender.NONE;
    Sessions sessions =
        new Sessions(
            sqlite.checked(),
            context.limits(),
            loop::nanoTime,
            tempDir,
            scratch,
            ObjectMemory.IDLE_CONNECTIONS.of(fleet.effectiveObjectMemoryBytes()),
            sqlMemory,
            context.heap());
    opened.register(sessions::closeIdle);
    return sessions
        .keepingTo(context.level()::get)
        .borrowingFrom(store.borrowFrom(spareMemory), context.background())
        .measuredBy(metrics);
  }

  private JdbcCatalogStore openCatalog(String url) {
    JdbcCatalogStore catalog = new JdbcCatalogStore(url, fleet.id());
    opened.register(catalog::close);
    return catalog;
  }

  /** Empty has the edge take it from each request, which cannot show that it came under TLS. */
  private String publicUrl() {
    boolean known = self.has(Role.EDGE) && (self.publicUrl() != null || fleet.servesHttps(self));
    return known ? fleet.edgeUrl(self).toString() : "";
  }

  private Certificates certificates() {
    return new Certificates(fleetPath.toAbsolutePath().resolveSibling(""));
  }

  <T> T onLoop(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, loop).join();
  }

  private Channel listen(int port, Function<InetSocketAddress, ChannelFuture> bind)
      throws IOException {
    InetSocketAddress address = self.listenAddress(port);
    ChannelFuture bound = bind.apply(address).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw cannotListen(address, bound.cause());
    }
    return bound.channel();
  }

  private DatagramSocket datagrams() throws IOException {
    InetSocketAddress address = self.listenAddress(self.port());
    try {
      return new DatagramSocket(address);
    } catch (IOException e) {
      throw cannotListen(address, e);
    }
  }

  private static IOException cannotListen(InetSocketAddress address, Throwable cause) {
    String reason = address.isUnresolved() ? "the host name is not known" : cause.getMessage();
    return new IOException(
        "cannot listen on %s:%s: %s".formatted(address.getHostString(), address.getPort(), reason),
        cause);
  }

  /** Measures how late the loop's timers run, which is how long every heartbeat and query waits. */
  private void probeLag(Timer lag) {
    Duration delay = loop.untilTick(LAG_PROBE);
    long dueNanos = loop.nanoTime() + delay.toNanos();
    loop.schedule(
        delay,
        () -> {
          Duration late = Duration.ofNanos(loop.nanoTime() - dueNanos);
          lag.record(late);
          if (late.compareTo(LAG_WORTH_LOGGING) > 0) {
            LOG.warn("The loop stood still for {} ms", late.toMillis());
          }
          probeLag(lag);
        });
  }

  /** Ends the node at once, and frees what it holds. The process goes on. */
  void close() throws IOException {
    closeLoops();
    boolean isQuiet =
        sqlWorkers.tryClose(CLOSING_TIME)
            && MoreExecutors.shutdownAndAwaitTermination(background, CLOSING_TIME);
    if (!isQuiet) {
      // Closing the store under that thread would crash the process.
      throw new IOException(
          "a thread of " + self.name() + " does not end, so its store stays open");
    }
    opened.close();
    store.close();
  }

  private void closeLoops() {
    if (clientLoops != null) {
      clientLoops.close();
    }
    loop.close();
  }

  private void stop() {
    onLoop(() -> shutdownSteps.stream().map(Supplier::get).toList())
        .forEach(CompletableFuture::join);
    // Work that ends on other threads now finds the loop gone, which is no fault.
    Thread.setDefaultUncaughtExceptionHandler((_, _) -> {});
    closeLoops();
    store.quiesce();
    LOG.info("Node {} has stopped", self.name());
    Runtime.getRuntime().halt(0);
  }
}
