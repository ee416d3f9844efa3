package dev.flotilla.edge.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.hrana.JsonEncoding;
import dev.flotilla.runtime.Buffer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FingerprintsTest {
  private static final String A1 = "{'name':'a','value':{'type':'integer','value':'1'}}";
  private static final String B2 = "{'name':'b','value':{'type':'integer','value':'2'}}";
  private static final String FIRST = "{'sql':'x','named_args':[" + A1 + "," + B2 + "]}";

  @Test
  void aRepeatMayBeSpelledOtherwise() {
    String again = "{'sql':'x','want_rows':true,'named_args':[" + B2 + "," + A1 + "]}";

    assertThat(of("k", execute(again) + ",{'type':'close'}")).isEqualTo(of("k", execute(FIRST)));
    assertThat(of("k", batch(again))).isEqualTo(of("k", batch(FIRST)));
  }

  @Test
  void whatWouldWriteOtherwiseIsAnotherRequest() {
    String swapped = FIRST.replace('1', '3').replace('2', '1').replace('3', '2');

    assertThat(
            Stream.of(
                of("k", execute(FIRST)),
                of("l", execute(FIRST)),
                of("k", execute(swapped)),
                of("k", execute(FIRST.replace("'x'", "'y'"))),
                of("k", execute(FIRST) + "," + execute(FIRST)),
                of("k", execute("{'sql_id':1}")),
                of("k", execute("{'sql_id':2}")),
                of("k", execute("{'sql':'x','args':[{'type':'null'}]}")),
                of("k", execute("{'sql':'x'}")),
                of("k", batch(FIRST)),
                of("k", batch(FIRST + ",'condition':{'type':'is_autocommit'}")),
                of("k", "{'type':'sequence','sql':'x'}"),
                of("k", "{'type':'sequence','sql':'y'}")))
        .doesNotHaveDuplicates();
  }

  @Test
  void theFormerKeyIsTheOneThatEarlierReleasesStored() {
    assertThat(Fingerprints.asSpelled("k", encode(execute("{'sql':'x'}"))))
        .isEqualTo("95e81dc2bc4496615f889a978c7de11b528a3420f3c22be8972cc3db7c224868");
  }

  private static String of(String key, String requests) {
    return Fingerprints.of(key, encode(requests));
  }

  private static Buffer encode(String requests) {
    Buffer encoded = new Buffer();
    byte[] body = ("{'requests':[" + requests + "]}").replace('\'', '"').getBytes(UTF_8);
    new JsonEncoding().readPipeline(Buffer.wrap(body), encoded);
    return encoded;
  }

  private static String execute(String statement) {
    return "{'type':'execute','stmt':" + statement + "}";
  }

  private static String batch(String statement) {
    return "{'type':'batch','batch':{'steps':[{'stmt':" + statement + "}]}}";
  }
}
