package dev.flotilla.edge;

import com.google.common.net.InetAddresses;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/** The proxies whose {@code X-Forwarded-For} an edge believes. */
public final class TrustedProxies {
  public static final TrustedProxies NONE = new TrustedProxies(List.of());

  private final List<IpSubnetFilterRule> networks;

  /** Each is an address, or a network such as {@code 10.0.0.0/8}. */
  public TrustedProxies(List<String> networks) {
    this.networks = networks.stream().map(TrustedProxies::parse).toList();
  }

  /**
   * Each proxy appends the address that it was called from, and a client can forge whatever stands
   * before its own. So the caller is the last address that is no proxy's.
   */
  public String callerOf(String peer, List<String> forwardedFor) {
    String caller = peer;
    for (String earlier : forwardedFor.reversed()) {
      if (!isTrusted(caller) || !isAddress(earlier)) {
        break;
      }
      caller = earlier;
    }
    return caller;
  }

  private boolean isTrusted(String text) {
    return isAddress(text)
        && networks.stream()
            .anyMatch(it -> it.matches(new InetSocketAddress(InetAddresses.forString(text), 0)));
  }

  /** A scope, after a percent sign, may be any text. */
  private static boolean isAddress(String text) {
    return !text.contains("%") && InetAddresses.isInetAddress(text);
  }

  private static IpSubnetFilterRule parse(String network) {
    String[] parts = network.split("/", 2);
    try {
      InetAddress address = InetAddresses.forString(parts[0]);
      int bits =
          parts.length == 1 ? Byte.SIZE * address.getAddress().length : Integer.parseInt(parts[1]);
      return new IpSubnetFilterRule(address, bits, IpFilterRuleType.ACCEPT);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "trusted_proxies takes addresses and networks such as 10.0.0.0/8, and not \""
              + network
              + "\"",
          e);
    }
  }
}
