package dev.flotilla.sqlite.function;

import java.util.function.UnaryOperator;
import org.apache.commons.codec.digest.Blake3;
import org.apache.commons.codec.digest.DigestUtils;

/** The digests of a blob, or of any other value's text in UTF-8. */
final class Hashes {
  private Hashes() {}

  static void addTo(FunctionList list) {
    add(list, "md5", DigestUtils::md5);
    add(list, "sha1", DigestUtils::sha1);
    add(list, "sha256", DigestUtils::sha256);
    add(list, "sha384", DigestUtils::sha384);
    add(list, "sha512", DigestUtils::sha512);
    add(list, "blake3", Blake3::hash);
  }

  private static void add(FunctionList list, String name, UnaryOperator<byte[]> digest) {
    list.scalar(name + " crypto_" + name, 1, given -> digest.apply(given.bytes(0)));
  }
}
