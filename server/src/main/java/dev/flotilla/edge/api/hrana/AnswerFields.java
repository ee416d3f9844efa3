package dev.flotilla.edge.api.hrana;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.flotilla.runtime.Buffer;

/** Writes the headers of a shortcut's answers, each over the last. For one thread. */
public final class AnswerFields {
  private static final byte[] CONTENT_TYPE = "content-type: ".getBytes(US_ASCII);
  private static final byte[] DATABASE_ID =
      ("\r\n" + QueryBodies.DATABASE_ID + ": ").getBytes(US_ASCII);
  private static final byte[] SERVED_BY =
      ("\r\n" + QueryBodies.SERVED_BY + ": ").getBytes(US_ASCII);

  private final Buffer fields = new Buffer();

  public Buffer of(String contentType, String databaseId, String servedBy) {
    putAscii(fields.clear().put(CONTENT_TYPE), contentType);
    putAscii(fields.put(DATABASE_ID), databaseId);
    putAscii(fields.put(SERVED_BY), servedBy);
    return fields.put('\r').put('\n');
  }

  private static void putAscii(Buffer out, String text) {
    int at = out.extend(text.length());
    for (int i = 0; i < text.length(); i++) {
      out.array()[at + i] = (byte) text.charAt(i);
    }
  }
}
