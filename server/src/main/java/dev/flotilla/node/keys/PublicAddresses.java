package dev.flotilla.node.keys;

import com.google.common.net.InetAddresses;
import java.math.BigInteger;
import java.net.InetAddress;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells global unicast addresses from all that could lead into a private network. The JDK's own
 * tests miss shared address space, unique local addresses, and those that embed an IPv4 address.
 */
final class PublicAddresses {
  private record Block(InetAddress first, int bits) {
    static Block of(String text) {
      int slash = text.indexOf('/');
      return new Block(
          InetAddresses.forString(text.substring(0, slash)),
          Integer.parseInt(text.substring(slash + 1)));
    }

    boolean has(InetAddress address) {
      int length = Byte.SIZE * first.getAddress().length;
      BigInteger difference =
          InetAddresses.toBigInteger(first).xor(InetAddresses.toBigInteger(address));
      return address.getClass() == first.getClass() && difference.bitLength() <= length - bits;
    }
  }

  private static final List<Block> UNICAST = blocks("0.0.0.0/0", "2000::/3");

  /** IANA's special-purpose blocks within those, and the address of Azure's host agent. */
  private static final List<Block> SPECIAL =
      blocks(
          "0.0.0.0/8",
          "10.0.0.0/8",
          "100.64.0.0/10",
          "127.0.0.0/8",
          "168.63.129.16/32",
          "169.254.0.0/16",
          "172.16.0.0/12",
          "192.0.0.0/24",
          "192.0.2.0/24",
          "192.88.99.0/24",
          "192.168.0.0/16",
          "198.18.0.0/15",
          "198.51.100.0/24",
          "203.0.113.0/24",
          "224.0.0.0/3",
          "2001::/23",
          "2001:db8::/32",
          "2002::/16",
          "3fff::/20");

  private PublicAddresses() {}

  static boolean includes(InetAddress address) {
    return UNICAST.stream().anyMatch(it -> it.has(address))
        && SPECIAL.stream().noneMatch(it -> it.has(address));
  }

  private static List<Block> blocks(String... texts) {
    return Stream.of(texts).map(Block::of).toList();
  }
}
