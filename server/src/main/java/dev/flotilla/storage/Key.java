package dev.flotilla.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Builds a key from parts. Numbers are big-endian, so keys sort by their parts, unsigned. */
public final class Key {
  private byte[] bytes = new byte[40];
  private int length;

  /** The least key above every key that starts with {@code prefix}. */
  public static byte[] after(byte[] prefix) {
    for (int i = prefix.length - 1; i >= 0; i--) {
      if (prefix[i] != (byte) 0xff) {
        byte[] after = Arrays.copyOf(prefix, i + 1);
        after[i]++;
        return after;
      }
    }
    throw new IllegalArgumentException("no key is above this prefix");
  }

  /** The least key above {@code key}, from which a scan that has seen it goes on. */
  public static byte[] next(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** One byte that tells a kind of record from the others. */
  public Key tag(char tag) {
    return number(tag, 1);
  }

  public Key int32(int value) {
    return number(value, Integer.BYTES);
  }

  public Key int64(long value) {
    return number(value, Long.BYTES);
  }

  /** Text has no terminator, so it must be the last part. */
  public Key text(String value) {
    byte[] utf8 = value.getBytes(UTF_8);
    reserve(utf8.length);
    System.arraycopy(utf8, 0, bytes, length, utf8.length);
    length += utf8.length;
    return this;
  }

  public byte[] bytes() {
    return Arrays.copyOf(bytes, length);
  }

  private Key number(long value, int width) {
    reserve(width);
    for (int shift = (width - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      bytes[length++] = (byte) (value >>> shift);
    }
    return this;
  }

  private void reserve(int more) {
    if (length + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + more));
    }
  }
}
