package dev.flotilla.edge.http.parse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.fuzz.Fuzz;
import dev.flotilla.fuzz.Mutator;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds {@link Head} and {@link BodyDecoder} against Netty's decoder. */
class ParserTest {
  private static final String POST = "POST / HTTP/1.1\r\n";
  private static final String CHUNKED = POST + "Transfer-Encoding: chunked\r\n\r\n";

  private static final List<String> VALID =
      List.of(
          "GET /health HTTP/1.1\r\nHost: edge\r\n\r\n",
          "\r\nGET /a?b=%20c HTTP/1.0\r\nConnection: Keep-Alive\r\nEmpty:\r\n\r\n",
          POST + "Authorization: Bearer a.b.c\r\ncontent-length:  5 \r\nX:\t\u00e9\ta\r\n\r\nhello",
          POST + "Connection: upgrade , close\r\nContent-Length: 0\r\n\r\n",
          CHUNKED
              + "5\r\n"
              + "hello\r\n"
              + "00A;a=b;c;d=\"e\\\"f\"\r\n"
              + "0123456789\r\n"
              + "0\r\n"
              + "Trailer-Name: 1\r\n\r\n",
          POST + "Expect: 100-continue\r\nTRANSFER-ENCODING: Chunked\r\n\r\n0\r\n\r\n");

  private record Parsed(String line, List<String> fields, boolean keepsAlive, String body) {}

  @Test
  void validRequestsReadAsNettyReadsThemHoweverTheyAreCut() {
    byte[] bytes = String.join("", VALID).getBytes(ISO_8859_1);
    assertThat(netty(bytes)).hasSameSizeAs(VALID);
    for (int size = 1; size <= bytes.length; size++) {
      int step = size;
      assertThat(ours(bytes, () -> step, new ArrayList<>())).isEqualTo(netty(bytes));
    }
  }

  /** Ours may refuse more, but what it takes, and where that ends, must be what Netty finds. */
  @Test
  void damagedRequestsAreRefusedOrReadAsNettyReadsThem() {
    Fuzz.run(
        "HTTP's syntax",
        50_000,
        random -> {
          byte[] bytes = damage(random, Mutator.pick(random, VALID) + Mutator.pick(random, VALID));
          List<Parsed> taken = takenOf(bytes, () -> 1 + random.nextInt(bytes.length));
          assertThat(taken).isEqualTo(takenOf(bytes, () -> bytes.length));
          assertThat(netty(bytes).stream().limit(taken.size()))
              .as(() -> new String(bytes, ISO_8859_1))
              .isEqualTo(taken);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        POST + "Content-Length: 1\r\nContent-Length: 1\r\n\r\n",
        POST + "Content-Length: 1, 1\r\n\r\n",
        POST + "Content-Length: +1\r\n\r\n",
        POST + "Content-Length:\r\n\r\n",
        POST + "Content-Length: 18446744073709551617\r\n\r\n",
        POST + "Content-Length : 1\r\n\r\n",
        POST + "Content-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
        POST + "Transfer-Encoding: gzip, chunked\r\n\r\n",
        POST + "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n\r\n",
        "POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n",
        POST + "Host: a\r\nHost: b\r\n\r\n",
        POST + "A: b\r\n Content-Length: 1\r\n\r\n",
        POST + "A: b\nContent-Length: 1\r\n\r\n",
        POST + "A: b\rContent-Length: 1\r\n\r\n",
        POST + "A: b\0\r\n\r\n",
        POST + "\n",
        "POST  / HTTP/1.1\r\n\r\n",
        "PRI * HTTP/2.0\r\n\r\n",
        "\26\3\1",
        CHUNKED + "1\na\r\n",
        CHUNKED + "1;a\nb\r\n",
        CHUNKED + "1\r\nab\r\n",
        CHUNKED + "0x1\r\n",
        CHUNKED + "-1\r\n",
        CHUNKED + "10000000000000001\r\n",
        CHUNKED + "0\r\nGET / HTTP/1.1\r\n\r\n"
      })
  void whatAProxyCouldFrameOtherwiseIsRefused(String request) {
    assertRefused(request, "not valid HTTP");
  }

  @Test
  void headsAndFramingAreBounded() {
    assertRefused(POST + "A: " + "b".repeat(Head.MAX_BYTES), "larger than 12288 bytes");
    assertRefused("\r\n".repeat(Head.MAX_BYTES), "larger than 12288 bytes");
    assertRefused(CHUNKED + "0".repeat(5_000), "too long");
    assertRefused(CHUNKED + "0\r\n" + "A: b\r\n".repeat(1_000), "too long");
  }

  private static void assertRefused(String request, String reason) {
    assertThatThrownBy(() -> ours(request.getBytes(ISO_8859_1), () -> 100, new ArrayList<>()))
        .isInstanceOf(Failure.class)
        .hasMessageContaining(reason);
  }

  private static byte[] damage(Random random, String valid) {
    if (random.nextBoolean()) {
      return Mutator.mutate(random, valid.getBytes(ISO_8859_1));
    }
    List<String> parts =
        List.of(
            "\r",
            "\n",
            "\r\n",
            " ",
            "\t",
            ":",
            ";",
            ",",
            "0",
            "\u007f",
            "\u00a0",
            "Content-Length: 3\r\n",
            "Transfer-Encoding: chunked\r\n");
    int at = random.nextInt(valid.length());
    return new StringBuilder(valid)
        .replace(at, at + random.nextInt(2), Mutator.pick(random, parts))
        .toString()
        .getBytes(ISO_8859_1);
  }

  private static List<Parsed> takenOf(byte[] bytes, IntSupplier step) {
    List<Parsed> taken = new ArrayList<>();
    try {
      return ours(bytes, step, taken);
    } catch (Failure refusal) {
      return taken;
    }
  }

  /** Adds the whole requests to {@code taken}, from bytes that arrive {@code step} at a time. */
  private static List<Parsed> ours(byte[] bytes, IntSupplier step, List<Parsed> taken) {
    Head head = new Head();
    int arrived = 0;
    for (int at = 0; ; ) {
      while (!head.parse(bytes, at, arrived)) {
        if (arrived == bytes.length) {
          return taken;
        }
        arrived = Math.min(bytes.length, arrived + step.getAsInt());
      }
      BodyDecoder decoder = new BodyDecoder(head);
      Buffer body = new Buffer();
      at = decoder.decode(bytes, head.end(), arrived, body);
      while (!decoder.isDone()) {
        if (arrived == bytes.length) {
          return taken;
        }
        arrived = Math.min(bytes.length, arrived + step.getAsInt());
        at = decoder.decode(bytes, at, arrived, body);
      }
      List<String> fields = new ArrayList<>();
      head.forEachField((name, value) -> fields.add(name + "=" + value));
      String line = head.method() + " " + head.target() + (head.isHttp10() ? " 0" : " 1");
      taken.add(
          new Parsed(line, fields, head.keepsAlive(), body.toByteString().toString(ISO_8859_1)));
    }
  }

  private static List<Parsed> netty(byte[] bytes) {
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxHeaderSize(Head.MAX_BYTES)
            .setMaxInitialLineLength(Head.MAX_BYTES);
    EmbeddedChannel channel = new EmbeddedChannel(new HttpRequestDecoder(limits));
    channel.writeInbound(Unpooled.wrappedBuffer(bytes));
    List<Parsed> taken = new ArrayList<>();
    HttpRequest head = null;
    StringBuilder body = new StringBuilder();
    for (HttpObject part;
        (part = channel.readInbound()) != null && part.decoderResult().isSuccess(); ) {
      if (part instanceof HttpRequest request) {
        head = request;
        body.setLength(0);
      }
      if (part instanceof HttpContent content) {
        body.append(content.content().toString(ISO_8859_1));
        content.release();
      }
      if (part instanceof LastHttpContent) {
        String line =
            head.method() + " " + head.uri() + " " + head.protocolVersion().minorVersion();
        List<String> fields =
            head.headers().entries().stream().map(it -> it.getKey() + "=" + it.getValue()).toList();
        taken.add(new Parsed(line, fields, HttpUtil.isKeepAlive(head), body.toString()));
      }
    }
    channel.finishAndReleaseAll();
    return taken;
  }
}
