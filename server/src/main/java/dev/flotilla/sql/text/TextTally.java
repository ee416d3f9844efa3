package dev.flotilla.sql.text;

/**
 * The heap that one collection of a tenant's texts takes as it grows. Adding to it throws once the
 * thread's {@link TextWork} may have no more.
 */
public final class TextTally {
  /** A string's own objects, and its entry in a hash table. */
  private static final int ENTRY_BYTES = 80;

  private long bytes;

  public static long bytesOf(String text) {
    return ENTRY_BYTES + (long) Character.BYTES * text.length();
  }

  /** Gives the text back. */
  public String add(String text) {
    addBytes(bytesOf(text));
    return text;
  }

  public void addBytes(long more) {
    bytes += more;
    TextWork.current().hold(bytes);
  }

  public long bytes() {
    return bytes;
  }
}
