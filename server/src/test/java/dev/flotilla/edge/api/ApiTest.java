package dev.flotilla.edge.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.Wire;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ApiTest {
  private static final String EMPTY = "{\"requests\":[]}";
  private static final String DATABASES = "/v1/organizations/acme/databases";

  private final EdgeRig rig = new EdgeRig("db.example");
  private final Database app = rig.peers.create("my--app", 1000);
  private final Wire wire = rig.connect();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          database | /db/acme/my--app/v2/pipeline  | edge                          | 200
          database | /db/acme/my--app//v3/pipeline | edge                          | 200
          database | /db/acme/v2/pipeline          | edge                          | 200
          database | /v2/pipeline                  | edge                          | 200
          database | /db/acme/other/v2/pipeline    | edge                          | 403
          database | /db/rival/my--app/v2/pipeline | edge                          | 403
          database | /v2/pipeline                  | other--acme.db.example        | 403
          database | /v2/pipeline                  | other--acme.db.example.       | 403
          group    | /v2/pipeline                  | my--app--acme.db.example.:80  | 200
          group    | /db/acme/my--app/v2/pipeline  | edge                          | 200
          group    | /v2/pipeline                  | My--App--acme.db.example:8080 | 200
          group    | /v2/pipeline                  | my--app--rival.db.example     | 403
          group    | /db/acme/other/v2/pipeline    | edge                          | 404
          group    | /db/acme/Bad_Name/v2/pipeline | edge                          | 400
          api      | /db/acme/my--app/v2/pipeline  | edge                          | 403
          admin    | /db/acme/my--app/v2/pipeline  | edge                          | 401
          none     | /db/acme/my--app/v2/pipeline  | edge                          | 401
          """)
  void aQueryNeedsATokenThatFitsItsUrl(String token, String path, String host, int status) {
    Wire.Received answer = wire.call("POST", path, token(token), EMPTY, "Host: " + host);
    assertThat(answer.status()).isEqualTo(status);
    assertThat(answer.head().contains("Flotilla-Database-Id: " + app.getRoute().getId()))
        .isEqualTo(status == 200);
    assertThat(rig.peers.queries).hasSize(status == 200 ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "https://edge/db/acme/my--app/v2/pipeline, 200",
    "HTTP://my--app--acme.db.example:80/v2/pipeline?a=b, 200",
    "http://my--app--rival.db.example/v2/pipeline, 403",
    "http://user@my--app--acme.db.example/v2/pipeline, 404"
  })
  void aWholeUrlNamesTheHostToo(String url, int status) {
    for (int sameAgain = 0; sameAgain < 2; sameAgain++) {
      assertThat(
              wire.call("POST", url, token("group"), EMPTY, "Host: my--app--acme.db.example")
                  .status())
          .isEqualTo(status);
    }
  }

  @Test
  void aBalancersCheckByOptionsGetsThePagesStatus() {
    assertThat(wire.call("OPTIONS", "/health", "", "").status()).isEqualTo(200);
    assertThat(wire.call("OPTIONS", "/", "", "").status())
        .isIn(204, wire.call("GET", "/", "", "").status());
    rig.world.machine("routing").powerLoss();

    assertThat(wire.call("OPTIONS", "/ready", "", "").status()).isEqualTo(503);
  }

  @Test
  void anAnswerThatACacheMayKeepIsDated() {
    assertThat(wire.call("GET", "/health", "", "").head()).containsPattern("date: \\w{3}, .* GMT");
  }

  @Test
  void aHandshakeThatAProxyHasSpoiltIsToldSo() {
    Wire.Received answer =
        wire.call(
            "GET",
            "/db/acme/my--app/",
            "",
            "",
            "Sec-WebSocket-Version: 13",
            "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==");

    assertThat(answer.message()).contains("Upgrade: websocket", "a proxy");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          group | POST   | /db/acme/v2/pipeline                  | {}                           | 400 | final slash
          group | GET    | /db/acme/app/v2/pipeline              | ''                           | 405 | use POST
          api   | GET    | /admin/v1/status                      | ''                           | 401 | admin token
          api   | GET    | /v1/organizations/rival/databases     | ''                           | 403 | another organization
          group | DELETE | ~/my--app                             | ''                           | 403 | API token
          api   | GET    | /v1/nothing                           | ''                           | 404 | no call matches
          api   | GET    | ~/other                               | ''                           | 404 | no database named other
          api   | GET    | ~?limit=many                          | ''                           | 400 | limit must be
          api   | GET    | ~?cursor=%zz                          | ''                           | 400 | query string
          api   | POST   | ~/my--app/auth/tokens?expiration=soon | ''                           | 400 | expiration must be
          api   | POST   | ~                                     | ''                           | 400 | "name"
          api   | POST   | ~                                     | {"name":                     | 400 | not valid JSON
          api   | POST   | ~                                     | []                           | 400 | JSON object
          api   | POST   | ~                                     | {"name":"A"}                 | 400 | lower-case
          api   | POST   | ~                                     | {"name":"a","token":"yes"}   | 400 | true or false
          api   | POST   | ~                                     | {"name":"a","schema":"b"}    | 400 | not supported
          api   | POST   | ~                                     | {"name":"a","size_limit":-1} | 400 | 256mb
          api   | POST   | ~                                     | {"name":7}                   | 400 | "name" must be a string
          api   | POST   | ~                                     | {"name":"a","token":1}       | 400 | true or false
          api   | POST   | ~                                     | {"name":"a","token":""}      | 400 | true or false
          api   | POST   | ~                                     | {"name":"a","seed":"b"}      | 400 | "seed" must be an object
          api   | POST   | ~                                     | {"name":"a","seed":{}}       | 400 | the field "seed.type"
          api   | POST   | ~                                     | {"name":"a","nam":null}      | 400 | "nam" is not supported
          admin | PUT    | /admin/v1/nodes/a                     | {"roles":"edge"}             | 400 | "roles" must be a list
          admin | PATCH  | /admin/v1/organizations/acme          | {"history_seconds":"1"}      | 400 | "history_seconds" must be a whole
          admin | GET    | /v1/auth/api-tokens                   | ''                           | 400 | "organization"
          api   | GET    | /v1/auth/api-tokens?organization=x    | ''                           | 403 | another organization
          api   | POST   | ~ | {"name":"a","seed":{"type":"dump"}}                                | 400 | database_upload
          api   | POST   | ~ | {"name":"a","seed":{"type":"database","name":"b","timestamp":"1"}} | 400 | a time such as
          api   | POST   | /v1/organizations/acme/groups | {"name":"a","location":"moon"}         | 400 | one of site-1
          admin | POST   | /admin/v1/organizations       | {"slug":"a--b"}                        | 400 | two in a row
          admin | POST   | /admin/v1/organizations       | {"slug":"a","storage_limit_bytes":1.5} | 400 | whole number
          admin | PATCH  | /admin/v1/organizations/acme  | {"history_seconds":0}                  | 400 | from 1
          admin | POST   | /admin/v1/shards/1/override   | {}                                     | 400 | accept_data_loss
          """)
  void anErrorNamesItsCause(
      String token, String method, String path, String body, int status, String cause) {
    Wire.Received answer = wire.call(method, path.replace("~", DATABASES), token(token), body);
    assertThat(answer.status()).isEqualTo(status);
    assertThat(answer.message()).contains(cause).isEqualTo(answer.json().get("error").asText());
    assertThat(rig.peers.creates).isEmpty();
  }

  @Test
  void aRepeatedCreateGivesTheSameUrlAndToken() {
    String body = "\uFEFF{\"name\":\"new\",\"token\":true,\"size_limit\":\"1.5 MiB\"}";
    String[] headers = {"Host: edge:8080", "Idempotency-Key: k"};
    JsonNode first = wire.call("POST", DATABASES, token("api"), body, headers).json();
    wire.runFor(Duration.ofSeconds(5));
    assertThat(wire.call("POST", DATABASES, token("api"), body, headers).json()).isEqualTo(first);
    assertThat(first.at("/database/Url").asText()).isEqualTo("http://new--acme.db.example:8080");
    assertThat(rig.peers.creates.getFirst().getConfiguration().getSizeLimitBytes())
        .isEqualTo(3 << 19);
    assertThat(wire.call("POST", "/v2/pipeline", first.get("jwt").asText(), EMPTY).status())
        .isEqualTo(200);
  }

  @Test
  void aNameThatWouldPassForPunycodeGoesInThePath() {
    assertThat(
            wire.call("POST", DATABASES, token("api"), "{\"name\":\"xn\"}", "Host: edge:8080")
                .json()
                .at("/database/Url")
                .asText())
        .isEqualTo("http://edge:8080/db/acme/xn/");
  }

  @Test
  void aListComesInPages() {
    rig.peers.create("a", 1000);
    rig.peers.create("b", 1000);
    JsonNode first = wire.call("GET", DATABASES + "?limit=2", token("api"), "").json();
    assertThat(first.findValuesAsText("Name")).containsExactly("a", "b");
    String next = DATABASES + "?limit=2&cursor=" + first.get("next_cursor").asText();
    JsonNode second = wire.call("GET", next, token("api"), "").json();
    assertThat(second.findValuesAsText("Name")).containsExactly("my--app");
    assertThat(second.get("next_cursor").isNull()).isTrue();
  }

  @Test
  void aMintedTokenKeepsItsTerms() {
    String mint = DATABASES + "/my--app/auth/tokens?authorization=read-only&expiration=1m";
    String jwt = wire.call("POST", mint, token("api"), "").json().get("jwt").asText();
    assertThat(wire.call("POST", "/v2/pipeline", jwt, EMPTY).status()).isEqualTo(200);
    assertThat(rig.peers.queries.getFirst().getGrant().getReadOnly()).isTrue();
    wire.runFor(Duration.ofSeconds(62));
    assertThat(wire.call("POST", "/v2/pipeline", jwt, EMPTY).message()).contains("expired");
  }

  @ParameterizedTest
  @CsvSource({"libsql-remote-0.9.0, true", "libsql-remote-go-1a2b3c, true", "other-1.0, false"})
  void aHostIsToldIfTheClientCannotReadAnInfinity(String version, boolean refuses) {
    String path = "/db/acme/my--app/v2/pipeline";
    wire.call("POST", path, rig.groupToken(), EMPTY, "X-Libsql-Client-Version: " + version);

    assertThat(rig.peers.queries.getFirst().getGrant().getRefusesInfinity()).isEqualTo(refuses);
  }

  /** The edge has no URL to give libSQL here, and a client with no name takes the shortcut. */
  @ParameterizedTest
  @CsvSource({
    "X-Libsql-Client-Version: libsql-remote-go-1a2b3c",
    "X-Libsql-Client-Version: libsql-remote-0.9.0",
    "User-Agent: any"
  })
  void aHostIsToldThatADriverMayCloseItsStreamUnseen(String header) {
    wire.call("POST", "/db/acme/my--app/v2/pipeline", rig.groupToken(), EMPTY, header);

    assertThat(rig.peers.queries.getFirst().getGrant().getMayCloseUnseen()).isTrue();
  }

  @Test
  void aTokenWithForeignKeysOffTellsTheHostSo() {
    String mint = DATABASES + "/my--app/auth/tokens?foreign_keys=off";
    String jwt = wire.call("POST", mint, token("api"), "").json().get("jwt").asText();
    assertThat(wire.call("POST", "/v2/pipeline", jwt, EMPTY).status()).isEqualTo(200);
    assertThat(rig.peers.queries.getFirst().getGrant().getForeignKeysOff()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anApiTokenMintsOnlyWhileItsRevocationWouldBeRecent(boolean reachesItsReplica) {
    String mint = DATABASES + "/my--app/auth/tokens";
    String group = rig.groupToken();
    assertThat(wire.call("POST", mint, token("api"), "").status()).isEqualTo(200);
    assertThat(wire.call("POST", "/db/acme/my--app/v2/pipeline", group, EMPTY).status())
        .isEqualTo(200);

    rig.peers.cutOffRouting();
    rig.world.network().dropIf(message -> !reachesItsReplica && message.from().equals("routing"));
    wire.runFor(Duration.ofSeconds(25));
    assertThat(wire.call("POST", mint, token("api"), "").status()).isEqualTo(200);
    wire.runFor(Duration.ofSeconds(6));
    assertThat(wire.call("POST", mint, token("api"), "").status()).isEqualTo(503);
    assertThat(wire.call("POST", "/db/acme/my--app/v2/pipeline", group, EMPTY).status())
        .isEqualTo(200);
  }

  private String token(String kind) {
    return switch (kind) {
      case "database" -> rig.token(app);
      case "group" -> rig.groupToken();
      case "api" -> rig.apiToken();
      case "admin" -> EdgeRig.ADMIN_TOKEN;
      default -> "";
    };
  }
}
