package dev.flotilla.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.flotilla.backup.archive.BackupSettings;
import dev.flotilla.fleet.Limits;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FleetFileTest {
  private static final String SECRET = "s".repeat(32);
  private static final String FLEET =
      """
      {"format": 1, "id": "test",
       "secrets": {"admin_token": "%1$s", "node": "%1$s", "tokens": ["%1$s"]},
       "limits": {"columns": 100},
       "nodes": [
         {"name": "a", "site": "ams", "region": "eu", "roles": ["edge", "routing", "host"],
          "port": 7002, "metrics_port": 7003, "http_port": 7001},
         {"name": "b", "site": "hub", "region": "us", "roles": ["control"],
          "port": 7004, "metrics_port": 7005}]}
      """
          .formatted(SECRET);

  @TempDir private Path folder;

  @Test
  void fillsInDefaultsAndOverridesOneLimit() throws IOException {
    FleetFile fleet = read(FLEET);

    assertThat(fleet.node("a").listenAddress(7001).getAddress().isLoopbackAddress()).isTrue();
    assertThat(fleet.catalogOperationsPerSecond()).isEqualTo(3_000);
    assertThat(fleet.effectiveLimits().columns()).isEqualTo(100);
    assertThat(fleet.effectiveLimits().answerBytes()).isEqualTo(Limits.DEFAULT.answerBytes());
    assertThat(fleet + " " + fleet.secrets()).doesNotContain(SECRET);
  }

  @Test
  void restoredFleetAcceptsTheOldKeyAndSignsWithItsOwn() throws IOException {
    FleetFile lost = read(FLEET).with("backup", BackupSettings.inFolder(folder, null));
    FleetFile fresh = FleetFile.generate(lost.nodes());

    assertThat(fresh.succeeding(lost, 1, List.of()).secrets().tokens())
        .containsExactly(fresh.secrets().tokens().getFirst(), SECRET);
  }

  @Test
  void restoredCatalogNeverReplacesTheLiveOne() throws IOException {
    for (String copy : new String[] {"first", "copied out again"}) {
      Files.writeString(folder.resolve(EmbeddedCatalog.RESTORED), copy);
      EmbeddedCatalog.adoptRestored(folder);
      assertThat(folder.resolve(EmbeddedCatalog.LIVE)).hasContent("first");
    }
  }

  @ParameterizedTest
  @CsvSource({"host, 192.0.2.1", "host, node.example", "bind, 0.0.0.0"})
  void usesTlsOffLoopbackUnlessToldNotTo(String field, String address) throws IOException {
    FleetFile local = read(FLEET);
    FleetFile open =
        read(
            FLEET.replace(
                "\"port\": 7002", "\"%s\": \"%s\", \"port\": 7002".formatted(field, address)));

    assertThat(local.nodesUseTls() || local.servesHttps(local.node("a"))).isFalse();
    assertThat(open.nodesUseTls()).isTrue();
    assertThat(open.edgeUrl(open.node("a"))).hasScheme("https");
    assertThat(open.with("node_tls", false).nodesUseTls()).isFalse();
    assertThat(open.with("edge_tls", false).edgeUrl(open.node("a"))).hasScheme("http");
  }

  @Test
  void eachNodesCopyHasOnlyTheSecretsOfItsRoles() throws IOException {
    String url = "jdbc:postgresql://pg/flotilla?password=hidden";
    FleetFile whole =
        read(FLEET).with("secrets", FleetFile.Secrets.generate()).with("catalog_url", url);
    String key = whole.secrets().tokens().getFirst();

    assertThat(written(whole, "a")).contains(key).doesNotContain(url, whole.adminToken());
    assertThat(written(whole, "b")).contains(url).doesNotContain(key, "admin_token");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> whole.copyFor(whole.node("a")).checkServes(whole.node("b")))
        .withMessageContaining("b needs its own");
  }

  private String written(FleetFile whole, String node) throws IOException {
    Path file = folder.resolve(node + ".json");
    whole.copyFor(whole.node(node)).write(file);
    FleetFile.read(file).checkServes(whole.node(node));
    return Files.readString(file);
  }

  @Test
  void readsWhatItWrites() throws IOException {
    FleetFile fleet = read(FLEET).with("domain", "db.example.com");

    fleet.write(folder.resolve("copy.json"));

    assertThat(FleetFile.read(folder.resolve("copy.json"))).isEqualTo(fleet);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void readsWhatWindowsSaves(String charset) throws IOException {
    byte[] saved = ("\uFEFF" + FLEET.replace("\n", "\r\n")).getBytes(Charset.forName(charset));

    assertThat(read(saved)).isEqualTo(read(FLEET));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "format": 1        | "format": 2, "new": 1    | it has format 2
          "id": "test",      | ''                       | id: this field is missing
          "id": "test"       | "id": null               | a required value is null
          "limits"           | "limts"                  | limts: there is no such field
          "columns": 100     | "colums": 100            | there is no limit named colums
          "columns": 100     | "columns": 0             | the limit columns must be from 1
          "columns": 100     | "columns": 1.5           | limits.columns: it must be a whole number
          "columns": 100     | "columns": 1,            | line 3: it is not valid JSON
          ["control"]        | ["boss"]                 | nodes[1].roles[0]: it must be one of [edge,
          ["control"]        | "control"                | nodes[1].roles: it must be a list
          ["control"]        | ["host"]                 | no node has the role control
          , "http_port": 7001| ''                       | a must have both the role edge and an http_port
          "port": 7004       | "port": 7002             | a and b both use 127.0.0.1:7002
          "port": 7004       | "port": 70000            | 70000 is not a port
          "port": 7004       | "host": "x:1", "port": 1 | without a port
          "port": 7004       | "host": "x ", "port": 1  | the host of b must be a name or an address
          "name": "b"        | "name": "a"              | two nodes are named a
          "name": "b"        | "name": "../b"           | is not a name
          "site": "hub"      | "site": "ams"            | site ams is in two regions
          "node": "s         | "node": "               | at least 32 characters
          "node": "          | "node":                  | it is not valid JSON
          """)
  void namesTheCauseOfEachMistake(String right, String wrong, String explanation) {
    assertThatIOException()
        .isThrownBy(() -> read(FLEET.replace(right, wrong)))
        .withMessageContainingAll("fleet.json", explanation)
        .withMessageNotContaining(SECRET.substring(1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "limits"    | "domain": "*.db.example.com", "limits"  | no star
          "limits"    | "domain": "https://db.example", "limits" | no star
          "http_port" | "host": "shop_db_1", "http_port"        | public_url
          """)
  void refusesANameThatNoClientCouldUseUnlessTheFleetHasIt(String at, String edit, String advice)
      throws IOException {
    FleetFile running = read(FLEET.replace(at, edit));
    Path topology = folder.resolve(FleetFile.NAME);

    assertThatIOException()
        .isThrownBy(() -> FleetFile.fromTopology(topology, null))
        .withMessageContaining(advice);
    assertThat(FleetFile.fromTopology(topology, running)).isEqualTo(running);
  }

  @Test
  void anyTextMayComeFromAFileOrAVariable() throws IOException {
    Path file = Files.writeString(folder.resolve("secret"), "\uFEFF" + "f".repeat(32) + "\r\n");
    FleetFile fleet =
        read(
            FLEET
                .replace('"' + SECRET + '"', "{\"file\": \"%s\"}".formatted(file))
                .replace("\"test\"", "{\"env\": \"PATH\"}"));

    assertThat(fleet.secrets().tokens()).containsExactly("f".repeat(32));
    assertThat(fleet.id()).isEqualTo(System.getenv("PATH"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"env": "NOBODY_SETS_THIS"}  | NOBODY_SETS_THIS is empty or not set
          {"file": "/no/such/file"}    | cannot read /no/such/file
          {"file": "secret"}           | absolute
          {"env": "PATH", "file": "/"} | must be a string
          {"vault": "x"}               | must be a string
          """)
  void aReferenceThatLeadsNowhereIsNamed(String reference, String explanation) {
    assertThatIOException()
        .isThrownBy(() ->
            read(FLEET.replace("\"limits\"", "\"catalog_url\": " + reference + ", \"limits\"")))
        .withMessageContainingAll("catalog_url", explanation);
  }

  @Test
  void refusesItsOwnFileIfAGroupCanReadIt() throws IOException {
    read(FLEET);
    Path file = folder.resolve(FleetFile.NAME);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));

    assertThatIOException().isThrownBy(() -> FleetFile.read(file)).withMessageContaining("chmod");
  }

  @Test
  void refusesFileThatOthersCanRead() throws IOException {
    read(FLEET);
    Path file = folder.resolve(FleetFile.NAME);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));

    assertThatIOException().isThrownBy(() -> FleetFile.read(file)).withMessageContaining("chmod");
  }

  private FleetFile read(String text) throws IOException {
    return read(text.getBytes(StandardCharsets.UTF_8));
  }

  private FleetFile read(byte[] bytes) throws IOException {
    PrivateFiles.write(folder.resolve(FleetFile.NAME), bytes);
    return FleetFile.read(folder.resolve(FleetFile.NAME));
  }
}
