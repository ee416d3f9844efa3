package dev.flotilla.backup.blob;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.BackupSettings;
import dev.flotilla.backup.archive.Point;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.utils.Md5Utils;

/** The two kinds of store, when what is behind them misbehaves. */
class StoresTest {
  private HttpServer server;

  @BeforeEach
  void listen() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void twoServersOnOneHostAreTwoPlaces() {
    assertThat(placeAt("http://store:9000")).isNotEqualTo(placeAt("http://store:9001"));
  }

  private static String placeAt(String endpoint) {
    var bucket = new S3Bucket("b", "", "r", URI.create(endpoint), null, "id", "secret", null);
    return new BackupSettings(null, bucket, 60L, Map.of()).place();
  }

  @Test
  void nothingIsWrittenToTheMountPointOfAnAbsentDisk(@TempDir Path machine) throws IOException {
    Path root = Files.createDirectory(machine.resolve("backup"));
    BackupSettings settings = BackupSettings.inFolder(root, null);
    Path note = machine.resolve("note");
    Point point = new Point(Point.position(1, 1), 1);
    List<MountPoint> places = new ArrayList<>();
    Archive host =
        settings.openForNode("fleet", note, places::add).placesOf(1000).forLeaderIn("region");
    places.getFirst().make();
    host.mark(point);

    Files.move(root, machine.resolve("disk"));
    Files.createDirectory(root);
    Archive restarted = settings.openForNode("fleet", note, _ -> {}).catalog();

    assertThatThrownBy(() -> host.mark(point)).hasMessageContaining("mount its disk");
    assertThatThrownBy(() -> restarted.mark(point)).hasMessageContaining("mount its disk");
    assertThat(root).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a loop of links", "a link to nothing", "a file"})
  void folderThatCannotBeReadIsNotEmpty(String obstacle, @TempDir Path root) throws IOException {
    BlobStore store = BackupSettings.inFolder(root, null).open("fleet").store();
    assertThat(store.list("shard/log", "")).isEmpty();
    assertThat(store.has("shard/log", "a")).isFalse();

    Path shard = root.resolve("shard");
    switch (obstacle) {
      case "a loop of links" -> Files.createSymbolicLink(shard, shard);
      case "a link to nothing" -> Files.createSymbolicLink(shard, root.resolve("unmounted"));
      default -> Files.createFile(shard);
    }

    for (String folder : List.of("shard", "shard/log")) {
      assertThatThrownBy(() -> store.list(folder, "")).hasMessageContaining("folder failed");
      assertThatThrownBy(() -> store.has(folder, "a")).hasMessageContaining("folder failed");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "<html><body>Back soon</body></html>"})
  void answerThatIsNoListIsNotAnEmptyOne(String body) {
    S3Store store = bucket(exchange -> answer(exchange, body));

    assertThatThrownBy(() -> store.list("log", "")).hasMessageContaining("no list of objects");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void putThatTheBucketStopsReadingIsMadeAgainWithItsChecksum() {
    byte[] content = new byte[32 << 20];
    List<String> checksums = new CopyOnWriteArrayList<>();
    S3Store store =
        bucket(exchange -> {
          checksums.add(exchange.getRequestHeaders().getFirst("Content-MD5"));
          if (checksums.size() > 1) {
            exchange.getRequestBody().readAllBytes();
            answer(exchange, "");
          }
        });

    store.put("log", "name", content);

    assertThat(checksums).hasSizeGreaterThan(1).containsOnly(Md5Utils.md5AsBase64(content));
  }

  @Test
  void listIsInOrderWhateverTheBucketSends() {
    S3Store store = bucket(exchange -> answer(exchange, page(false, "c", "a", "b")));

    assertThat(store.list("log", "a").map(BlobStore.Listed::name)).containsExactly("b", "c");
  }

  @Test
  void listThatIsCutShortFails() {
    S3Store store = bucket(exchange -> answer(exchange, page(true, "a")));

    assertThatThrownBy(() -> store.list("log", "").toList()).hasMessageContaining("cut a list");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void answerThatBreaksOffIsAskedForAgain(int bytesSent) {
    String body = page(false, "a");
    AtomicInteger requests = new AtomicInteger();
    S3Store store =
        bucket(exchange -> {
          if (requests.incrementAndGet() % 3 == 0) {
            answer(exchange, body);
            return;
          }
          exchange.sendResponseHeaders(200, body.length());
          exchange.getResponseBody().write(body.getBytes(UTF_8), 0, bytesSent);
          exchange.getResponseBody().flush();
          throw new IOException("the server hangs up");
        });

    assertThat(store.get("log", "a")).asString(UTF_8).isEqualTo(body);
    assertThat(store.list("log", "").map(BlobStore.Listed::name)).containsExactly("a");
  }

  @Test
  void aDeleteGoesOnPastAnObjectThatGets404() {
    List<String> deleted = new CopyOnWriteArrayList<>();
    S3Store store =
        bucket(exchange -> {
          deleted.add(exchange.getRequestURI().getPath());
          refuse(exchange, 404, "NoSuchKey");
        });
    store.delete("log", List.of("a", "b"));
    assertThat(deleted).containsExactlyInAnyOrder("/backups/log/a", "/backups/log/b");
  }

  @Test
  void aListThatIsTakenForAReadBlamesTheEndpoint() {
    S3Store store = bucket(exchange -> refuse(exchange, 404, "NoSuchKey"));
    assertThatThrownBy(() -> store.list("log", "")).hasMessageContaining("names a bucket");
  }

  @Test
  void theVersionsOfWhatIsDeletedGoTooAndTheirMarkerLast() {
    String versions =
        """
        <ListVersionsResult>
          <DeleteMarker><Key>log/a</Key><VersionId>marker</VersionId></DeleteMarker>
          <Version><Key>log/a</Key><VersionId>data</VersionId></Version>
          <Version><Key>log/ab</Key><VersionId>other</VersionId></Version>
        </ListVersionsResult>\
        """;
    List<String> deletes = new CopyOnWriteArrayList<>();
    S3Store store =
        bucket(exchange -> {
          boolean isDelete = exchange.getRequestMethod().equals("DELETE");
          if (isDelete) {
            deletes.add(String.valueOf(exchange.getRequestURI().getQuery()));
            exchange.getResponseHeaders().add("x-amz-delete-marker", "true");
          }
          answer(exchange, isDelete ? "" : versions);
        });
    store.delete("log", List.of("a"));
    assertThat(deletes).containsExactly("null", "versionId=data", "versionId=marker");
    assertThat(store.warning()).isEmpty();
  }

  @Test
  void aFileOfAuthoritiesAddsToThoseOfTheJdk(@TempDir Path folder) throws Exception {
    var generator = KeyPairGenerator.getInstance("EC");
    KeyPair keys = generator.generateKeyPair();
    X500Name name = new X500Name("CN=private");
    Date start = Date.from(Instant.EPOCH);
    byte[] own =
        new JcaX509v3CertificateBuilder(name, BigInteger.ONE, start, start, name, keys.getPublic())
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
            .getEncoded();
    Path file = Files.write(folder.resolve("ca.crt"), own);

    assertThat(authorities(file.toString()))
        .contains("CN=private")
        .containsAll(authorities(""))
        .hasSizeGreaterThan(1);
  }

  private static List<String> authorities(String file) {
    return Stream.of(((X509TrustManager) BucketTrust.managers(file)[0]).getAcceptedIssuers())
        .map(it -> it.getSubjectX500Principal().getName())
        .toList();
  }

  @Test
  void versionsThatCannotBeDeletedGiveAWarningAndStopNothing() {
    S3Store store =
        bucket(exchange -> {
          if (exchange.getRequestURI().getQuery() == null) {
            exchange.getResponseHeaders().add("x-amz-delete-marker", "true");
            answer(exchange, "");
          } else {
            refuse(exchange, 403, "AccessDenied");
          }
        });
    assertThat(store.warning()).isEmpty();
    store.delete("log", List.of("a", "b"));
    assertThat(store.warning().orElseThrow()).contains("keeps the versions");
  }

  @Test
  void aPurgeDeletesOldHiddenVersionsBeforeTheirMarkersAndWarnsUntilItHas() {
    String first =
        "<IsTruncated>true</IsTruncated><NextKeyMarker>b</NextKeyMarker>"
            + "<NextVersionIdMarker>b-marker</NextVersionIdMarker>"
            + version("Version", "a", "a-live", true, 2000)
            + version("Version", "a", "a-old", false, 2000)
            + version("DeleteMarker", "b", "b-marker", true, 2000);
    String second =
        "<IsTruncated>false</IsTruncated>"
            + version("Version", "b", "b-old", false, 2000)
            + version("DeleteMarker", "c", "c-marker", true, 2020)
            + version("Version", "c", "c-young", false, 2020);
    AtomicBoolean isLocked = new AtomicBoolean(true);
    List<String> deletes = new CopyOnWriteArrayList<>();
    S3Store store =
        bucket(exchange -> {
          String query = exchange.getRequestURI().getQuery();
          if (exchange.getRequestMethod().equals("GET")) {
            String page = query.contains("key-marker") ? second : first;
            answer(exchange, "<ListVersionsResult>" + page + "</ListVersionsResult>");
          } else if (isLocked.get()) {
            refuse(exchange, 403, "AccessDenied");
          } else {
            deletes.add(query);
            answer(exchange, "");
          }
        });
    long before = Instant.parse("2010-01-01T00:00:00Z").toEpochMilli();

    assertThatThrownBy(() -> store.purge("fleet", before)).hasMessageContaining("403");
    assertThat(store.warning().orElseThrow()).contains("keeps the versions");

    isLocked.set(false);
    store.purge("fleet", before);
    assertThat(deletes).containsExactly("versionId=a-old", "versionId=b-old", "versionId=b-marker");
    assertThat(store.warning()).isEmpty();
  }

  private static String version(String kind, String key, String id, boolean isLatest, int year) {
    return ("<%s><Key>%s</Key><VersionId>%s</VersionId><IsLatest>%s</IsLatest>"
            + "<LastModified>%s-01-01T00:00:00.000Z</LastModified></%s>")
        .formatted(kind, key, id, isLatest, year, kind);
  }

  @Test
  void aBucketWithNoSignOfVersionsNeedNotListThem() {
    S3Store store = bucket(exchange -> refuse(exchange, 403, "AccessDenied"));

    assertThatThrownBy(() -> store.purge("fleet", 0)).hasMessageContaining("403");
    assertThat(store.warning()).isEmpty();
  }

  @Test
  void aFailedPutLeavesNoDraftAndThatOfACrashIsPurged(@TempDir Path root) throws IOException {
    FolderStore store = new FolderStore(root, null);
    Path log = root.resolve("fleet/shard-1000/log");
    Files.createDirectories(log.resolve("in-the-way/of-the-move"));
    assertThatThrownBy(() -> store.put("fleet/shard-1000/log", "in-the-way", new byte[1]))
        .hasMessageContaining("the backup folder failed");
    for (String old : List.of(".draft1", "object")) {
      Files.setLastModifiedTime(Files.createFile(log.resolve(old)), FileTime.fromMillis(1_000));
    }
    Files.createFile(log.resolve(".draft2"));

    store.purge("fleet", 2_000);

    assertThat(log.toFile().list()).containsExactlyInAnyOrder(".draft2", "in-the-way", "object");
  }

  @Test
  void aLongJobOutlastsRefusalsOnlyOnceTheBucketHasAnswered() {
    AtomicInteger refusals = new AtomicInteger(Integer.MAX_VALUE);
    BlobStore store =
        PatientStore.forJob(
            bucket(exchange -> {
              if (refusals.getAndDecrement() > 0) {
                refuse(exchange, 503, "Unwell");
              } else {
                answer(exchange, "content");
              }
            }),
            new RealThreads(),
            _ -> List.of());
    assertThatThrownBy(() -> store.get("log", "a")).hasMessageContaining("503");
    refusals.set(0);
    store.get("log", "a");

    refusals.set(7);
    assertThat(store.get("log", "a")).asString(UTF_8).isEqualTo("content");
  }

  private static void refuse(HttpExchange exchange, int status, String code) throws IOException {
    try (exchange) {
      byte[] body = "<Error><Code>%s</Code></Error>".formatted(code).getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private S3Store bucket(HttpHandler handler) {
    server.createContext("/", handler);
    URI endpoint = URI.create("http://localhost:" + server.getAddress().getPort());
    return new S3Store(
        new S3Bucket("backups", "", "here", endpoint, null, "id", "secret", null),
        _ -> Duration.ofSeconds(4));
  }

  private static String page(boolean isTruncated, String... names) {
    String object =
        "<Contents><Key>log/%s</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>";
    return "<ListBucketResult><IsTruncated>%s</IsTruncated>%s</ListBucketResult>"
        .formatted(
            isTruncated, Stream.of(names).map(object::formatted).collect(Collectors.joining()));
  }

  private static void answer(HttpExchange exchange, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, body.isEmpty() ? -1 : body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
