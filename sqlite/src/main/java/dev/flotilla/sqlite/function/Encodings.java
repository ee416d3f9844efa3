package dev.flotilla.sqlite.function;

import com.google.common.io.BaseEncoding;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import org.apache.commons.codec.DecoderException;
import org.apache.commons.codec.net.URLCodec;

/** Writes bytes as text, and reads them back. */
final class Encodings {
  private static final String URL = "url";
  private static final BaseEncoding HEX = BaseEncoding.base16().lowerCase().ignoreCase();

  /** What RFC 3986 calls unreserved. */
  private static final BitSet SAFE_IN_URLS =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~"
          .chars()
          .collect(BitSet::new, BitSet::set, BitSet::or);

  private Encodings() {}

  static void addTo(FunctionList list) {
    list.scalar("encode crypto_encode", 2, Encodings::encode);
    list.scalar("decode crypto_decode", 2, Encodings::decode);
  }

  private static String encode(Operands given) {
    byte[] bytes = given.bytes(0);
    return given.text(1).equals(URL)
        ? new String(URLCodec.encodeUrl(SAFE_IN_URLS, bytes), StandardCharsets.US_ASCII)
        : base(given).encode(bytes);
  }

  private static byte[] decode(Operands given) {
    try {
      return given.text(1).equals(URL)
          ? URLCodec.decodeUrl(given.bytes(0))
          : base(given).decode(given.text(0));
    } catch (IllegalArgumentException | DecoderException _) {
      throw given.error("the text is not in that encoding");
    }
  }

  private static BaseEncoding base(Operands given) {
    return switch (given.text(1)) {
      case "base32" -> BaseEncoding.base32();
      case "base64" -> BaseEncoding.base64();
      case "hex" -> HEX;
      default -> throw given.error("the encoding must be base32, base64, hex or url");
    };
  }
}
