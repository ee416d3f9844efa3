package dev.flotilla.object.port;

import com.google.protobuf.ByteString;
import java.util.HexFormat;

/**
 * A baton's place in a stream that has no connection. Other leaders take such a baton too, so a
 * write's turn is stored with its commit.
 */
public record Turn(ByteString stream, long number) {
  /** Where it is stored among the receipts. The keys of requests are only hexadecimal digits. */
  public String key() {
    return "s" + HexFormat.of().formatHex(stream.toByteArray());
  }
}
